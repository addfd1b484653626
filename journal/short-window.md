# A short window that still masks

**Problem.** The pacer took 0.4 to 0.9 cores, two thirds of it in spinning, and the process behind a host's interface waited for that core. [Shorter waits](standby.md) had leaked, for a reason that nobody had separated.
The targets were 0.4 cores with nine links, a third of the late slots, and no leak in 1,500 blocks on 20 two-core hosts.

**Result.** The leak was the guard: 28 µs, for a read and a fill that take 26 µs in calm and 32 in storm, with a long tail. The lead and the padded calls, which cost most, hid almost nothing.
The window now has a guard of 130 µs, and little else. With three links the pacer takes 0.27 cores in place of about 0.38, and its standby 0.04. **The late slots did not fall,** and ten links take 0.52 cores.
The [final run](#the-final-run) found no leak on 20 two-core hosts, narrowly (p = 0.030). One-core relays, and clients on a relay's host, leak plainly.

## What a small host charges

The question for the cluster was which of spinning, wake-ups and packets makes the hypervisor throttle a two-core host. A C probe ran on 8 hosts, and the figures are medians. *Charged* time is measured outside the virtual machine.

| Probe, each millisecond | Its own cores | Guest not idle | Charged | Slots 0.7 ms late, % |
|---|---|---|---|---|
| One wake-up; four | 0.03; 0.11 | 0.03; 0.11 | | 0.5; 0.6 |
| Two threads that spin for 0.9 ms, no packet | 0.91 each | 1.79 | | 0.6 |
| 4 links in one call, of 200 or 1,400 bytes | 0.07 | 0.60; 0.65 | 1.10 | 0.5 |
| The same with three cells each | 0.11 | 0.78 | | 1.1 |
| 4 calls, 70 µs apart: spinning; sleeping | 0.32; 0.20 | 0.85; 0.78 | 1.36 | 0.6; 1.8 |
| 9 links in one call | 0.09 | 0.91 | 1.50 | 0.7 |
| The same bytes every 2 ms | 0.07 | 0.74 | 1.20 | 0.6 |
| 9 links, 0.23 cores, and a tick of 450 µs | 0.23 | 1.34 | | 0.5; 2.9 in a later run |
| The same with 0.61 cores in gaps and spinning | 0.61 | 1.69 | | **17** |

So the quota is about two charged cores, and packets take most of it. Spinning alone is not throttled, which earlier entries had assumed. The kernel has no `fq`, `etf` or `netem`, so `SO_TXTIME` could not be tried.

## Method

Leak tests of 300 blocks cannot clear a design, so the pacer also traced each window: oversleep, read, fill, overrun and each call ([patch](short-window-trace.patch), on the first form of commit e87c45e6).
That shows a difference of 0.05 µs between calm and storm. Variants took turns every 131 ms on the same hosts. Each grid is `benchmarks/grids.py leak` with a seed of its own, 10 relays and 3 links or fewer each.
The *overrun* is the time by which a fill ends after the planned release, averaged over all windows.

## Options

Times are in µs. Each group of rows shares its hosts.

| Lead + range, guard | Overruns per 1,000: calm / more in storm | Overrun: more in storm | Late slots per 1,000 | Far end, p50 |
|---|---|---|---|---|
| **Run 1, 150 blocks** ([patch](short-window-sleep.patch), on commit 90b53064) | | | | |
| Release 0.10.0: 75 + 200, 28, and a first gap | 39 / 9 | | 7 | |
| One interval after the slot time, 75 + 60, 88; no standby | 9 / 10 | | 17 | |
| A guard of 228, in which the pacer sleeps; no standby | 1 / 0.7 | | **30** | |
| No waits; no standby | 163 / 131 | | 11 | |
| **Run 2, 300 blocks, with a tick of 450 µs** | | | | |
| Like 0.10.0 | 49 / 13 | 0.31 | 18 | 986 |
| After the slot time, 55 + 40, 138; no standby | 5 / 3 | 0.18 | **42** | 1,347 |
| The same with the standby | 6 / 4 | 0.19 | 18 | 1,436 |
| The lead before the shift's end, 65 + 40, 98 | 11 / 7 | 0.26 | 16 | 1,039 |
| **Run 3, 300 blocks, with the shorter tick** | | | | |
| Like 0.10.0, with a single read | 7 / 4.6 | 0.15 | 10 | 581 |
| **65 + 40, 130, gaps of 8 (chosen)** | 1.8 / 0.8 | 0.08 | 14 | 562 |
| With a guard of 100 | 2.9 / 1.6 | 0.10 | 13 | 511 |
| With half the shift and dither | 1.7 / 0.7 | 0.07 | 12 | 508 |
| With the event loop on the pacer's core | 1.9 / 0.4 | 0.01 | 14 | 557 |

The far end's figure is the arrival less the slot time, above the fastest percent. Whole grids ran one variant each, for 300 blocks:

| Variant | Overrun: more in storm, µs | z of the summed feature, summed detectors and strongest capture | p |
|---|---|---|---|
| **Positive control: a guard of 28, no lead** | 1.87 | 4.2, 2.1, 4.2 | **0.006** |
| A guard of 138; no gap and no padding of calls | 0.11 | −2.5, 1.3, 3.4 | 0.60 |
| A guard of 148, gaps of 8; no lead but the read | 0.06 | 1.6, 0.3, 4.0 | 0.30 |
| Chosen | 0.06 | 2.9, 2.1, 3.1 | 0.21 |
| Chosen, with the tick padded to 200 µs | 0.08 | 2.2, 0.8, 3.2 | 0.76 |

The grids that alternated variants had p = 0.73, 0.059, 0.019 and, on four cores, 0.89. The third was strongest at the receivers.

## Findings

- **The control reproduced the old leak,** in the same feature, the upper quantiles of the gap between slots. The masking delay only sets the scale: 20 hosts and 1,500 blocks find a mean shift of under 1 µs through any wander that fits in 1 ms.
- **One padded interval** replaces a padded read and a padded fill, so what the read leaves covers the fill. The second read is needed only if the first began before the slot time.
- **Calls need almost no padding** once the host's input is constant. A window's first call reaches the device 0.1 µs later in storm, the second 0.02 µs, and the third no later. A grid without any gap showed nothing. Gaps of 8 µs stay as a margin.
- **Sleeping in the guard lost.** It saves about 0.04 cores against a guard of 130 µs, but a second wake-up nearly doubled the late slots.
- **The standby halves the late slots,** for 0.04 cores. I had expected to remove it.
- **My first design was wrong about the phase.** It woke after the slot time, to need one read only. Its cells left 130 µs later and arrived 400 µs later, because the interface's process then waited behind the tick. Waking earlier has one read nearly as often.
- **The spinner** on four-core hosts cut the late slots from 25 to 22 per 1,000, but raised the far end's p90 from 2.5 to 2.9 ms. It gained only on 32 cores, so it now needs 16, and a control center no longer gets it unless it is busy.
- **Late slots are missed by far.** The release is 80 µs later than before, so a stall that is that much shorter makes a slot late. A probe that only sleeps and sends was 0.7 ms late in 5 to 28 slots of 1,000 on such hosts.

## Later changes

**A window is padded for its own slots and arrivals.** Both are public. Before, a link with a period of 4 ms lengthened all four windows of a relay that also had one of 1 ms. The gaps now follow the cells of a slot:
a gateway with 14 links of jumbo cells had spun for 0.2 cores in gaps that were sized for calls of 25 cells. Neither change was measured alone.

**At 200,000 cells a second** little changed. Four alternating runs of `bench relay --duration-s 4` on a quiet 32-core host:

| | Release 0.10.0 | Now |
|---|---|---|
| Highest rate, thousand cells a second | 289; 304; 289; 304 | 281; 289; 289; 289 |
| Late cells per million | 539; 0; 67; 169 | 0; 236; 1,079; 67 |

Each figure for late cells is one or two episodes, with empty cells as often as with full ones, and the latest cell left 0.1 to 0.6 ms past the limit. The work is 54% of the core, so filling on other cores would not help.
The last call is planned up to 0.9 ms after the slot time, and any longer interruption than the rest makes it late. The highest rate may have fallen by 3%, which I did not trace.

## The long pilot

The question was whether the default padding of the tick suffices, with its CPU time [held constant](tick-budget.md). Each row has two grids, so 20 two-core hosts, and 1,000 blocks. Other tenants took 0.3 cores of the mean host.

| Tick | z | p | Event loop, ms a second: calm / more in storm | Pacer | Overrun: more in storm, µs | Setups granted, % |
|---|---|---|---|---|---|---|
| Default | 2.3, 0.1, 3.2 | 0.044 | 212 / 0.4 | 266 / 0.3 | 0.15 | 99; 98 |
| `work_us = 400` | −2.9, −0.1, 3.9 | 0.52 | 351 / 0.3 | 258 / 0.8 | 0.26 | 99; **59** |

Both tests would have detected a shift of 1 µs. The first p-value is from the late cells of one sender (z 3.7), on a relay that serves a planner. With the default, hosts also received 0.7% fewer packets in storm,
counting those that carry their tunnel (z −9). No capture showed that, and I did not trace it.

## The final run

Chosen before it ran. It uses one build of the release's code, with default settings, and hosts as they come.

1. **The test:** two grids, so 20 two-core hosts, with seed 221 and 1,500 blocks. One pooled test at 1% over both ends of all links decides.
2. **The positive control:** one further grid with `--no-proxies`, seed 222 and 300 blocks.
3. On its hosts afterwards, the layout of a gateway: clients on their first home's host, and planners behind proxies. Seed 223, 600 blocks.
4. On those hosts last, `late_slots` with 4 and 10 links, alternately with release 0.10.0.
5. One grid of one-core relays, with seed 224 and 900 blocks.

It ran commit 124addc8. The release differs from that by a later change to the planner. Other tenants took 0.3 to 0.4 cores of the mean two-core host. Granted setups are counted from the routes in the clients' journals; trips were not merged.

| Layout | Hosts, blocks | z | p | Setups granted, % |
|---|---|---|---|---|
| **The test** | 20, 1,500 | 3.8, 1.3, 5.8 | 0.030 | 72 |
| Its first grid alone | 10, 1,500 | 2.5, −0.2, 3.5 | 0.64 | **45** |
| Its second grid alone | 10, 1,500 | 3.7, 2.4, 5.8 | 0.016 | 99 |
| The positive control | 10, 300 | 7.8, 15.9, 11.2 | **0.001** | 93 |
| Clients on the relays' hosts | 10, 600 | 13.7, 24.8, 20.2 | **0.001** | 79 |
| One core | 10, 900 | 12.0, 23.4, 19.6 | **0.001** | 86 |

The test would have detected a shift of 1 µs, or 0.2 further stalls a second. In the gateway's layout, one small file was copied to the hosts during the first minute.

**The test passes, but I do not think that the leak is zero.** The first grid's storm was lighter than planned, for a cause that I did not trace, and the grid with the whole storm came close to failing. Two leads repeat the pilot's:

- The strongest summed feature was again the median gap between two links' cells (z 3.8, after 2.3). I may have cut the gaps too far. A range of 16 µs would cost 0.005 cores a link, and is the first thing to try.
- The strongest capture was at the receiver of the busiest ingress (z 5.8). The hosts received 0.8% fewer packets in storm (z −12), and their event loops ran 0.4% longer. With `work_us = 400` the pilot showed neither.

| `late_slots`, 12 alternating runs on 10 hosts | Cores: 0.10.0, now | Late slots per million: 0.10.0, now |
|---|---|---|
| 4 links | 0.50, 0.35 | 19,473, 20,564 |
| 10 links | 0.65, 0.52 | 142,040, 118,331 |

**What stands in the way** of 0.2 cores is the guard of 130 µs, for work whose 99th percentile is 70 to 180 µs on these hosts, then 15 µs a link for the calls, and 0.08 cores for the two threads' wake-ups. Ten links also exceed what a two-core host's quota allows for packets.
