# 4.4: a crash after the deletion of `events/` left no `gap` row

A lead of a model tester who read the fix of 4.4.

- **Cause.** The marker of a running relay is in that directory, and was created only at the start. A clean stop also failed to remove it.
- **Fix.** The writer creates it again within a second.
- **Test.** `unstored_rows_leave_a_gap_and_a_hung_write_is_a_fault`.
- **Cost.** One `stat` call a second.
