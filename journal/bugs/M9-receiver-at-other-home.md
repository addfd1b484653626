# M9: a flow without protection ended at the home that its receiver did not reach

**Found by** a model tester, on real processes.

**How it showed.** The state was `protected`, and 49 of 49 trips were `not_delivered`.

**Cause.** The planner selects the egress without knowing where the receiver is attached, and nothing moved the route.

**Fix.** An egress of such a flow that has no live receiver asks the other home each second. If that has one, it submits `MoveFlow`, and the leader reroutes the flow there.
The leader stores nothing, since the request is repeated while it applies. Each request also postpones a circuit's return to its own routes.

**Tests.** `homes_request_the_move_of_an_unprotected_flow_until_it_serves_its_client` and `unprotected_circuit_stays_at_the_sole_home_of_its_client_while_a_relay_requests_that`.

**Cost.** One control message a second between two homes while such a destination has no receiver. The move needs a leader and capacity, and takes up to 2 s.

**Rejected.** Spare copies to the other home have no bound. A move after the first discarded message loses that trip.

**A first version** asked only once a second, and the tester's script still lost 10 trips after the open. A new flow now causes a query at once.

**Remaining.** Until the move, the state is `protected` and messages fail with a notice. Placing the flow correctly would need that query before each open's route search.
`flow_that_awaits_its_move_to_the_home_of_its_receiver_is_not_protected` is the expected failure.
