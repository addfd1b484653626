# K6: a restore moves a running flow back, and `init` closes all flows

- **Found** in the journal, and shown by a model tester (`operator/known_k6_restore_returns_to_dead_route`).
- **Cause.** The leader asked for routes once, for 2 s. Reopened flows were booked before running ones. `init` did not look for an earlier ledger.
- **Fix.** Every relay reports before it is first served in an epoch. A late report that changes routes ends the tenure, and the next one commits
  them, so they never race with the speculative ledger. Running flows are booked first. `init` refuses a host that has a commit proof.
- **K21.** A report now counts only from the homes of the flow's own endpoints. `restore` ignores an unpublished file, unless it changes the planners
  and harms no flow of the backup.
- **Tests.** `ingress_that_is_silent_during_a_restore_keeps_its_routes`, `service/recovery/tests.rs`, and
  `init_is_refused_once_a_version_was_committed_and_restore_ignores_an_unpublished_file`.
- **Cost.** A late report with other routes pauses admission for about 50 ms and two commits.
- **Remains.** `init` on hosts with empty disks and stopped relays cannot be told from a new deployment.
