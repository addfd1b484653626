# R4: a change of homes ended the sender of an open circuit

- **Found by** a model tester, before release. After a new specification, a drain and forced changes of the source's homes, the sender's state was `closed` in 8 of 8 runs.
- **Cause,** from reading the code: the [attempt at M9](M9-deleted-circuit-stays-down.md) took a former home's `Absent`, beside a brief `Down` at the other, for a close.
- **Fix.** That attempt is undone. Only the planners' list now ends such a session.
- **Test.** `sender_keeps_an_open_circuit_that_its_only_reachable_home_has_removed`, which fails with the attempt.
