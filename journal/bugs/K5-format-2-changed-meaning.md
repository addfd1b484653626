# K5: format 2 had two meanings

- **Found by** reading the journal; shown by `operator/known_k5_format_2_changed_meaning`.
- **Cause.** Each release replayed a staged version with its own admission test.
- **Fix.** Format 3; the migration stores the outcome, and replicas compare a summary. A restore still closes valid flows.
- **Test.** `replica_that_rejects_a_committed_booking_stops`, and the script with `--replay` and `--old-reader`.
- **Cost.** About 15 bytes in each entry.
