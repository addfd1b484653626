# Simulation results

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

These figures are in virtual time, from commit `2ac8b4a`. They do not depend on the host, and computation and
disk syncs take no time in them (see [the model](../../testbed/flatwire-sim/src/model.md#model)). Run times are from one run each on
8-core AMD EPYC virtual machines, whose speed varies by up to a factor of 2.

## Whole grids

Each run has the twentyfold storm, 2,000 setups a second, a crash of the planner leader and a crash of
the busiest relay. Cell rates are not capped. Every clock is 100 ppm off, and sends are up to 1 ms late.
Every check passed in each run. The target is no missed trip in 3 million, and a p99.99 under 20 ms.

```sh
flatwire lab generate OPTIONS --crash-leader --output-directory grid
flatwire lab simulate grid --host-timing limit --output-directory out
```

| Run | `OPTIONS` |
|---|---|
| Reference | `--relays 400 --duration-s 10` |
| 400 relays | `--relays 400 --duration-s 36 --calm-trips-per-second 10` |
| 1,000 relays | `--relays 1000 --duration-s 8 --calm-trips-per-second 8 --flow-scale 2.23 --setups-per-second 2000` |

| | Reference | 400 relays | 1,000 relays |
|---|---|---|---|
| Endpoints | 12,000 | 12,000 | 30,000 |
| Flows admitted (every trip flow, with `full` protection) | 25,978 of 26,000 | 46,796 of 46,800 | 100,395 of 106,750 |
| **Missed trips** | **0 of 43,000** | **0 of 3,096,012** | **0 of 3,068,476** |
| Trip latency, ms: p50 / p99.99 / max | 6.9 / 19.4 / 20.1 | 6.6 / 18.7 / 20.0 | 5.9 / 18.2 / 19.0 |
| The same over 8 hops | 14.4 / 20.1 / 20.1 | 14.4 / 19.6 / 20.0 | 14.7 / 18.6 / 19.0 |
| The same in the second after the crash | 7.0 / 19.3 / 19.4 | 6.7 / 19.0 / 19.8 | 5.9 / 18.2 / 18.8 |
| Missed alarms (none was owed) | 18 of 31,455 | 47 of 85,126 | 11,257 of 152,107 |
| Protection of trips restored, ms: p50 / p99 / max | 170 / 258 / 258 | 159 / 244 / 244 | 176 / 359 / 372 |
| Protection of other flows restored, max ms | 764 | 390 | 428 |
| Not `protected` at the end: trip / other flows | 33 / 1,394 | 33 / 1,394 | 10 / 4,218 |
| Setup latency through both crashes, ms: p50 / p99 / max | 84 / 1,168 / 1,723 | 77 / 212 / 313 | 89 / 291 / 357 |
| First grant, ms after all processes start | 550 | 560 | 600 |
| Control bytes that a relay sends or forwards, mean kB/s | 42 | 45 | 79 |
| Cells a second per relay, thousands: mean / max | 21 / 153 | 31 / 312 | 49 / 870 |
| Run time, minutes | 3 | 8 | 8 |

The crashed relay does not return. A flow then stays `down` or `degraded` if that relay is one of its
home relays, or if no second route fits within its bound.

With `crash_site` and `restart_site` for every site as the reference run's only faults, all 18,000
permanent flows are `protected` 1.0 s after the restart. Its setup storm then meets no crash, and takes
65 ms at p50, 93 ms at p99 and 113 ms at most.

Targets that are not met:

- **At 1,000 relays, 5,057 alarm flows and 1,295 telemetry flows are refused**, which accounts for 11,242 of the missed
  alarms and leaves 93,998 permanent flows. They start at three relays with over 700 endpoints each, which reach the
  admission limit on a relay's processing time. Release 0.2.0 had a looser limit and admitted them.
- Two runs restore their slowest trips after more than the goal of 250 ms.
- The p99 setup latency through the crashes is above 100 ms.
- In the reference run, the p99.99 over 8 hops is just above 20 ms.
- The large runs raise the trip contracts to reach 3 million trips, and so schedule their busiest relays above the design
  rate of 200,000 cells a second.

## Single faults

`cargo test -p flatwire-sim -- --include-ignored --show-output` prints these. The grids have 12 or 18
relays. [faults.md](../../docs/faults.md) names the tests.

| Fault | Result | Target |
|---|---|---|
| Two crashes, 1.2 s apart, each under 3,000 flows | No message missed; protection restored within 159 ms for trips and 262 ms for all | 1 s; goal 250 ms |
| Conduit cut | Protection restored within 139 ms | 1 s |
| Site loss under both routes | 165 ms without delivery | 1 s |
| 2 ms or 59 ms of added latency | Protection restored within 820 ms | 1 s |
| 1% loss on every link of 8 hops | 0 of 1,000,000 trips missed; p50 14.1 ms, max 21.6 ms | none missed |
| Leader crash at 2,000 setups a second | Admission resumes after 62 ms | 1 s |
| Leader pause or partition at that rate | Admission resumes after 551 ms | 1 s |
| Power loss of all planners | Admission resumes 520 ms after the restart | 2 s |

## Random scenarios

These are sums of `flatwire lab sweep --seed N --seed-count 5000` for N = 0 and 5000. A seed takes about one CPU second.

Seed 8360 failed on `2ac8b4a`. The table is from a repeat with [the fix](../simulator.md#what-it-found), `3ca6bd4`.

| Figure | Value |
|---|---|
| Seeds that failed a check | 0 of 10,000 |
| Virtual time | 20.5 hours |
| Fault actions, recoveries included | 61,408 |
| Flows admitted | 918,903 |
| Messages offered | 74.5 million, of which 52.5 million were owed |
| Cells sealed | 3.8 billion |
| Largest share of a per-hop budget that a record needed | 97.4% |
