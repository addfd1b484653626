# Leads about circuits and repair

| Lead | Result |
|---|---|
| A circuit is `down` while its trips are confirmed | The state counts booked routes in service. Spare copies, and links in their hold-down time, deliver without one: for 0.2 s in a tester's record. The lasting cases were [V6](bugs/V6-key-rotation-disconnects-slow-relay.md) and [TM3](bugs/TM3-down-with-a-local-destination.md) |
| Two protected trips were `not_delivered` 1.1 s after a home's links returned | In that record, the messages of the single-homed sender were held for about 150 ms and arrived together, while another sender's did not wait. The bound was 120 ms. We infer a stall of that sender or its only home; it was not reproduced |
| A relay that is added again ignores its installed file | Reproduced on real processes, if none of its earlier links remains. It logs that `fetch` is needed, which works. With its earlier links it joins, also with a new key |
| `find_release` drops the routes of destinations that it cannot help | By reading: it now tests each leg alone |
| `needs_repair` and `assess_flow` disagree on standby routes | By reading: `needs_repair` wants one disjoint pair, and `assess_flow` counts all routes, so the former is stricter. The sweep's state check showed no case |
| A flow rejected trips for 137 ms between two steps of a repair | Not examined again |
