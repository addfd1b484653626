# TO5: no leader after a rollback of all disks to before most planners were replaced (open)

- **Found by** a model tester. Two of three planners were replaced, and every state directory then returned to an earlier copy. Traffic ran, and opens ended `pending`.
- **Cause.** The only log lists the earlier voters, of which a majority is removed. Only a leader changes the voters.
- **Not fixed.** The planner would have to restore its own ledger with the version's planners as voters. That forces a membership outside Raft, which the model of the boot rule does not cover, and it was found too late to check. No code was written.
- **Remedy.** `restore` from a backup, as `status` says.
- **Test** (expected failure). `admission_resumes_after_a_rollback_to_before_two_planners_were_replaced`.
