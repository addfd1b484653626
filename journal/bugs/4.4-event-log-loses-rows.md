# 4.4: the event log lost rows without a gap or a fault

Found by a model tester, with the scripts `engineer/event_log_*`, `hung_event_log_disk_raises_no_fault` and `remote_export_times_out_on_slow_line`.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| Segments deleted under a running relay | The writer kept the unlinked file | It checks before and after each write that the path is still its file | `rows_after_the_deletion_of_the_open_segment_are_stored` |
| A stop with a full disk | The queue was dropped | A marker file exists from the start until everything is stored; a start that finds it adds a gap | `unstored_rows_leave_a_gap_and_a_hung_write_is_a_fault` |
| A hung `fsync` | Only a returned error raised the fault | The driver counts the seconds without a finished round | The same |
| A truncated, erased or missing segment | The reader skipped it | A segment with a successor must be full and end in a whole row, and indices must be consecutive | `truncated_missing_or_erased_part_of_a_finished_segment_is_a_gap` |
| `--since` after an overflow | The gap had the time of the last stored row | A gap covers the time from the preceding row to its own | `overflow_gap_covers_the_time_of_the_dropped_entries` |
| `publish --force` timed out, or was repeated | The request handler wrote the `forced_close` rows | A task writes them once the version is committed, and a command outlives its caller | `a_repeated_forced_publish_records_a_closed_flow_once` |
| A line of 64 kbit/s | 512 rows did not cross it in 10 s | Pages of 32 rows, and of 16 records for `logs` | The script only |

Writing the gap when the loss happens was rejected: a full or hung disk cannot store it.

Costs: every crash now leaves a gap row, even if no row was lost. A remote export takes 16 times as many round trips. Truncation of the last
segment at a row's end, while the relay is stopped, cannot be detected.
