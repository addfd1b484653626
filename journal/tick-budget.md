# A budget of work for each tick

**Problem.** With [constant input](constant-input.md), release 0.9.0 still leaked at the receivers near its busiest relays (pooled z 4.0 on 20 hosts). Its attachment sent 2,000 frames a second each way, and
trip flows behind it were often `degraded`. This builds on "Which input leaks" in the measurements: what leaks on a small host is its milliseconds, and the far end shows them best.

**Result.** RESULT

## Questions for the cluster

Which candidate leaks on a two-core virtual machine, and does a tick of 1 ms keep the trips? One host cannot tell, since relays that share a machine leak each other's load.

Each grid is `benchmarks/grids.py leak`: 10 two-core relay hosts, and a four-core load host for each of the 4 sites with clients. The storm has 2,000 messages and 500 setups a second, and three quarters of them enter at site 1.
Each grid had its own seed, so that none could show another's storm. Environment variables selected the variants ([patch](tick-budget.patch) of run 1, on commit 40453507). `--count-activity` recorded each thread's counters in each block, which
found causes faster than the leak test did. The three z-scores are those of the summed feature, the summed detectors and the strongest capture. Letters name the same hosts in each run.

| Run, blocks | Hosts | Variant | z | p | Event loop at site 1, calm / storm, ms of CPU a second |
|---|---|---|---|---|---|
| 1, 900 | A | As 0.9.0: a tick of 0.5 ms, BBR | 12.7, 21.6, 20.4 | **0.001** | 514 / 543 |
| | B | 1 ms, deferral, rows formatted in the tick, memory retained | 6.1, 10.1, 9.6 | **0.001** | 301 / 331 |
| | C | The same without an event log | 7.7, 10.5, 8.1 | **0.002** | 286 / 299 |
| | D | The same with the log's writes padded | 6.9, 9.2, 12.9 | **0.001** | 276 / 290 |
| | One core | As D; 40 of 52 captures, since my counter script failed on some hosts | 6.6, 9.7, 11.2 | **0.002** | Links left service |
| 2, 300 | B | As D, with Reno | 4.5, 3.7, 5.7 | **0.003** | 282 / 297 |
| | C | And a second phase of 250 µs | 3.8, 1.6, 3.9 | 0.05 | No difference |
| | D | And a load driver without real-time priority | −3.6, −0.4, 3.7 | 0.156 | 519 / 521 |
| 3, 600 | A | As the last, with the log's writes not padded | −2.3, 1.0, 2.9 | 0.765 | 519 / 520 |
| | B | Padded | 6.5, 8.7, 8.5 | **0.002** | 508 / 514; 14% of a core stolen |
| | C | Padded, and a second phase of 125 µs | 2.9, 0.2, 2.8 | 0.609 | 400 / 402 |
| | D | Padded, 250 µs, and a real-time load driver | 4.0, 3.8, 5.8 | **0.006** | 499 / 508; 17% stolen |

## Findings

- **Overruns were the leak.** The strongest captures were at site 1 in every run that leaked, and followed the difference in its event loop's CPU time. A profile showed about 240 µs of work in each millisecond of storm, in cold code with no hot spot.
  A window of 200 µs cannot hold that, with or without deferral. My wrong guess was the event log: removing it changed nothing.
- **A second phase, after the write,** adds budget without adding to the egress allowance. It takes the tick back to the 0.52 cores of 0.9.0, which is the price of this storm on these hosts. A relay with less load can set `work_us` to 0, for 0.27 cores.
- **A host that stalls much still leaked** (run 3). Its backlog after a stall overran the tick. Operations turned out to run in the messages' slice, which was never deferred; they are now, and so are bursts with a long bound. That came after run 3.
- **The event log** costs 1 to 2.4 ms of CPU a second once the tick formats its rows, and 3.6 to 7.3 before. Padding its writes makes the thread's counters equal, but no test showed a gain, and it writes 45 GB a day. So it is off by default.
- **BBR,** these hosts' default, limited the window to 4 segments for 200 ms in every 10 s, and often held frames after a stall (`ss -ti`). Frames now use Reno. Its gain was not measured alone.
- **Page faults** still follow the load, 2 to 4 a second, so a relay with a TLS listener makes 24 MiB resident at its start, not 8. The relay had never called `retain_freed_memory`.

| Run | Missed trips, bound of 60 ms | p50 / p99, ms | Trip flows that were degraded | Setups granted |
|---|---|---|---|---|
| 1 A, as 0.9.0 | 22 of 85,920 | 8.8 / 26.2 | 0 of 12 | All |
| 2 B, one phase | 0 of 28,644 | 8.5 / 13.4 | 0 | All |
| 2 C, two phases | 7 | 10.1 / 18.1 | 7 | All |
| 2 D, two phases | 0 | 8.9 / 19.2 | 5 | All |

**The degraded flows** of run 2 all fell within 0.3 s, in both grids at once, while links were `Silent` for 50 ms or more, also at a relay with no attachment. So the hosts or their network stalled, and `degraded` was the right report.
The 7 misses fell there too. The earlier runs' logs were not kept, and 900 blocks with the old tick did not repeat them, so that cause is likely for them and not proven.

## The tick of 1 ms

If all periods are multiples of 1 ms, a tick midway between two slots takes what the first has read, and feeds the second. The ingress dates a nominal start back to just after the last slot, which no step of the proof notices.
The wait for a frame then replaces the wait for a slot, and both allowances stay. Eight hops at 40 ms keep their bound in the simulator at the limits, with `--relay-input proxy` and no overdue record. The frames double in size, so the capacity stays.

| Not built | Why |
|---|---|
| One timer for all homes of a host | Each relay has its own phase, so the wake-ups could be shared only at a cost of up to 1 ms |
| Sealed UDP frames | After Reno, no run pointed at TCP. About 15% of its segments are bare acknowledgements on these hosts, at any load |
| A window that grows with the load | The first storm would show |
| Carrying the budget of stalled ticks over | It fills the core just when the host's own queues must drain |

## The final run

Chosen before it ran. It uses one build of main, 1,500 blocks and seed 111, and load drivers without real-time priority.

1. **The test:** two grids with default settings, so 20 two-core hosts, of which 6 serve planners. One pooled test at 1% over both ends of all their links decides.
2. One grid without padding (`work_us = 0`, seed 112), and one grid of one-core relays (seed 113). Each has its own test.
3. On ten further hosts in turn, 300 blocks each (seed 114): release 0.9.0 without proxies, as the positive control; main with clients and planners on the relays' hosts; release 0.9.0 with proxies; and main with proxies.

FINAL
