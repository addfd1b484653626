# M5: one flow's backlog made protected alarms expire

**Found by** a model tester, on real processes.

**How it showed.** Two seconds after a transit relay of a telemetry flow crashed, 31 alarms of another flow were `not_delivered`.

**Cause.** The library held about 900 messages behind a gap, then put them into one FIFO ahead of alarms with a bound of 40 ms.

**Fix.** Each queue of the inbox is ordered by expiry. Messages of one source and flow name keep their order, also across generations.

**Test.** `application_takes_messages_by_expiry_across_flows_and_in_order_within_a_flow`.

**Cost.** A hash and a tree insertion for each message, not measured. Messages of different flows no longer leave in the order of arrival.

**Provisional copies** were taken only from an empty queue, so a backlog still expired them. Each now holds a position in the queue, and is released when the application reaches it
(`backlog_with_a_long_bound_delays_no_provisional_copy_past_its_expiry`). [R2](R2-storm-expires-long-bounds.md) has since changed the order.
