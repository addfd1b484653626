# TC5: a link within its limit stayed out of service after congestion

- **Found by** a model tester, on release 0.7.0.
- **How it showed.** A line with latencies of 1 to 5 ms took 1 ms, then 12 ms for 3 s, then 4.5 ms both ways. It was `high_latency` for 132 s.
- **Cause.** The limit allows one direction's jitter, and follows the other direction only through timely cells.
- **Fix.** A cell is also timely if its own offset, plus the largest drift, has risen by less than the jitter since the last timely cell.
- **Test.** `link_returns_after_congestion_only_if_each_direction_keeps_its_limit`. It also caught the first version, which forgot that offset when a cell was overdue.
- **Cost.** 16 bytes for each link.

## Long congestion

- **Cause.** After `t` seconds, latencies `(a, b)` with equal clocks give the same offsets as `(a + d, b - d)` with a drift of `d`, up to 0.2 ms × `t`. The relay assumed the worst.
- **Wrong guess.** We called that undecidable. It is for one instant, but the drift goes on: once the round trip is constant, one offset rises as fast as the other falls.
- **Fix.** While no cell is timely, the link measures that rate, less 50 µs over the interval, and uses it in place of 200 ppm.
- **Tests.** `link_within_its_limit_returns_after_long_congestion`, which was the expected failure, and `drift_during_long_congestion_is_not_taken_for_latency`, in which a direction 0.5 ms over its limit stays out at ±180 ppm.
- **Cost.** 56 bytes for each link. A link with `s` to spare returns after `t` × 50 µs / `s`. If the clocks' rate changed during the congestion, a direction can return although it exceeds its limit
  by that change times `t`; the limit's relaxation by 20 ppm already allowed as much. No age depends on the estimate.
