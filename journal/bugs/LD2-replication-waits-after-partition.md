# LD2: replication resumed 3 s after a partition had ended

- **Found by** a model, while it measured the cost of [K28](K28-snapshot-with-memory.md). With one host down and another planner cut off for 5 s, an open took 3.06 s after the partition, with a majority up.
- **Cause.** A pipelined append from the start of the outage waited for its whole timeout of 8 s. The end of an outage cancelled only transfers whose timeout had been doubled.
- **Fix.** It also cancels each transfer that is over 3 s old.
- **Test.** `admission_resumes_after_a_partition_while_another_host_is_down`.
- **Cost.** None.
