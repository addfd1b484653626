# K5: format version 2 had two meanings

- **Found** in the journal, and shown by a model tester (`operator/known_k5_format_2_changed_meaning`).
- **Cause.** Release 0.5.0 raised each slot's supply and kept the format number. A replica decides `StageNetwork` with its own admission test, so a
  replay by the other release gave another outcome. To hide that, adoptions used 0.4.0's supply, which closed valid flows.
- **Fix.** Format version 3, which earlier releases refuse. The migration replaces each `StageNetwork` by the outcome that later batches show. Without
  such a batch it has no effect; a version that reached any node has a proof, and is adopted. New adoptions use no admission test to close flows.
  Each batch carries a summary of the leader's ledger, and a replica that differs copies the ledger again.
- **Rejected.** Folding the log into a snapshot during the migration: a replica does not know which of its entries are committed.
- **Tests.** `logs_of_format_version_2_give_the_state_that_their_release_derived`, on ledgers and backups of 74f936a and 66456ca; `stored_format.rs` for
  388d85d; `replica_that_rejects_a_committed_booking_stops`; `summary_shows_a_difference_in_routes_alone_and_survives_a_snapshot`.
- **Cost.** About 20 bytes in each entry, and a checksum of the routes for each changed flow.
