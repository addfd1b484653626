# K7, A1, E2: damage undoes the last transaction

- **Found by** reading the journal (`operator/known_k7_damaged_last_transaction`). A model tester showed that the reused flow identifier then reached the wrong endpoint (A1).
- **Cause.** redb takes such damage for an interrupted write, and falls back to the previous transaction.
- **Failed attempt.** Two-phase commits. A model tester then flipped the header bit that selects the current transaction, which has no
  checksum, and a sole planner again lost an answered grant (E2). The test had flipped only one bit of each byte.
- **Fix.** An empty transaction follows each one before it is acknowledged. Both of redb's commit slots then hold every acknowledged row, so
  the fallback loses nothing, and damage to a row fails both. The planner reports that and copies the ledger; a sole planner needs `restore`.
- **Test.** `flipped_bit_is_detected_or_changes_no_row`, which also flips every bit of the header's flags.
- **Cost.** A second sync for each commit.
