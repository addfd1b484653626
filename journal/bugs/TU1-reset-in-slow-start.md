# TU1: a bulk transfer over a long, fast line was reset in slow start

- **Found by** the model that tested the fix of [TQ4](TQ4-late-data-behind-a-slow-line.md), which caused it.
- **Showed as** a reset after 1.5 s with a 600 ms round trip, and an alarm that blamed the line's rate.
- **Cause:** a write's deadline allowed one round trip, but one that waits for the congestion window needs two.
- **Fix:** allow two. **Test:** `write_may_wait_one_round_trip_for_the_congestion_window`, which failed before.
- **Cost:** a slow line is detected one round trip later.
