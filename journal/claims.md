# A flow's claim on capacity

## Problem

A repair on a full link drops the failed route, waits for its hold time, and then books the replacement. In 0.12.0 nothing kept the freed capacity for that flow.
Of 40 trips on a full link, 3 had no route for good after one relay's crash and return ([12.1](bugs/12.1-repair-loses-capacity.md)). A pair that moves to one home while the other is down has the same gap:
its old route is released, and new flows can fill those links before the home returns.

The aim: after any faults and opens that end with everything in service, every flow is `protected`.

## Options

| Option | Result |
|---|---|
| Keep the tested replacement, and book it after the hold time | Not enough. A second fault, a new leader or a single route for a protected flow loses the capacity again. With only this part, the simulator's sweep fails 3 of 16 seeds, and the planners' 1 of 8 |
| Keep dropped routes booked, and add the flow's present routes to them | Not built. The flow's own replacement must be able to use that capacity, or a protected flow that has lost both routes gets none |
| **Count the largest of the flow's sets of routes**, for each link and window length | Chosen. All earlier routes fitted together, and still do |
| A log command for claims | Not needed. The reroutes in the log determine them, and no command's result depends on them. So a leader of this release has them in a mixed group too |

A claim belongs to one destination. With one claim for the whole flow, the repair of one destination could take the capacity of another, and the return would have to interrupt a working one.

## What the sweep found

`generate_outage_scenario` fills the links of a random grid, fails one to three relays or conduits for 2 to 6 s, restarts the leader, and requests 300 further flows meanwhile. A seed takes about 3 s.

| Seed | Failure | Cause | Change |
|---|---|---|---|
| 64 | A trip stayed `degraded` with a valid claim | Its single route shared a full link with each claimed route, so neither fitted beside it | The leader also keeps the capacity for that route plus one claimed route, if it is free |
| 10 | The leader counted a working flow as `down` for over 2 s | While one home was down, the other had reported itself as the sender's only one. That report outlasted the home's return | A request for a move counts as a report only while both homes are in service, and not from cluster version 4 on, where seeds 11 and 17 showed it outlasting a client's reconnection |
| 85 | One owed message was lost | The replacement of a released route ended at the other home, and the ingress switched before that egress had the flow. The release had erased the earlier egress | Such a reroute is staged |

**One case has no return without an interruption:** the single route fitted only in the capacity of both claimed routes, and has no partner. Two cuts in a ladder give that
(`flow_regains_its_pair_although_its_single_route_blocks_both`).

| Option | Cost |
|---|---|
| Refuse that single route | The flow is `down` for as long as both faults last |
| Keep it (the first version) | The flow stays `degraded` for good, and its next fault costs a timeout and a hold time |
| **Drop it once the claimed links are stable** | The sender gets rejections for one hold time, which an unprotected flow on that route would not |

The first version of that looped: during the hold time a search found the mirror image of the dropped route, which blocked the pair again. The flow now takes no single route meanwhile.
Switching without a hold time would need a proof of the bound for two routes that share a booking.

## Ledgers without claims

A ledger of 0.12.0 can have flows without routes, and an image below cluster version 4 stores no claims.

| Option | Flows without a route after all rivals had closed, while new rivals kept opening |
|---|---|
| Search again at every release, before the opens | 30. One release was too small for a flow, and a new rival took it |
| **Opens leave room for the route that the flow would get on idle links** | 0 |

That room is booked only while opens are searched, since it need not fit and must not block repairs. It is booked only on the links that lack it ([20.30](bugs/20.30-missing-routes-refuse-new-flows.md)). Other flows are not given larger budgets to make room: on a full link that would interrupt them.

## Costs

- While a home is down, the routes through it stay unavailable to other flows. Other repairs cannot borrow them either; borrowing for a more urgent class was not built.
- An unprotected flow whose link is out of service for its loss or latency now drops that route after 2 s, if a replacement fits only in its capacity. It then delivers nothing for a hold time, where it used to deliver some messages for as long as the fault lasted.
  The leader's link state does not tell a silent link from a lossy one.
- Claims leave fewer flows repaired if the replacement needs more of a full link than the failed route. Of 42 protected trips, 14 got a detour that is 6 ms longer; in 0.12.0, 32 did, on the capacity of the other 10.
  19 kept their dead route, so the failed relay's removal needed `--force`. The counts stay after that removal, since a claim outlasts the removal of its links.
- A restore does not test claims against the routes that flows got after the backup. A return always passes the admission test, so no link is booked twice, but two flows can then claim the same capacity.

**Wrong guess.** That all 40 trips of the script would get the detour while the relay is down. It is 6 ms longer, and only 18 trips have a working route meanwhile. In 0.12.0, 24 had, probably on the capacity of the 3 that lost theirs.

Simulated storms with a relay's crash show no cost on planned grids. Release 0.12.0 and this change gave the same admissions and restoration times on 100 relays (seed 3) and on 400 (seed 9111, 24,136 flows).
On 100 relays in rings with full lines, they admitted 4,392 and 4,393 flows.
