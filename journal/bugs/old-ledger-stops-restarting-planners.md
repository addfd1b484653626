# A planner with a disk from before a restore made healthy planners exit

- **Found by** a model that read the code, and shown in virtual time: after a restart of all three, a healthy planner exited.
- **Cause.** A booting planner exited on the first report of another ledger, whichever of the two was the odd one.
- **Fix.** It exits if the leader, or half of the planners, hold another ledger. A smaller number count as silent, which the boot rule already allows for, and are logged.
- **Rejected.** Preferring the later epoch: one mistaken `restore` would then stop each planner that restarts.
- **Test.** `planner_with_a_disk_from_before_a_restore_stops_no_restarting_planner`, which failed before.
- **Remains.** A planner with an empty disk still exits if its peers report two ledgers.
