# K15: a repair chose a relay that had no time, again and again

**Found by** reading the simulator's final check, which excused every repair that a relay's processing time had prevented.

**How it showed.** In unit tests, a flow without protection stayed `down` because its nearest route ended at a full home, although a longer one to the other home fitted.
One destination's full home also prevented the repair for all other destinations. The sweep gives relays the speed that their flows need; 1,200 seeds passed the stricter check after the fix.

**Cause.** The search ignored processing time, and only the booking tested it, for the whole repair.

**Fix.** The search tests it for each leg. A leg that needs one route, or has none, then tries each pair of homes. The simulator's check has no excuse any more, and also
compares a degraded circuit with a new open.

**Tests.** `repair_avoids_a_nearer_home_relay_that_has_no_time` and `destination_whose_home_has_no_time_prevents_no_repair_of_another`.

**Cost.** Up to four more searches for a leg whose first result meets a full relay.
