# 12 relays at 200,000 cells a second each

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

```sh
SEED=21 benchmarks/single-host.sh full-rate DIRECTORY [--node-executable FLATWIRE_0.2.0]
```

The storm has about 20,000 messages and 2,000 setups a second, 8,640 alarms within one millisecond, a crash of
the planner leader and a crash of the busiest relay. The grid has no route of 8 hops. Relays, planners, link
emulator, four captures and 360 endpoints share one 32-core AMD EPYC virtual machine, and most of the load driver's threads
share a core with a relay's event loop. The target is no missed trip and a p99.99 under 20 ms.

Each seed ran once for each column, alternately, and none was used for tuning. Both columns use today's lab and client logic.

## Idle machine

Seeds 21 to 26; figures are median [range]. **The trip targets were met, and no alarm of the burst was missed. P1 was violated
in four of the six runs, and in none with the relays of 0.2.0; the cause was not traced.**

| | Relays and planners of 0.2.0 | Today |
|---|---|---|
| **Missed trips** of about 30,965 | 0 in all | **0 in all** |
| Trip latency p50, ms | 4.0 [3.8–4.1] | 3.9 [3.7–4.1] |
| **p99.99**, ms | 12.3 [10.5–17.4] | **10.7 [10.5–15.9]** |
| Maximum, ms | 12.5 [10.7–18.4] | 11.2 [10.6–16.0] |
| **Missed alarms** of the 8,640 | 27 in one run | **0 in all** |
| Their latency p99, ms | 28.6 [25.6–36.9] | 24.6 [18.4–28.3] |
| Slowest of them, ms | 26.7 to over 40 | 19.5 to 37.1 |
| Flows admitted of 20,960, with all 720 trip flows | 19,593 to 20,368 | 19,603 to 20,373 |
| Setup latency p50, ms | 98 [77–107] | 68 [64–104] |
| Setup latency p99, ms | 331 [284–746] | 249 [238–306] |
| CPU of all event loops in calm / in the storm, cores | 0.35 / 3.4 | 0.35 / 3.4 |
| CPU of all relays with spinning, cores | 14.0 | 14.0 |
| Largest relay, MiB | 43 to 50 | 45 to 51 |
| Timer probe's longest stall, ms | 1.2 to 9.9 | 1.1 to 9.6 |
| P1 | held in 4, host_limited in 2 | held in 2, **violated in 4** |
| P3 | held in 5 | held in all |

P2 and P4 held in every run.

## Shared machine

Seeds 21, 22 and 23. Builds were paused, but other programs ran. **The trip targets were met. Alarms of the burst were
still missed in two of three runs, which violates P3.**

| | Relays and planners of 0.2.0 | Today |
|---|---|---|
| **Missed trips** of about 30,965 | 0, 0, 0 | **0, 0, 0** |
| Trip latency p50, ms | 4.1, 4.0, 4.2 | 4.0, 3.9, 4.1 |
| **p99.99**, ms | 10.8, 14.1, 11.5 | **10.9, 11.4, 11.6** |
| **Missed alarms** of the 8,640 | 578, 1,525, 1,237 | **0, 37, 899** |
| Setup latency p50 / p99, ms | 216 / 662, 137 / 361, 115 / 284 | 138 / 399, 106 / 302, 137 / 396 |
| CPU of all event loops in the storm, cores | 4.2, 3.8, 3.6 | 3.7, 3.5, 3.7 |
| Timer probe's longest stall, ms | 5.9, 7.7, 9.6 | 7.2, 6.6, 6.7 |
| P1 | held in all | violated, held, host_limited |
| P4 | held, violated, held | held in all |

P2 held in every run, and no flow was refused for a relay's [message limit](../../docs/api.md#limits). The journal shows
[where trips and setups wait](../trips-before-other-work.md).

## Machine with host stalls

Three alternating runs of seed 21 on the final build. Nothing else ran, but the timer probe stalled for 5.5 to 8.1 ms in each.
**No trip was missed. Burst alarms were missed in every run of today's relays, which shows no gain over 0.2.0.**

| | Relays and planners of 0.2.0 | Today |
|---|---|---|
| **Owed messages missed or rejected** | 684, 0, 1,982 | **1,556, 598, 1,329** |
| Late cells without a matching probe stall, of 2.4 million | 363, 0, 42,530 | 95, 446, 0 |
| P1 | violated, host_limited, violated | violated, violated, held |
