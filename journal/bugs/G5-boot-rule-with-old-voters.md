# G5, G6: the boot rule trusts the voters of an old log

- **Found by** a model tester. A group grew from one planner to three. The first planner then started on an old disk (G5), or lost its links while it
  copied the log onto an empty one (G6). It elected itself alone and overwrote the others' logs. Granted flows were lost, and `status` exited 0.
- **Cause.** A poll waited for the voters in the most advanced report, and the local report came first. In an old or partly copied log,
  the planner was the only voter, or the others had been removed since. The model has no membership changes, so it could not show that.
- **Fix.** A poll also waits for every planner of the network version. If the version on the disk is old too, the planner may lead alone. So it starts
  no epoch for a relay with a later version, and repeats the polls once it has that version. If they show a voter that its log never
  added, it has diverged. It then copies the ledger, and its vote moves the group to a new epoch.
- **Rejected.** Waiting for the relay's version at every start: the relay's disk may be as old as the planner's.
- **Test.** `disk_from_before_the_other_voters_joined_is_not_trusted_without_them`, for growth and for replacement.
- **Cost.** A restart of all voters waits for a listed planner that has not joined yet, unless `--lost-planner` names it. H2 narrows that.
- **Remains.** A rolled-back sole planner on a cut-off host serves that host until it reconnects. It cannot tell that from a restart.
