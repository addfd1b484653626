# TI2: receipts on one link refused flows that had an idle route

- **Found by** a model tester, before release. It was a regression from the [booking of receipts](A3-receipts-on-slow-paths.md), and the half of I2 that the second attempt had missed.
- **Cause.** The search sees only records, so it chose the direction that receipts filled, and the test after it refused the flow.
- **Fix.** The search is repeated without that direction, up to four times.
- **Test.** `new_flow_avoids_a_direction_that_receipts_fill`.
- **Cost.** Those searches, only for such requests.
- **Not changed.** The script's four reported requests are granted, but it still fails: an alarm and a control flow in the other direction are refused, since their own receipts need the full direction. The booking exists for that refusal.
