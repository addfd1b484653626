# M9: a flow without protection ended at the home that its receiver did not reach

**Found by** a model tester, on real processes.

**How it showed.** The state was `protected`, and 49 of 49 trips were `not_delivered`.

**Cause.** The planner selects the egress without knowing where the receiver is attached, and nothing moved the route.

**Fix.** An egress of such a flow that has no live receiver asks the other home each second. If that has one, it submits `MoveFlow`, and the leader reroutes the flow there.
The leader stores nothing, since the request is repeated while it applies.

**Tests.** `homes_request_the_move_of_an_unprotected_flow_until_it_serves_its_client` and `unprotected_circuit_stays_at_the_sole_home_of_its_client_until_that_reaches_the_other`.

**Cost.** One control message a second between two homes while such a destination has no receiver. The move needs a leader and capacity, and takes up to 2 s.

**Rejected.** Spare copies to the other home have no bound. A move after the first discarded message loses that trip.

**A first version** asked only once a second, and the tester's script still lost 10 trips after the open. A new flow now causes a query at once.

**Second fix, with TA5.** A model tester showed that a drain or repair of a transit link moved the egress again. The leader now [asks the homes](../client-homes.md) before an open, and a repair keeps both ends.
An egress asks 100 ms after its receiver disconnects or subscribes elsewhere. The tests are `unprotected_flow_is_placed_at_the_sole_home_of_its_receiver`,
`unprotected_flow_keeps_both_homes_when_its_transit_drains_or_fails` and `egress_requests_a_move_soon_after_its_receiver_disconnects`.

**Remaining.** A flow with one route has one egress. When the receiver's connection there fails, the messages until the new route is booked have no admitted route, and the ingress cannot know
of the failure sooner than its news travels. Only a second route prevents that, which is protection. Those messages get true notices, but the state stays `protected`, as for any flow without a receiver.
A new circuit's ends come from `configure`, which reaches no relay. `flow_that_awaits_its_move_to_the_home_of_its_receiver_is_not_protected` is the expected failure.
