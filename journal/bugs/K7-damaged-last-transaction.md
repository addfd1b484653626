# K7, A1: damage undoes the last transaction

- **Found by** reading the journal (`operator/known_k7_damaged_last_transaction`). A model tester showed that the reused flow identifier then reached the wrong endpoint (A1).
- **Cause.** With one sync, redb takes such damage for an interrupted write.
- **Fix.** Two-phase commits; the planner reports the damage and admits nothing until a restore.
- **Test.** `tests/cluster/damage.rs`.
- **Cost.** A second sync for each commit.
- **Remains.** The header bit that selects redb's current root has no checksum. Its flip looks like an old disk, which the boot rule or the relays reveal.
