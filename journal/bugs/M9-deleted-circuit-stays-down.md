# M9: a deleted circuit stays `down` for a sender at one home (open)

- **Found by** a model tester. A sender reached one of two homes, and its circuit's row was deleted. The state never became `closed`.
- **Cause.** One home's removal ends a session whose other home has no route, but circuits are exempt from that rule.
- **Failed attempt.** Removing the exemption led to [R4](R4-home-change-ends-circuit-sender.md), which is worse, so it was undone.
- **Test.** `sender_learns_of_a_deleted_circuit_while_one_home_is_down`, which is expected to fail.
