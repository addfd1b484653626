# M9: a deleted circuit stayed `down` for a sender at one home

- **Found by** a model tester. A sender reached one of two homes, and its circuit's row was deleted. The state never became `closed`.
- **Cause.** One home's removal ends a session whose other home has no route, but circuits were exempt from that rule.
- **Failed attempt.** Removing the exemption led to [R4](R4-home-change-ends-circuit-sender.md).
- **Fix.** In that situation the library lists the endpoint's flows, and ends the session if the planners no longer have the circuit.
- **Test.** `sender_learns_of_a_deleted_circuit_while_one_home_is_down`.
- **Cost.** One list request a second from such a client, while the circuit is down and open.
