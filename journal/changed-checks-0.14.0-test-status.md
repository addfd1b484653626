# Changed checks of circuit health, alarms and the console

A model tester compared each with its earlier form.

| Check | As strict? | Was the old one wrong? |
|---|---|---|
| `long_outage_has_few_rows_and_the_console_counts_its_state_once` | Yes. The count is exact, the assertions on rows are unchanged, and one on the counter is new | Yes. It counted 100 frames of one GOOSE state as 100 trips |
| `state_ends_with_its_counterpart_...` | Yes. The same alarms and states, in the new order | The order that it fixed let old alarms hide a new one |
| `alarm_past_the_limit_is_listed_once_there_is_room` | Yes. The omitted alarm is now the oldest, and must still appear. The limit of 64 is the same | As above |
| `missing_and_failed_probes_are_lost_and_have_no_latency` | Yes, with the same expected values. A new test counts a restart as a loss | Yes. It let a restart of the sender pass |
| `trip_that_both_homes_have_recorded_counts_once`, `alarm_clears_while_its_fault_holds.py` | Yes. Only signatures and a docstring changed | No |

## The promises since 0.12.0

| Sentence | Verdict |
|---|---|
| promises.md, a route that ends at a home that the receiver does not reach | Stronger: "without protection" is gone |
| promises.md, "A client that both homes lack changes no state" | A new exception to the sentence before it, so weaker in wording: a flow whose receiver reaches neither home stays `protected`. Release 0.12.0 behaves the same, with and without protection |
| faults.md, GU1 | The exception is narrower. Two other cases of GU1 are only in known-issues.md |
| alarms.md, a line "can then arrive twice" | Weaker than "one `raised` and one `cleared`", in exchange for no longer losing the line |
| alarms.md, "A gateway's alarm stays while that gateway is stopped" | Weaker for an alarm about a message: the table ends it a minute after the last one, and it now stays until that gateway returns, even if its partner works |
| alarms.md, a clear after a restart "takes 14 s" or more | A new bound, near the earlier 15 s. It grows with the longest `max_time_ms` |
| alarms.md, a gateway that goes back to an earlier release | A new exception: its alarms stay until the console restarts |
| alarms.md, the other changes | Stronger |
