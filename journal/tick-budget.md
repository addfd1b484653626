# A budget of work for each tick

**Problem.** With [constant input](constant-input.md), release 0.9.0 still leaked at the receivers near its busiest relays (pooled z 4.0 on 20 hosts). Its attachment sent 2,000 frames a second each way, and
trip flows behind it were often `degraded`. This builds on "Which input leaks" in the measurements: what leaks on a small host is its milliseconds, and the far end shows them best.

**Result.** **The goal of no leak in 1,500 blocks on 20 hosts was missed.** Overrun ticks were the cause in 0.9.0, and a budget that holds the storm made the event loop's CPU time equal within 0.7%.
But the final run leaked plainly, at the senders (z 24.9), with shorter waits of the pacer that no pilot had. They were taken back afterwards. **The released combination has had no long run.**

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
- **A second phase, after the write,** adds budget without adding to the egress allowance. It takes the tick back to the 0.52 cores of 0.9.0, which is the price of this storm on these hosts. One phase alone takes 0.27.
- **A host that stalls much still leaked** (run 3). Its backlog after a stall overran the tick. Operations turned out to run in the messages' slice, which was never deferred; they are deferred now. That came after run 3.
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

## How much to pad

A fixed 450 µs cost the main job. In a storm on 27 hosts, 7,017 trips had 67 misses with it, 17 with 200 µs, 2 without padding and none without proxies, in one run each.
So the default follows the signed network: 80 µs, plus 0.1 µs for each message a second of the local circuits' peak rates, plus 200 µs for a planner, up to 450 µs. The factor is fitted to site 1 of this grid, and the 80 µs are a guess that
no leak test has covered. The median relay of the 400-relay grid gets 130 µs if all its flows are circuits. Online flows are not counted. Without padding, the storm shows plainly (below).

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

It ran commit 8efa4ba5.

| Layout | Hosts, blocks | z | p | Strongest sender |
|---|---|---|---|---|
| **Defaults, both grids** | 20, 1,500 | 16.4, 24.9, 19.5 | **0.001** | 19.5 |
| Each grid alone | 10, 1,500 | 15.1, 24.0, 19.5; 12.3, 19.1, 13.5 | **0.002; 0.001** | 19.5; 13.5 |
| No padding | 10, 1,500 | 17.9, 28.8, 25.1 | **0.001** | 19.1 |
| One core | 10, 1,500 | 18.3, 28.8, 22.3 | **0.001** | 21.1 |
| 0.9.0 without proxies | 10, 300 | −12.3, 26.7, 21.9 | **0.001** | 21.9 |
| Clients and planners on the relays' hosts | The same | −13.5, 27.5, 20.8 | **0.001** | 20.3 |
| 0.9.0 with proxies | The same | 2.8, 1.3, 3.0 | 0.672 | 3.0 |
| Defaults | The same | 7.8, 10.7, 11.5 | **0.002** | 11.5 |

The test of 20 hosts would have detected a shift of 1 µs. Its trips were not merged.

**This leak is new.** It is at the senders, where no pilot of runs 2 and 3 had a capture above 3.0, and in the gaps between slots. The pacer's CPU time and its standby's wake-ups were 1 to 3% higher in storm.
Since the pilots, the pacer had gained a standby and the flood, and lost most of its lead, half of its call padding and its first gap. My mistake was to favor those shorter waits without a pilot, because the senders had never leaked.

One further run was added afterwards, on the same 20 hosts. It started late, so both rows use only its 132 complete blocks.

| Build | z | p | Strongest sender |
|---|---|---|---|
| The final run's, with the short waits | 6.0, 4.1, 4.4 | **0.004** | 4.4 |
| The standby and the flood of trips with the former waits, and 450 µs of padding everywhere | 3.5, 1.5, 5.1 | 0.025; its grids alone 0.28 and **0.004** | 2.8 |

That supports the former waits, and is too short to clear the standby or the flood. After it, the deferral of messages with a long bound was removed too, since it was no term of the bound.
**Next:** repeat the final run on the release, with and without the standby, and compare `pacer cpu_us` first.
