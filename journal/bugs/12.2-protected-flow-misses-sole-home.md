# 12.2: a protected flow delivered nothing beside a working unprotected one

**Found by** a model tester, on release 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| A cut took both routes, and the repair found one route, from the home that the sender did not reach. The flow stayed `down` | A route for a client's only home was always a third route, which needs a pair | A leg with one route moves it, like an unprotected one. The leader asks the homes as soon as a search shows that no partner exists |
| The sender reached one home, and the receiver's connection to that home fell silent. Every trip failed for 24 s | Only a discarded message requested the third route, and a silent connection discards none | The leader requests it from the homes' reports of their clients, for each protected leg whose working routes all miss them |

**Sibling sites.** The second fix also covers an idle flow, which lost its first messages, and a receiver at one home whose only working route ends at the other. No relay requested a move for that.

**Rejected.** Requesting the route after a message without a receipt. It needs no new format, but a rare trip would be that message.

**Tests.** `protected_flow_without_a_pair_gets_a_route_between_the_sole_homes_of_its_clients` and `reports_of_the_homes_give_a_protected_flow_the_route_that_its_clients_need`.

**Cost.** The second fix needs cluster version 4. A flow that cannot get such a route is searched once a second.
