# TO5: no leader after a rollback of all disks to before most planners were replaced

- **Found by** a model tester. Two of three planners were replaced, and every state directory then returned to an earlier copy. Traffic ran, and opens ended `pending`.
- **Cause.** The only log lists the earlier voters, of which a majority is removed. Only a leader changes the voters.
- **Fix.** After the two polls of the boot rule, the first planner with the most advanced log appends a membership entry with the planners of the version, in a new epoch. It does so only if the version has a commit proof, has removed half or more of that log's voters, and all its planners have reported, except a minority that is declared lost. A publication never removes that many voters, so a group that has lost no entries never meets the rule.
- **Tests.** `admission_resumes_after_a_rollback_to_before_most_planners_were_replaced` (3 and 5 planners), `old_ledger_keeps_its_voters_while_a_successor_is_silent_or_the_version_is_unproven`, and the tester's script with both controls.
- **Cost.** The effect on flows is that of a restore. The model of the boot rule does not cover this step. If every planner was replaced, no ledger is left, and `restore` is needed.
