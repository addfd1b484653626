# The whole storm on real processes

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

Each run has a twentyfold storm, a setup storm, a crash of the planner leader and a crash of the
busiest relay. The target is no missed trip and a p99.99 under 20 ms. **No run on separate hosts or
with 400 relays met it.** [Full rate](full-rate.md) covers 12 relays at 200,000 cells a second.

These hosts cannot carry the schedules of the whole load, so the 400-relay and separate-host runs are
[fitted](../../testbed/flatwire-lab/src/single_host.md#large-grids-on-small-hosts):

- Schedules are planned for every trip flow and one in 100 of the others. All flows are offered.
- **Deadlines are raised** for the trips that such schedules cannot admit, by at least 15% and to a
  multiple of 10 ms. No other flow keeps a deadline below the median trip's.
- The faults and the alarm burst fall in a main storm of 4 s. Before it come 24 blocks for the leak
  test, whose 12 s of storm have no fault. They supply three quarters of the trips, so the main storm is shown apart.

## Separate hosts

AMD EPYC virtual machines on shared hardware, joined by user-space tunnels with a least round trip of
0.8 to 3.9 ms. Speeds vary between runs, and processors by up to a factor of 2 between hosts. The first four columns
are all runs of `2ac8b4a`, built without link-time optimization, on schedules planned by `4b2baca`. Runs B and C used the
same hosts. **The 400-host run is from before release 0.2.0** (`6f43107`) and was not repeated.

```sh
benchmarks/multi-host-bundle.sh 36 hosts.csv bundle --min-period-us 1000 --max-relay-cell-rate 6000   # 12 hosts
benchmarks/multi-host-bundle.sh 400 hosts.csv bundle --min-period-us 2000 --max-relay-cell-rate 8000  # 63
benchmarks/multi-host-bundle.sh 400 hosts.csv bundle --min-period-us 2000 --max-relay-cell-rate 4500  # 400
```

Then follow [Running a scenario on several hosts](../../testbed/flatwire-lab/src/separate_hosts.md). Run C and the hosts with 2 cores had
`--wait-strategy insecure_coalesce`, which does not mask send times.

| | 12 hosts, A | B | C | 63 hosts | 400 hosts |
|---|---|---|---|---|---|
| Cores per host | 8 | 8 | 8 | 6; 12 had 8 | 2; 79 had 4 or 8 |
| Rate limit per host, Mbit/s | 400 | 400 | 400 | 1,000 | none |
| Relays | 36 | 36 | 36 | 400 | 400 |
| Mean cells a second per relay | 3,444 | 3,444 | 3,444 | 3,969 | 3,380 |
| Trip flows with 40 ms; longest deadline, ms | 80; 90 | 80; 90 | 80; 90 | 566; 140 | 301; 200 |
| Trip flows admitted | 90 of 90 | 90 | 90 | 993 of 1,000 | 969 |
| All flows admitted | 4,110 of 4,500 | 4,065 | 4,116 | 9,039 of 50,000 | 9,680 |
| **Missed trips** | **147 of 15,276** | **29** | **0** | **6,423 of 169,061** | **5,805** |
| In the main storm | 6 | 1 | 0 | 937 | 1,305 |
| Further trips that took over 40 ms | 353 | 124 | 3 | 5,233 | 4,262 |
| Latency p50 / p99.99 / max, ms | 8.1 / 81 / 81 | 8.7 / 60 / 66 | 7.2 / 41 / 47 | 12.4 / 105 / 112 | 13.3 / 97 / 122 |
| Over 8 hops | 32 / 81 / 81 | 30 / 66 / 66 | 22 / 47 / 47 | 33 / 111 / 112 | 32 / 121 / 122 |
| In the second after the crash | 7.8 / 79 / 79 | 8.5 / 51 / 51 | 6.1 / 32 / 32 | 12.0 / 71 / 71 | 14.2 / 122 / 122 |
| Largest error of a latency, ms | 5.3 | 5.4 | 4.5 | 7.0 | 7.2 |
| Cells over 1 ms off schedule; max, ms | 0.06%; 9 | 0.33%; 10 | 0.15%; 7 | 2.7%; 17 | 0.28%; 4 |
| Timer probe over 1 ms late; max, ms | 2.4%; 38 | 2.5%; 21 | 2.2%; 50 | 1.3%; 53 | 1.1%; 56 |
| Echo round trips over 10 ms; max, ms | 15%; 193 | 17%; 111 | 6%; 86 | 11%; 583 | 5%; 504 |
| Leak test (none found), p | 0.04 | 0.17 | 0.09 | 0.22 | 0.10 |
| Setup latency p50 / p99, s | 0.12 / 0.9 | 0.14 / 0.8 | 0.09 / 0.5 | 3.7 / 14.8 | 0.17 / 3.9 |
| Protection of trips restored p50 / max, s | 0.23 / 2.1 | 0.25 / 1.8 | 0.19 / 1.7 | 0.65 / 16.6 | 0.21 / 5.7 |
| Trip flows not restored | 21 | 19 | 18 | 167 | 165 |
| Cold start, s; hosts not ready at the start time | 1.0; 0 | 1.1; 2 | 1.3; 0 | 8.5; 0 | 23.1; 78 |
| CPU per relay with any spinning, cores | 1.08 | 1.09 | 0.22 | 0.18 | 0.30 |
| Largest relay, planner, MiB | 25, 30 | 25, 31 | 25, 29 | 36, 88 | 31, 66 |
| Control traffic per relay, kB/s | 17 | 22 | 20 | 11 | 10 |
| Promises violated | P3 | P3 | P1 | P1, P3 | P2, P3 |

No run had a duplicate, reordering, corruption, late delivery or silent loss. P1 failed on 1 and 6 late cells without a
matching stall, and was otherwise `host_limited`. A leak test of 24 blocks finds only gross leaks; see [Leaks](leak.md).
On 63 hosts, 3,826 requests from the control centers got no answer within 15 s; the cause is not traced. On 400 hosts,
the refusals and the P2 failure followed [a relay that hung](../hang-at-start.md).

`benchmarks/trace_trips.py bundle/scenario result` adds up the stalls and network delay that probes
outside the overlay saw along each route of each trip. A stall of any core counts, so it overstates the
hosts' share; the last row shows by how much. It cannot see a thread that waits for a busy core.

| Trips not delivered | A | B | C | 63 hosts | 400 hosts |
|---|---|---|---|---|---|
| Flow refused | 0 | 0 | 0 | 1,397 | 5,499 |
| The hosts took all the remaining time, on every route | 142 | 22 | 0 | 3,446 | 274 |
| They took at least half of it | 1 | 5 | 0 | 733 | 20 |
| Left to the product | 4 | 2 | 0 | 799 | 12 |
| Delivered trips that the hosts' delay should have made miss | 5.6% | 2.0% | 1.1% | 6.6% | 1.4% |

## 400 relays on one host

```sh
PERIOD_US=12000 benchmarks/single-host.sh 400-relays result
```

**A 32-core AMD EPYC virtual machine does not carry this storm.** Each column is one run of `8f9b68e`, on loopback, with no
headroom for restoration. Host stalls explain under 1% of the misses; in [profiled runs](../400-relays-on-one-host.md),
the relays' cores were full in the storm.

| Slots | 12 ms | 12 ms, `insecure_coalesce` | 24 ms |
|---|---|---|---|
| Mean cells a second per relay | 922 | 922 | 563 |
| Trip flows with 40 ms; longest deadline, ms | 60; 200 | 60; 200 | 5; 360 |
| Admitted of 1,000 trip flows; of all 50,000 | 998; 6,833 | 1,000; 6,884 | 997; 5,595 |
| **Missed trips of 169,061** | **100,658** | **104,768** | **23,121** |
| In the main storm | 24,966 | 21,957 | 7,617 |
| Latency p50 / p99.99 / max, ms | 81 / 191 / 193 | 83 / 196 / 198 | 106 / 329 / 340 |
| Over 8 hops | 117 / 193 / 193 | 119 / 197 / 198 | 184 / 337 / 340 |
| In the second after the crash | 92 / 193 / 193 | 87 / 186 / 186 | 115 / 269 / 269 |
| Cells over 1 ms off schedule; max, ms | 0.007%; 2.4 | 0; 0.9 | 0; 0.5 |
| Timer probe over 1 ms late; max, ms | 0.08%; 53 | 0.03%; 53 | 0.02%; 7 |
| Leak test | none found, p = 0.02 | found, as expected | none found, p = 0.13 |
| Setup latency p50 / p99, s | 1.2 / 2.7 | 1.3 / 2.6 | 1.2 / 3.7 |
| Protection of trips restored p50 / max, s | 0.22 / 2.0 | 0.66 / 4.5 | 0.32 / 8.4 |
| Trip flows not restored | 210 | 203 | 197 |
| Cold start, s | 4.7 | 3.5 | 4.7 |
| CPU per relay, cores | 0.021 | 0.019 | 0.016 |
| Largest relay, planner, MiB | 36, 70 | 36, 69 | 36, 69 |
| Control traffic per relay, kB/s | 9 | 9 | 7 |
| Promises violated | P3 | P3 | P3 |

There was no duplicate, reordering, late delivery or silent loss.

## Against the baseline

```sh
flatwire lab generate --relays 24 --seed 5 --duration-s 10 --crash-leader --output-directory grid
flatwire lab run grid --network netns --output-directory result
```

Three alternating runs of each commit on the scenario that the baseline generated, with 40 ms deadlines,
on a 32-core AMD EPYC virtual machine that kept time. Each commit plans its own schedules.

| | `baseline` | `8f9b68e` |
|---|---|---|
| Missed trips | 0, 0, 0 | 0, 0, 0 |
| Trip latency p50, ms | 4.5, 4.5, 4.5 | 4.8, 4.7, 4.8 |
| Trip latency p99, ms | 13.6, 13.5, 13.8 | 14.5, 14.4, 14.6 |
| Trip latency max, ms | 24.8, 26.2, 27.9 | 15.3, 14.8, 15.6 |
| Setup latency p50, ms | 75, 92, 74 | 92, 68, 90 |
| Slots a second | 88,000 | 82,000 |
| CPU of all relays, cores | 4.0, 4.0, 4.1 | 4.0, 3.8, 4.1 |

**Trips are 0.3 ms slower than the baseline's at p50, and 0.9 ms at p99.** The lower maximum is
[the lab's gain](../baseline.md#was-release-020-worse), not the relays'. On a host whose hypervisor was busy,
release 0.2.0 did worse than the baseline, and `flatwire demo` missed 12 to 36 of its 2,922 trips in three of nine runs.
Those measurements were not repeated.

## Partitions and power loss

These runs are from before release 0.1.0. 36 relays ran for 90 s on 11 or 12 virtual machines, with deadlines of at least
100 ms, through partitions and the power loss of up to all three planners' hosts at once. Two of five runs passed
`audit history`. Two failed on faults of the lab that are fixed, and one on 24 messages that missed
their bound while a tunnel's round trip was up to 87 ms. P2 and P4 held in all five, and none had a
duplicate, reordering or silent loss. [The journal](../multi-host-runs.md) lists them.
