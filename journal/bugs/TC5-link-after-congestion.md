# TC5: a link within its limit stayed out of service after congestion (partly open)

- **Found by** a model tester, on release 0.7.0.
- **How it showed.** A line with latencies of 1 to 5 ms took 1 ms, then 12 ms for 3 s, then 4.5 ms both ways. It was `high_latency` for 132 s.
- **Cause.** The limit allows one direction's jitter, and follows the other direction only through timely cells.
- **Fix.** A cell is also timely if its own offset, plus the largest drift, has risen by less than the jitter since the last timely cell.
- **Test.** `link_returns_after_congestion_only_if_each_direction_keeps_its_limit`. It also caught the first version, which forgot that offset when a cell was overdue.
- **Cost.** 16 bytes for each link.
- **Still open.** After `t` seconds, latencies `(a, b)` with equal clocks give the same offsets as `(a + d, b - d)` with a drift of `d`, up to 0.2 ms × `t`. If `a + d` exceeds the limit,
  the relay cannot tell which holds, and keeps the link out. `link_within_its_limit_returns_after_long_congestion` is the expected failure.
