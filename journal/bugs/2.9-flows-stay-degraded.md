# 2.9: flows stayed degraded beside free routes

**Found by** model testers, on release 0.5.0. One of them later showed that a repair dropped another destination's route (E3).

| How it showed | Cause | Fix |
|---|---|---|
| A trip of 60% of a link never got a long partner, or never returned to a restarted home | The repair needed the flow twice on one link, and only failed routes were ever dropped | After 2 s, a degraded leg goes down to one working route if that lets it regain protection |
| A flapping home filled a healthy link | Each revision restarted the hold time of all retired routes | Each route is released after its own hold time, with `ReleaseRoutes` |
| Reroutes arrived 9 to 14 s after a relay's pause | The transport took the pause for a round trip | An outlier counts only if a later packet repeats it |
| A trip stayed `down` after a pause of one destination | Failed routes of all legs were dropped if any leg could be helped | Each leg is decided alone |
| Other flows took the links that a replacement was waiting for (K16) | Nothing was booked during the hold time | The leader holds that capacity in its speculative ledger |

**Tests.** `releases.rs` in the planner's cluster tests, and `pause_leaves_the_timers_and_a_slower_path_lengthens_them`.

**Cost.** Such a flow runs on one route for a hold time, and is protected about 3 s after the fault. If that route is a new one with a larger age
uncertainty, a message near its worst-case delay at the switch can be failed as a gap. A new leader does not know the held capacity.

**Rejected.** Booking the old and the new route as one on their common links would need a new proof of the bound. Holding the replacement's capacity
on those links too would let only one flow at a time be repaired on a full link.

**Limit.** A flow still moves on each flap of a home's only link, make-before-break.
