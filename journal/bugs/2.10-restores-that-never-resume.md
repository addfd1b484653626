# 2.10: documented restores never resume admission

All three were found by a model tester.

| Script in `operator/` | Cause | Fix |
|---|---|---|
| `restore_with_new_planners_never_resumes` | Relays forward for new planners only with a proof, which only a planner that had reached them made | `restore` signs and stores the proof |
| `restore_with_stopped_relay_keeps_old_voters` | The backup's voters were gone, and only a leader changes voters | A restored ledger without log entries takes its voters from a later committed version |
| `downgrade_to_0_3_0_does_not_start` | A proof was written into a file of format version 1 | That proof has a file of its own |

- **Failed attempt.** The planner first restarted for the new voters only while it was untrusted. One that passed the boot rule before its relay
  started kept the old voters; the test failed in one of three runs. It now restarts whenever the voters differ.
- **Tests.** `restore_commits_a_file_that_replaces_lost_planners_and_later_follows_the_relays_voters`. Only the script covers the downgrade.
- **Cost.** None. A stored file that 0.5.0 has changed is rewritten at the relay's next start.
