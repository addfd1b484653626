# 19.20: a backlog gets fresh deadlines, and fails flows that do not cross its link

**Found by** a model tester, on release 0.12.0.

**How it showed.** After a pause of a transit relay's clock, or the end of a long delay on one line, trips failed whose route crossed neither.

**Cause.** Each cell of the backlog lowered the mapping of the neighbor's deadlines in a step, and so looked timely. Its records reached the next relay as a burst that no flow had booked.

**Fix.** The records of a cell that steps the mapping down, and those that arrive within the next period, are overdue. How late they are shows only at the backlog's end, so their nominal start is set 500 ms plus
their remaining budgets into the past. Marking them overdue on one hop would not do: a fast link would bring them to the next relay in time again.

**Test.** `backlog_of_a_clock_pause_or_a_latency_fall_delays_no_flow_of_a_later_relay`.

**Cost.** A link whose latency falls by more than its floor less its least latency carries the records of one period as spare traffic. Such a link had been above its floor.
