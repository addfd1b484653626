# G3: the migration gives a lagging planner another ledger

- **Found by** a model tester, in an attempt to break the fix of K5. A follower crashed during a `publish` and stayed down until the upgrade. It skipped
  that version, rejected a reroute onto the version's new link, and as leader never repaired that flow.
- **Cause.** The migration reads an update's outcome from later batches, and this log had none. Migrated batches carry no summary, and by the
  first batch that had one, the counts were equal again.
- **Fix.** A migrated batch has the leader's network version. A replica with an earlier one has diverged, and copies the ledger.
- **Rejected.** Applying the update once a later batch shows it: the batches in between would see another network than on the other replicas.
- **Test.** `migrated_batch_with_a_later_network_version_reveals_a_skipped_update`.
- **Cost.** Such a planner keeps its file as `ledger.redb.damaged`.
