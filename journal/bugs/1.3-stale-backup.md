# 1.3: a cut-off planner or relay answers for the majority

- **Found by** a model tester (`operator/backup_of_partitioned_planner_is_stale`): `backup` exited 0 without a flow granted 20 s before.
- **Cause.** A planner copied its replica if it had ever known a leader in its term. Likewise, a deposed leader answered dry runs and the
  console, any planner answered the progress query of `publish`, and `fetch` trusted one relay.
- **Fix.** A backup waits until the replica has applied an entry committed after the request. The leader confirms each answer to an operator with a
  majority. Without that, `fetch` exits 1 and does not replace a later file. It still writes one, since a recovery without planners needs it.
  `status` already required a majority.
- **Tests.** `partitioned_planner_makes_a_backup_only_once_it_has_every_grant`, `leader_without_a_majority_answers_no_operator_query`, and the `fetch` in `disaster_recovery.rs`.
- **Cost.** One commit for a backup and one round of heartbeats for a query. No backup without a majority.
