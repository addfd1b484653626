# 12.1: a repair on a full link cost admitted flows their routes

**Found by** a model tester, on release 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| After a transit relay's crash and return, 3 of 40 trips had no route for good. Protected ones stayed `degraded`, also after a stall of 1.5 s. New trips were granted the capacity of dropped routes | The release of a dropped route freed its capacity for every flow, and ended the hold on its replacement's links | The flow [claims](../claims.md) its earlier routes until it has equal protection, and returns to them if no search succeeds |
| After a cut, 137 unprotected trips stayed `down` beside a free detour | A leg's only route was never dropped for a failed link | It is dropped after 2 s, like one of two routes |

**Sibling sites.** Every reroute passes through `reroute_flow`, which derives the claim: dropped failed routes, a dropped working route, a single route for a leg that has lost both, a pair at one home, and a restore's routes.
Claims also cover relays' processing time and receipts. `publish` tests a version against them. Flows of earlier ledgers, which have no claim, get released capacity before new flows.

**Tests.** `claims.rs` in the planner's cluster tests. In the simulator, `outages_on_full_links_end_with_every_flow_protected` and the two seeds that it found. Every simulation without an operator's action now requires that all flows end `protected`.
`route_that_may_still_deliver_is_dropped_late_or_never` asserted the second bug, and now expects 2 s.

**Cost.** A field in ledger images of cluster version 4. The [design entry](../claims.md#costs) has the rest.
