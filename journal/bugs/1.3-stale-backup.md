# 1.3: a partitioned planner writes a stale backup

- **Found by** a model tester (`operator/backup_of_partitioned_planner_is_stale`).
- **Cause.** The planner copied its own replica.
- **Fix.** It first waits for an entry committed after the request. `fetch` and other queries are still open.
- **Test.** `partitioned_planner_makes_a_backup_only_once_it_has_every_grant`.
- **Cost.** One commit, and no backup without a majority.
