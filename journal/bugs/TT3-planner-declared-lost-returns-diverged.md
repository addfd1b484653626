# TT3: a planner that was declared lost returned with a diverged ledger, and stopped admission

- **Found by** a model tester. One planner was cut off and kept running, while the others started on old disks with `--lost-planner`. It returned as a trusted follower with the lost flows. Once it won an election, nothing was granted and nothing was logged.
- **Cause.** Its applied index was past the end of the new epoch's log. It applied none of the new entries, so the comparison of ledger summaries never ran.
- **Fix.** A follower that receives a log identifier of a later epoch at or below its applied index treats its ledger as diverged: it renames the file and copies the others' ledger.
- **Test.** `planner_that_was_declared_lost_discards_the_entries_that_a_later_epoch_has_replaced`.
- **Cost.** As for any diverged ledger, the group moves to another epoch.
