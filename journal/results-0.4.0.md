# Results of release 0.4.0

The results page as published with release 0.4.0, which "this release" means here. It has the comparisons with 0.3.0.
[Newer figures](../docs/performance.md) replace these.

Figures are of this release with default settings, unless a line names another. Lists such as "4; 7; 5" give every run.
The [journal](README.md) has the experiments and the results of earlier releases.

The **large host** is a virtual machine with 32 AMD EPYC cores that runs nothing else. Its hypervisor has other tenants, and at
times withholds the cores for milliseconds. Each run therefore gives its *timer probe*: the share of a waiting thread's wake-ups
that were over 1 ms late. Runs of release 0.3.0 alternated with this release's on the same machine.

The **small hosts** are such machines with two cores, joined by user-space tunnels that take about half a core. Their processors
differ by up to a factor of 2, and their wake-ups are over 1 ms late about 1% of the time, on single hosts over 10%.

## Trips on 27 small hosts

```sh
benchmarks/grids.py ladder grid --duration-s 120
flatwire lab bundle grid --hosts hosts.csv --capture 0 --min-period-us 1000 --output-directory bundle \
    --network-latency-us 1950 --network-min-latency-us 300 --network-floor-latency-us 500
```

Then follow [Running a scenario on several hosts](../testbed/flatwire-lab/src/separate_hosts.md). Twelve flows of 96-byte trips cross 8 hops at a steady 300 trips a second, with
no injected fault; the runs opened them online. All are admitted at 40 ms with full protection. The limit of 1.95 ms is about the largest that
admits them, and 16 to 21% of the cells exceeded it. Each client runs on the host of its first home relay. The *floor* is a program that
only sends a cell every millisecond on the same links, for 25 s before each run; its latency is that of two disjoint routes without clients.

| Run | Missed trips | p50 / p99.9, ms | Floor | Links that left service | Late slots | Timer probe |
|---|---|---|---|---|---|---|
| 1 | **117** of 35,700 | 17.7 / 33.8 | void: started late | **2**, for 0.1 s | 1.6% | 1.0% |
| 2 | 0 of 35,700 | 16.6 / 25.3 | 13.6 / 23.0 | 0 | 1.8% | 1.0% |
| 3 | 0 of 35,700 | 16.2 / 24.3 | 13.9 / 22.6 | 0 | 1.2% | 0.6% |

**The target of 1 miss in 10,000 is not met.** In run 1, 101 misses were on two flows whose receivers ran on the host at which those links
fell silent. [Earlier runs](small-hosts.md) missed 14 and 21 of 101,700. The hosts' clocks agree to within 3.1 ms. The last two columns are
means over all relays; single relays are late up to three times as often as their probe.

A relay with four links of 1,000 cells a second and 12 trip flows takes 0.47 to 0.54 of a core at 15 trips a second, and **0.52 to 0.59** at 300
(four relays, 20 s each, before spare copies). Two that only forward took 0.44 to 0.49.

### The storm on 24 hosts

`lab generate --relays 24 --seed 61 --crash-leader --duration-s 100 --calm-trips-per-second 1`, bundled as above, with four cores at the
control centers. Of 60 trip flows, 54 are admitted at 40 ms and six at 50 ms, and all 720 alarm flows. One run, with a crash of the leader and of
the busiest relay, **missed 322 of 51,621 trips** and 351 of 13,008 alarms, none silently. Three hosts woke over 1 ms late 12 to 18% of the time.
Trip latency was 6.9 ms at p50 and 45.5 ms at p99.99, and setup latency 548 ms at p99. Larger grids were not run on separate hosts.

## Leak test

**The storm is detectable on some relays with clients, and on most with a planner.** No relay that only forwards has leaked.

