# K24: forecast setups are refused, and `drain` cannot move some circuits (partly open)

**Found by** the project's simulations.

**How it showed.** After the crash of a control center's relay on 400 relays (seed 4101), 21 of 16,000 forecast setups were refused for capacity.
With the default plan, `drain` names circuits other than trips that it cannot move.

**Cause.** The plan sizes the room for online flows from one order of requests and a statistical margin, and the leader's search need not take the
planned paths. It plans replacement routes only for trips and for the classes that have setups.

**What changed.** One simulation of that grid after the fixes of 2.9 and K16 refused 6 setups for capacity, on two links, all within 2.3 s of the crash.
Which fix helped was not measured.

**First attempt.** A larger margin only lowers the rate, and one of three seeds is within half a point of the target for cover. Room for every circuit is
what `--full-failure-headroom` buys, at 1.7 to 2.1 times the cover. Neither was made the default. Both refusals name their cause, and no flow is harmed.

**Second attempt.** Six storms on 60 relays (seeds 1 to 6) refused 48 of 14,400 setups for capacity, 31 of them on links inside a site. The plan takes the flows of each
site pair's busiest moment, so the links of a relay whose own peak comes at another time get almost no room. Such links now get twice their rate, up to one full cell a slot.
The same storms then refused 10, of which 8 were on leased links. The cover inside sites grew by 60% to 94%, and that between sites fell by 1% to 5%.
At 400 relays the former grew by 19% to 22%, and now exceeds its target on two of three grids. Planning each relay's own peak
would remove the cause, but would also add all those peaks on the leased links.

**Fix of the setups.** The plan adds, once each, the flows of every home relay's own peak that no site's peak includes. On 400 relays (seed 4101):

| Plan | Cover between sites, Mbit/s | Within sites | Most cells a second | CPU time |
|---|---|---|---|---|
| 0.7.0 | 7,947 | 12,343 | 64,500 | 44 s |
| With each relay's peak (landed) | 9,928 | 14,481 | 78,500 | 62 s, in a debug build |
| Peaks for each pair of homes (rejected: groups of a few flows all count twice) | 12,920 | 18,424 | 97,000 | over 200 s |
| 0.7.0 with `--full-failure-headroom` | 13,651 | 20,230 | 94,500 | over 189 s |

Three storms on 60 relays (seeds 1 to 3) refused no setup for capacity with or without the fix, so only the test shows its effect.

**Why `drain` stays open.** The last row would be its fix. On that grid it still leaves circuits without a replacement, and `plan` was still searching for faster lines when we stopped it.
It would also change every circuit at the first `configure` after the upgrade.

We tried that default on the expected failure's grid. A search still found no route for some circuits, and the simulations took 85 s instead of 47 s on a shared host, so it was undone.

`drain` cannot raise schedules, since it has no inventory and so does not know which are fixed. Marking the relay's links `draining` makes `configure` move every circuit.

**Tests.** `setups_of_one_relay_beyond_the_margin_of_its_links_outlast_a_relay_failure` and `replanning_moves_every_circuit_off_the_draining_links_of_a_relay`. The expected failure is
`every_circuit_can_leave_a_draining_transit_relay`.
