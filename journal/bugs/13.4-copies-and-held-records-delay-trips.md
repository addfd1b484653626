# 13.4: spare copies and overdue records make other flows' trips fail

**Found by** a model tester, on release 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| 2 to 4 trips of another flow failed in each burst of 145 trips to 16 destinations | The feeder paced booked records, but passed the copies of trips and alarms at once. They filled the pacer's ring, which is a FIFO | Every copy waits in the feeder, at the rate of the fastest link, in order of expiry |
| After a stall of 2 s, a sixth of the next 2.5 s of trips failed | The rest of a telemetry burst kept its claim, although its slots had passed, and preceded every later deadline | Records that wait in the feeder while the link may have been idle lose their claim, as those in the link's queue do. They get the time that the others leave |

Treating only records past their deadline as overdue would not do. A burst that has lost its slots is released 20 ms before its deadline, all at once. That rule remains for records that wait in the ring.

**Tests.** `copies_of_a_trip_burst_reach_the_pacer_at_the_rate_of_the_link` and `burst_that_waits_through_a_stall_delays_no_later_trip`.

**Cost.** If the event loop stalls for over 10 ms and a period during a burst, the rest of that burst is spare traffic on its first link. At most 1,024 copies of trips wait.