Ten relays run [on hosts of their own](../testbed/flatwire-leak/src/method.md#relays-on-hosts-of-their-own), with 1,400-byte cells every millisecond. Clients run on another host, and
reach a relay through the interface that its links use. The *light* storm has 300 messages and 50 setups a second, and the *heavy* one 2,000 and 500;
three quarters enter at one pair of relays. Each cell gives the relays that leaked at the 1% level, by the classifier or the late-cell test, and the largest AUC
in one second. The runs were chosen in advance, were not repeated, and precede spare copies. Clean verdicts detect a planted shift of 1 to 4 µs.

| Storm, blocks | Cores | Only forwards | With clients | With a planner |
|---|---|---|---|---|
| Light, 1,500 | 2 | 0 of 2 | **1 of 5**; 0.59 | **3 of 3**; 0.67 |
| Light, 3,600 | 2; planners 4 | 0 of 2 | **1 of 5**; 0.55 | **3 of 3**; 0.59 |
| Heavy, 1,500 | 2; planners 4 | 0 of 2 | **3 of 5**; 0.82 | **3 of 3**; 0.72 |
| Light, 1,500 | 1; planners 4 | 0 of 2 | **4 of 4**; 0.80 (a fifth host was lost) | **2 of 3**; 0.55 |
| Release 0.3.0 with a timer probe: light, 1,200 | 2; planners 4 | 0 of 2 | **4 of 5**; 0.74 | **1 of 3**; 0.57 |

No two-core relay without a planner had more late cells in storm; those four of release 0.3.0 had 3 to 4 times as many. Every one-core relay with
clients had. The [journal](fixed-window.md) has the causes and each masking step's effect.

At 200,000 cells a second (`bench leak --network netns --watch transit --cells-per-second 200000 --setups-per-second 500 --blocks 600`, on one
8-core machine with its load generator), no leak was found: p = 0.34, sensitivity 4 µs. That storm does not fill the cells, and 7% of them were late.

## Storms on one host

### The demo

`flatwire demo` gives each of 18 relays one core of the large host. In three runs it missed none of 8,609 trips, with a median of 5.1 ms and
a maximum of 19.4 to 19.8 ms, and the relays took 5.8 to 6.0 cores. P2 to P4 held. Of 156,820 captured cells, 15, 3 and 6 were over 1 ms off
schedule. One of those 15 had no matching stall of the host, so **that run violated P1**; the others were `host_limited`.
Its leak test found nothing in any run, but has only 24 blocks of one second.

### 24 relays

```sh
flatwire lab generate --relays 24 --seed 721 --output-directory grid    # also 722 and 723
sudo flatwire lab run grid --network netns --capture 4 --output-directory out
```

Traffic rises twentyfold, and the busiest relay crashes. A tenth of the trip flows cross 8 hops, and all 60 are admitted at 40 ms
with full protection. Relays, planners, link emulator and clients **share the large host**, so these runs say nothing about leaks.
Release 0.3.0 ran here in its unmasked lab mode, `insecure_coalesce`, on its own larger schedules.

| | This release | 0.3.0 |
|---|---|---|
| Timer probe, % | 0; 0.001; 0 | 0.001; 0.08; 0.24 |
| Missed trips, of about 5,165 | 0; 0; 0 | 0; 0; 0 |
| Trip latency p50, ms | 5.0; 5.2; 5.3 | 4.0; 4.8; 4.6 |
| The same over 8 hops | 16.4; 16.9; 17.4 | 13.2; 14.1; 13.9 |
| Slowest trip, ms | 20.1; 24.9; 19.8 | 15.7; 25.9; 19.7 |
| Captured cells over 1 ms off schedule | 0; 0; 1 of 70,000 to 81,000 | 1; 96; 476 of 139,000 to 322,000 |
| P1 (P2 to P4 held in all) | held; held; `host_limited` | `host_limited` in all |
| CPU of all relays, cores | 7.9; 7.3; 8.0 | 4.4; 3.6; 4.6 |

This release is **about 3 ms slower over 8 hops**, and takes nearly twice the CPU of that lab mode. Seeds 711 to 713 also missed no trip. On a machine whose
probe was late 7% of the time, by up to 22 ms, and before the pacer's last change, seed 702 **missed 103 of 5,165 trips**. Each sender was told.

### 12 relays at 200,000 cells a second each

```sh
sudo SEED=811 benchmarks/single-host.sh full-rate DIRECTORY
```

The storm has about 20,000 messages and 2,000 setups a second, 8,640 alarms within one millisecond, and crashes of the planner
leader and the busiest relay. **No route has 8 hops**, and everything shares the large host. The targets are no missed trip, a
p99.99 under 20 ms, and at most twice as many late slots as the probe on the relay's core.

| Seed | Timer probe, % | Missed trips, of about 30,965 | Trip p50 / p99.99, ms | Accepted alarms that failed or were unconfirmed | Late slots of the worst relay / its probe, per million | P1 |
|---|---|---|---|---|---|---|
| 811 | 0.215 | 0 | 4.0 / 14.7 | 45 | 4,404 / 177 | violated |
| 812 | 0.001 | 0 | 3.7 / 10.0 | 47 | 1,559 / 0 | violated |
| 813 | 0.014 | 0 | 3.9 / 10.0 | 10 | 2,573 / 0 | violated |
| 814 | 0.003 | 0 | 4.0 / 10.2 | 29 | 605 / 0 | held |
| 815 | 0.167 | 0 | 3.9 / 11.0 | 22 | 544 / 0 | violated |
| 816 | 0.003 | 0 | 3.8 / 10.0 | 28 | 431 / 87 | violated |

P2 to P4 held in all six, so none of those alarms was [owed](../testbed/flatwire-audit/src/rules.md#missed-messages). Another 590 to 1,320 of about 22,600 were rejected,
and 650 to 1,300 of the 20,960 flows were not admitted. **The target for late slots is not met.** All relays together took 9.6 to
10.0 cores, and the largest 80 MiB, against a target of 64. Six [earlier runs](fixed-window.md#other-findings), before the pacer's last change and
mostly on a stalling machine, missed 2 trips in all.

## Simulation

```sh
flatwire lab generate --relays 400 --duration-s 10 --seed 911 --crash-leader --output-directory grid
flatwire lab generate --relays 1000 --duration-s 8 --seed 912 --crash-leader --output-directory grid \
    --flow-scale 2.23 --setups-per-second 2000
flatwire lab simulate grid --host-timing limit --output-directory out
```

The storm has twentyfold traffic, 2,000 setups a second, the alarm burst, and crashes of the planner leader and the busiest relay.
Every clock is 100 ppm off, and sends are up to 1 ms late. **Computation and disk syncs take no time, and no host stalls**
([model](../testbed/flatwire-sim/src/model.md#model)). Each column is one run, in which every check passed.

| | 400 relays | 1,000 relays |
|---|---|---|
| Trip flows, all admitted with full protection | 1,000 | 5,575 |
| Missed trips | 0 of 43,012 | 0 of 191,789 |
| Trip latency p50 / p99.99, ms | 6.3 / 20.0 | 6.1 / 19.5 |
| The same over 8 hops | 16.1 / 20.7 | 16.2 / 20.2 |
| Alarm flows, all admitted | 12,000 | 66,900 |
| Missed alarms (none was owed) | 14 of 31,391 | 24 of 152,557 |
| Setups admitted | 6,941 of 8,000 | 5,610 of 6,400 |
| Setup latency p50 / p99, ms | 95 / 579 | 108 / 359 |
| Protection of trips restored, p50 / maximum, ms | 189 / 676 | 178 / 393 |
| Trip flows that never regain it, as the relay stays down | 58 | 276 |
| Cells a second of a relay, mean / maximum | 5,000 / 61,000 | 10,600 / **297,000** |

**An eighth of the setups are refused**, most for link capacity, which a plan [sizes without failures](standing-plan.md#results).
The busiest of the 1,000 relays exceeds the design rate of 200,000 cells a second; `--max-relay-cell-rate` was not set.

### Spare copies

```sh
cargo test --workspace --test simulated_faults copies:: -- --ignored --show-output
```

| Simulated workload | Two routes only | With [copies](../crates/core/flatwire-edge/src/message_format.md#spare-copies) |
|---|---|---|
| 27 relays, 8 hops, 1% loss, and the stalls of small hosts at **7 times** their measured length: missed trips of about 22,800 | 230; 232; 227 | 2; 7; 7 |
| 40 relays, a simultaneous failure on both routes of a flow: trials that cost a trip | 8 of 8 | 0 of 104 |
| The same with every flow at its peak rate | | 4 of 24 |
| The same on 100 relays, at the storm's rate | | 2 of 48 |

The goal of 99% of double failures is met only in the second row. Relays receive 78 to 124 copies of each trip in all; their CPU time on
a real host was not measured. The [journal](spare-copies.md) has the parameters.

## Cover and planning time

```sh
flatwire plan grid --output-directory plan
```

Release 0.3.0 generated these grids with `lab generate --relays 400 --seed N`, and none was used for tuning. Each has 18,000 standing flows and
2,000 setups a second, and every flow is admitted. Relays were given a `speed_percent` of 1,000, so **only links limit admission**. This release
leaves room to **restore only trips**, where 0.3.0 left it for every class.

| Seed | Cover between / within sites, Gbit/s | 0.3.0 | Share (target: 45% / 25%; goal: 25% / 15%) |
|---|---|---|---|
| 1 | 9.5 / 10.6 | 31.3 / 56.7 | 30% / 19% |
| 11 | 8.2 / 9.3 | 19.6 / 41.6 | 42% / 22% |
| 12 | 8.7 / 9.4 | 20.3 / 43.2 | 43% / 22% |

Seed 13, which was used for tuning, gave 46% / 25% on an earlier build. For `lab generate --relays 400 --seed 31 --setups-per-second 0`, `plan` takes
3.8 to 3.9 s on the large host and 5.7 s on two of its cores; a forecast with setups takes longer. With `--max-relay-cell-rate 25000` it still admits all
18,000 flows, on 21% more cover between sites.

On scarce lines (`flatwire bench capacity --relays 100 --grids 1`, one grid of each shape), a plan admits 76%, 93% and 88% of the LP bound with
uneven lines, sized lines and rings. That is about as many flows as online admission in a random order.

## Delay bound

```sh
cargo test -p flatwire-admission ladder -- --nocapture
```

These are computed least deadlines for a fully protected trip over 8 hops of 0.5 ms, with schedules written for that one flow.

| Lines | Flow | Least deadline, ms |
|---|---|---|
| 2.048 Mbit/s | 96 bytes | 36.5 (0.3.0: 67) |
| 34 Mbit/s | The gateway's GOOSE profile: 8 frames of 512 bytes | 36.2 |

## Restart without a planner

In a generated scenario, all planners crash and then all relays, and only the relays restart. The time runs from the restart to the
last message on a [circuit](../docs/circuits.md) that was not confirmed. Each row is one run. The target is 3 s, and the goal 1 s.

| Grid | Trips, s | Slowest class, s | Leaves out |
|---|---|---|---|
| 400 simulated relays, 18,000 circuits | 0.18 | 0.99 | Starting the process and reading the network file |
| 8 relay processes on an overloaded host, 360 circuits | 0.63 | 2.15 | Booting the host |

## One relay core

```sh
sudo flatwire bench relay --json    # needs iproute2 and ethtool
```

One pacer on one core of the large host exchanges 512-byte cells with 8 neighbors over veth links, **not a physical interface**.
Full cells carry 160-byte transit records in the whole guaranteed share. Rates are for each direction. The highest rate is the
one at which, **in one of two 1 s attempts, at most 1%** of the cells are late or missing, both empty and full.

| | This release | 0.3.0 | Target |
|---|---|---|---|
| Highest rate, thousand cells a second | 267; 356; 304 | 378; 326; 393 | 200 |
| Empty cells over 1 ms late at 200,000 a second, per million | 0; 0; **81** | 0; 1,746; 0 | 10 |
| The same, full cells | **647**; **216**; 0 | 0; 0; 0 | 10 |
| CPU at that rate, % of the core | 75 to 77 | 100 | |

Lateness is counted over 5 s of each load, in which the probe was never late. **No run of this release met the target for late cells with both loads.**

## Bursts at a relay's admission limit

```sh
flatwire bench api --at-limit
```

Relays on the large host are filled until [admission refuses](../docs/api.md#limits), and then every flow sends its whole burst at the same
instant. Clients use Unix sockets, and each flow has one route; **TLS and small hosts were not measured**. Nothing was missed in
two runs of 20 bursts of each of the eight cases.

| Case | Bound, ms | Messages in a burst | Slowest delivery, ms |
|---|---|---|---|
| A connection for each flow | 40 | 271; 216 | 8.5; 7.2 |
| Trips with large bursts | 40 | 1,344; 1,096 | 7.8; 7.7 |
| Alarms from 30 connections | 40 | 4,790; 4,156 | 14.6; 13.9 |
| One alarm from each endpoint | 100 | 628; 555 | 15.0; 13.0 |

In such a burst, a message takes 1.8 to 2.5 µs of CPU at each edge. A request that arrives alone takes about 50 µs.

## Admission

```sh
flatwire bench admission --json
```

The benchmark runs **10 relays** and 3 durable planners on the large host, with 2 ms on every link and routes of two or three
hops. It opens 100,000 protected flows. Then 2,000 flows a second open and close for 10 s, half of them racing for one scarce link.
It fails unless the ledger finally lists exactly the open flows. A large grid has longer routes and less room for control traffic;
the [simulation](#simulation) gives its setup latency.

| | This release | 0.3.0, on a stalling machine | Target |
|---|---|---|---|
| Thousand grants a second | 26.4; 25.0; 30.2 | 18.2; 22.1; 22.3 | 20 |
| Request to usable flow at 2,000 a second, p99, ms | 59; 55; 55 | 88; 257; 152 | 100 |
| The same through a leader crash | 93; **109**; 95 | 140; 314; 298 | 100 |
| Restart of all planners to the next grant, s | 1.2; 1.4; 1.0 | 1.2; 1.3; 1.3 | 2 |
| Peak memory of a planner, MiB | 246; 228; 229 | 208; 215; 218 | 512 |

The columns come from different machines, and show no gain. In alternation with 0.3.0 on the stalling one, this release made 17,500 and 28,800 grants a second, with a p99
of 102 and 92 ms through the crash. A third run there stopped at a refusal, because the links in service offered no protected route.

## Gateway and console

Both were measured on release 0.3.0.

- A gateway with its [real-time priority](../crates/daemons/flatwire-gateway/src/rules.md#scheduling) adds 0.10 to 0.27 ms at p99 to a 160-byte GOOSE, UDP or TCP
  message, on the large host with no link crossed ([command and method](results-0.3.0/gateway.md)).
- Against a mock overlay of 1,000 relays and 100,000 flows, the console's first polling cycle takes 60 to 70 s, and a scrape has about
  75,000 series in 5.6 MB ([commands](results-0.3.0/console.md)). It has not run against 1,000 real relays.
