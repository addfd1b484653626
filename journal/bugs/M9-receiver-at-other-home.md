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

**Third fix: the state.** It stayed `protected` until the move, and for good without a leader or capacity. The egress now sends the ingress the legs that it asks to move
(`UnservedLegs`). Their routes are out of service until the flow has moved or the receiver returns, through the check that already covered an egress that missed a repair.
A silent receiver is noticed after 1 s, not after up to 2 s. The tests are `flow_that_awaits_its_move_to_the_home_of_its_receiver_is_not_protected`, which was the expected
failure, and `unprotected_flow_is_down_while_its_receiver_reaches_only_the_other_home`. On real processes without planners, the state was `down` in each phase whose message was lost, and `protected` before the fix. The cost is one message for each request to move, and one every 300 ms while such a flow is `down`.

**No fix exists for the rest.** A flow with one route has one egress. The messages between the failure of the receiver's connection and the new route have no admitted route, and get true notices.
The state follows after 100 to 200 ms, as for a link, or after 1 s for a silent failure. The leader's view, which the console shows, rests on the link state alone.
The expected failure is `unprotected_flow_loses_no_message_while_it_moves_to_the_home_of_its_receiver`. It does not cover the console.

**Fourth fix: the leader's view (10.5).** The console and `flow list` still showed `protected`. No new report was needed: each second's `MoveFlow` already names the only home
that a client reaches. The leader now keeps that for 2.5 s, and counts no route at the client's other home. That also covers a sender that reaches only a home without a route.
The test is `leader_reports_a_flow_as_down_while_its_client_reaches_only_a_home_without_a_route`. The cost is a state that stays `down` for up to 2.5 s after the client's return,
and `protected` for up to 1 s after an election.
