# TA2: a home grants a closed flow after the other home restarts (open)

- **Found by** a model tester. Also in 0.6.0; a remaining case of bug 1.2.
- **Symptom.** One home is partitioned while a close through the other is confirmed. The planners stop, the other home restarts, and the partition ends. An open is then granted as `degraded`, and its trip is `unconfirmed` and not delivered. The flow becomes `closed` when the planners return.
- **Cause** (by reading). In `operations/installed_grant.rs`, an unregistered home answers a `FlowQuery` with `is_closed = false`. `handle_flow_report` accepts that without the `catch_up_ns` check that applies if the other home is unreachable.
- **Fix.** None: found shortly before the release. Untried: treat an unregistered home as unreachable.
- **Test** (expected failure). `home_that_missed_a_close_grants_nothing_after_the_other_home_restarts`.
