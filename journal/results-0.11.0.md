# Results of release 0.11.0

The results page as published with release 0.11.0. [Newer figures](../docs/performance.md) replace some of these, and the others were not measured again.

A section that names no release measured 0.5.0. Lists such as "4; 7; 5" give every run. The [journal](README.md) has the experiments and [earlier results](README.md#earlier-results).

The **large host** is a virtual machine with 32 AMD EPYC cores. The **small hosts** are such machines with two cores, joined by user-space tunnels that take 0.4 of a core. Processors differ by up to a factor of 2.
All share their hypervisors with other tenants, which at times take over half of a host's time. A run's *timer probe* is the share of a waiting thread's wake-ups that were over 1 ms late.

## Trips on 27 small hosts

```sh
benchmarks/grids.py ladder grid --duration-s 45
flatwire lab bundle grid --hosts hosts.csv --capture 0 --min-period-us 1000 --output-directory bundle \
    --network-latency-us 1950 --network-min-latency-us 300 --network-floor-latency-us 500
```

[Run it](../testbed/flatwire-lab/src/separate_hosts.md) on 27 two-core hosts and one for the clients. Twelve circuits carry 300 trips a second over 8 hops, without a fault. On quiet hosts, one run of 0.10.0 missed none of 13,200, with p50 / p99 of 16.9 / 21.1 ms
through proxies, and 14.7 / 18.1 ms without. The [floor](../testbed/flatwire-host-trace/src/recordings.md) had a median of 13.8 ms. That is too few trips to show the target of 1 in 100,000.

## Ages on recorded hosts

A receiver discards a message once an upper bound of its age reaches the deadline. In [simulations](../testbed/flatwire-host-trace/src/recordings.md#replaying) of the ladder's 8-hop trips on seven recordings,
that bound was too high by 2.7 to 3.8 ms at the median and 3.2 to 4.2 at p99, **against a target of 2**. After seconds of silence, add 1 ms, or half of that behind proxies.
The medians are within 0.3 ms of the [limit](message-ages.md#the-physical-limit) for one declared least latency of 0.3 ms. To get lower, declare each link's `min_latency_ms` and each relay's `min_client_latency_ms`.

## The storm on separate hosts

One run of [these commands](../testbed/flatwire-lab/src/separate_hosts.md#the-storm-on-small-hosts), for 330 s with default relay settings. Traffic rises twentyfold with 2,000 setups a second, 12,000 alarms fire, and the leader and then a relay with 7,145 flows crash.
Of the 400 relays, 360 have two cores and 40 have four. Each site's clients have a host with four or eight cores, and each planner one with eight. A probe chose these 466 hosts from 500.
Links are declared with 1.7 ms and limited to 1 Gbit/s; 11 leased lines carry over 100 Mbit/s. No fiber is added to the hosts' own delay.

| | Measured | Target |
|---|---|---|
| Missed trips | **13,182 of 1,704,643** | 1 in 10,000 |
| Those over 8 hops | **5,242 of 176,347**, or 3.0% | The [floor](../testbed/flatwire-host-trace/src/recordings.md)'s: 0.16% before the run, 0.02% after |
| Trip latency p50 / p99, ms; over 8 hops | 12.9 / 28.9; 23.6 / 32.3 | The floor's p50: 13.7 and 15.1 |
| Missed alarms with a surviving home; all flows were admitted | **4,171 of 828,937** | 1 in 1,000 |
| Setups p50 / p99, ms; p99 through the leader's crash | 153 / **1,554**; **344** | p99 200 |
| Setups refused for overload | **4,108** of 324,000, all in the 7 s around the relay's crash | 0 |
| Trips protected again after that crash, which also cut off the leader, s | **2.8** at most; up to **8.6** after a link left service for high latency | 1 |
| Flows `down` at the end | 0 | 0 |
| Cold start, s | **5.2** | 5 |
| Of 24 observed directions, those with another size or rate | 0 | 0 |
| Leak test at their far ends, 300 blocks | p = 0.27; it would detect a shift of 16 µs | p > 0.01 |

**The storm is not met.** An endpoint's host is on both routes, and 86% of the missed trips fell in seconds in which one lost over 30% of its time to other tenants. With both under 5%, 196 of 659,816 were missed.
The audit reported P3 as violated, and P2 and P4 for one flow each. Double-booking is checked only in [simulation](#simulation). The [journal](where-the-time-goes.md) has the phases, the causes and all other runs.

The build preceded 0.11.0 in three ways. Its planners' proxies had frames of 2,800 bytes in place of 8,900, it delayed repairs after a link's outage by 500 ms, and it could replace a leader without a majority's probe.
The hosts' clocks drifted, so the alarm burst was offered over 26 ms in place of 1, with 80% of it in 8 ms.

## Leak test

**Behind [proxies](../docs/proxy.md), two-core relays passed narrowly. Every other layout shows a storm plainly.**

Grids of ten relays run [on virtual machines of their own](../testbed/flatwire-leak/src/method.md#relays-on-hosts-of-their-own), with 1,400-byte cells every millisecond. The storm has 2,000 messages and 500 setups a second, and no burst of alarms.
Each row is one [pooled test](../testbed/flatwire-leak/src/method.md#pooled-test) at 1% over both ends of all links, [chosen in advance](short-window.md#the-final-run). z is that of the summed detectors.

| Layout | Relays × cores | Blocks | z | p |
|---|---|---|---|---|
| Behind proxies | 20 × 2 | 1,500 | 1.3 | 0.030 |
| Behind proxies | 10 × 1 | 900 | 23.4 | **0.001** |
| Clients on the relays' hosts | 10 × 2 | 600 | 24.8 | **0.001** |
| No proxies | 10 × 2 | 300 | 15.9 | **0.001** |

The first test would have detected a shift of 1 µs. One of its two grids granted only 45% of the setups, and the other alone had p = 0.016, so **a longer capture may well find a leak**.

**On one shared host, the spacing within a slot shows the storm.** Six runs of `bench leak --network netns --snapshot-bytes 64 --watch ingress,control-center,transit,idle --blocks 190`
on 32 cores, with releases 0.5.0 and 0.7.0, all leaked, with an AUC of 0.59 to 0.68. A relay without any flow leaked too, with 0.54 to 0.70, so the host's load suffices.

**At 200,000 cells a second, a storm that fills the cells is detectable on every relay**, also one that only forwards. One run of
`bench leak --network netns --cells-per-second 200000 --setups-per-second 500 --blocks 780 --seed 931 --snapshot-bytes 64` on the large host, with an earlier release, when each watched relay could take a whole core, with its load generator and a
timer probe of 0.39%, gave an AUC in one second of 0.79 (ingress), 0.86 (transit) and 0.88 (control center), all at p = 0.001. The strongest features are the longest delays.
Of the cells, 1.3% were late, 3.7 times as many in storm. Testing the captures as if behind a gigabit line changed little.

## Storms on one host

Relays, planners, link emulator and clients share the large host, so these runs say nothing about leaks.

| Run | Release | Missed trips | Latency, ms | P1 |
|---|---|---|---|---|
| `flatwire demo` as root, 18 relays, ten runs | 0.9.0 | 0 of 8,609 | p50 5.3, maximum 20.0 | At most 11 of 137,000 cells over 1 ms late, each in a [stall of the host](../testbed/flatwire-lab/src/single_host.md#stalls-of-the-host) |
| The same without root on two cores | 0.9.0 | 0 of 582 | | `host_limited` |
| `lab generate --relays 24 --seed 721` to 723, and `lab run --network netns` | 0.5.0 | 0 of 15,500 | p50 5.2, over 8 hops 17; maximum 24.5 | **Violated** in one of three |
| `sudo SEED=921 benchmarks/single-host.sh full-rate DIRECTORY` to 926: 12 relays at 200,000 cells a second each, a leader and a relay crash, no route of 8 hops | 0.5.0 | 0 of 186,000 | p50 3.9, p99.99 10 to 12 | **Violated** in four of six. The worst relay had 0.1 to 1% late slots, **against a target of twice its probe's** |

The hosts were quiet. With a probe that was late 7% of the time, one run of 24 relays **missed 103 of 5,165 trips**; the demo then misses some too, and its leak test sometimes sees the storm.
In the runs at full rate, 25 to 84 accepted alarms failed, none of them [owed](../testbed/flatwire-audit/src/rules.md#missed-messages), and 760 to 1,310 of 20,960 flows were not admitted. The largest relay took 81 MiB, against a target of 64.

## Simulation

```sh
flatwire lab generate --relays 1000 --duration-s 8 --seed 11912 --crash-leader --flow-scale 2.2 --setups-per-second 2000 --output-directory grid
(echo address; seq -f h%g 1000) > hosts.csv
flatwire lab bundle grid --hosts hosts.csv --output-directory bundle --min-period-us 1000 --no-added-latency --network-latency-us 1300 \
    --network-min-latency-us 300 --network-floor-latency-us 500 --network-mtu 9000 --min-capacity-bps 1000000000
flatwire lab simulate bundle/scenario --min-period-us 1000 --relay-input proxy --planner-cores 8 \
    --host-traces testbed/flatwire-host-trace/recordings/contended-a --output-directory out
```

This storm has 1,000 relays, 30,000 endpoints and 105,400 flows. Relays and clients replay [contended hosts](../testbed/flatwire-host-trace/src/recordings.md), whose floor loses 0.63% of the trips over 8 hops, and planners take their measured CPU time.
One run of a build shortly before 0.11.0 took 248 s on the large host, against a target of 600. No link was double-booked, and no flow ended `down`.

| | Measured | Target |
|---|---|---|
| Missed trips; those over 8 hops | **461 of 189,211**; **153 of 18,636**. Two of 5,500 flows were refused, which cost 40 | 1 in 10,000 |
| Trip latency p50 / p99, ms; over 8 hops | 14.0 / 29.7; 22.2 / 33.7 | |
| Missed alarms with a surviving home | **964 of 149,916** | 1 in 1,000 |
| Setups p50 / p99, ms; refused for overload | 96 / **424**; 0 | p99 200; 0 |
| Trips protected again, p50 / maximum, ms | 280 / 482 | 1,000 |

With 1.5 and 1.7 ms a hop, the plan refuses 47 and 192 trip flows. Without stalls or CPU time (`lab simulate grid --host-timing limit`), release 0.7.0 missed no trip on 400 or 1,000 relays, with a p99.99 of 21 ms.

### Spare copies

```sh
cargo test --workspace --test simulated_faults copies:: -- --ignored --show-output
```

| Simulated workload | Two routes only | With [copies](../crates/core/flatwire-edge/src/message_format.md#spare-copies) | Copies received for each trip, by all relays |
|---|---|---|---|
| 27 relays, 8 hops, 1% loss, and the stalls of small hosts at **7 times** their measured length: missed trips of 22,799 | 213 | 0 | 87 |
| 40 relays, every flow at its peak rate, a simultaneous failure on both routes of a flow: trials that cost a trip | 8 of 8 | 0 of 16 | 35 |
| The same on 100 relays, for the hardest pairs: two relays of adjacent sites (`FLATWIRE_ADJACENT_SITES=1`) | not run | **1 of 256** | 41 |
| The same on 400 relays, for any pair | not run | **1 of 224** | about 50 |

A trip takes 0.3 µs of a transit relay's pacer on the large host, or 1.1 µs if that floods it on four links
(`cargo run --release -p flatwire-proto --example copy_cost`). The [journal](deadline-flood.md) has the parameters.

## Cover and planning time

```sh
benchmarks/plans.py grids      # add --binary for another release on the same files
```

None of these grids was used for tuning. Each has 400 relays and 34,000 flows: 1,000 trips, 12,000 alarms and 2,000 setups a second. Times are of three runs on 8 cores, in turn with release 0.10.0, on a host that stalled in most of them.

| Grid | Time, s (target: 15) | Release 0.10.0, s | Cover between / within sites, Gbit/s | Flows admitted |
|---|---|---|---|---|
| Mesh, seed 8101 | 10.6; 21.1; 15.6 | 10.6; 8.1; 15.5 | 8.7 / 15.0 | all |
| Seeds 8102; 8103 | | | 7.7 / 15.0; 8.2 / 14.6 | all |
| Seed 8101 with jumbo cells and `--size-hosts` | 11.5; 24.2; 18.1 | 10.4; 8.4; 15.2 | 10.5 / 10.4 | all |
| Three sites on 2 Mbit/s lines | 14.1; 28.5; 21.9 | 16.5; 13.8; 24.2 | 8.0 / 15.1 | 33,790, with all trips |
| Rings | **23.7; 44.5; 35.3** | 24.7; 23.0; 31.7 | 4.7 / 30.0 | 23,713, with 994 trips |
| Radial spurs | | | 3.3 / 11.4 | 28,524, with 949 trips |

The meshes' cover between sites is **72 to 74%** of that of release 0.9.0, against a target of 65%. With `--advise`, the slow sites took 105 s on 4 cores, in one run; the target is 60 s on 8.
Release 0.10.0 planned 1,000 relays with 100,000 flows in 31 to 40 s and 0.9 GiB.

## Delay bound

```sh
cargo test -p flatwire-admission ladder -- --nocapture
```

These are computed least deadlines for a fully protected trip over 8 hops of 0.5 ms, with schedules written for that one flow.

| Lines | Flow | Least deadline, ms |
|---|---|---|
| 2.048 Mbit/s | 96 bytes | 36.5 |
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
Full cells carry 160-byte transit records in the whole guaranteed share. Rates are for each direction. A rate is *sustained* if **at most 1%** of the cells are late or missing for 1 s.

| Four runs with `--duration-s 4` | Measured | Target |
|---|---|---|
| Highest sustained rate, thousand cells a second | 281; 289; 289; 289 | 200 |
| Cells over 1 ms late at 200,000 a second, per million | 0; **236; 1,079; 67** | 10 |
| Work with full cells at that rate, % of its [whole core](../crates/daemons/flatwire-pacer/src/design.md#a-whole-core) | 53 to 55 | |

**Three runs missed the target for late cells,** by at most 0.7 ms.

## A quiet pacer on small hosts

```sh
cargo build --release -p flatwire-pacer --example late_slots
sudo target/release/examples/late_slots INDEX LINK_COUNT START_UNIX_S 3.7 HOST...    # on each host
```

Ten contended two-core hosts had links of 1,400 bytes a millisecond. Each figure is the mean of 12 runs, alternately with release 0.10.0, whose figures are in parentheses.

| | 4 links | 10 links | Target |
|---|---|---|---|
| Cores of the pacer and its standby | 0.35 (0.50) | **0.52** (0.65) | 0.4 |
| Slots over 1 ms late, % | **2.1** (1.9) | **11.8** (14.2) | A third of release 0.9.0's |

## The event loop behind a proxy

```sh
benchmarks/grids.py leak grid --blocks 16 --seed 901 && sudo benchmarks/tick_cost.py grid
```

On a 32-core host, the loop of the busiest ingress took 0.265 cores in calm and in storm, within 0.2% in three runs. Lighter relays took 0.20 to 0.24, those with a planner 0.30 to 0.34, and one without an attachment 0.02.

## Bursts at a relay's admission limit

`flatwire bench api --at-limit` fills relays on the large host until [admission refuses](../docs/api.md#limits), and sends every flow's burst at once, on one route and over Unix sockets.
Two runs of 20 bursts of eight cases missed nothing. Up to 4,790 alarms with a bound of 40 ms took at most 14.6 ms, and 1,344 trips 7.8 ms. A message then takes 1.8 to 2.5 µs of CPU at each edge.
Through [proxies](../crates/daemons/flatwire-relay/src/tick.md#bursts), 1,100 alarms took 17 to 22 ms.

## Admission

The figures for 10 relays are from release 0.5.0, and those for 400 from 0.10.0.

```sh
flatwire bench admission
```

It runs **10 relays** and 3 durable planners on the large host, with 2 ms on every link and 100,000 open flows.

| | Measured | Target |
|---|---|---|
| Thousand grants a second | 29.7; 36.3; 30.0 | 20 |
| Request to usable flow at 2,000 a second, p99, ms | 46; 47; 48 | 100 |
| The same through a leader crash | 55; 63; 52 | 100 |
| Restart of all planners to the next grant, s | 1.1; 1.4; 1.2 | 2 |
| Peak memory of a planner, MiB | 226; 218; 215 | 512 |

### Setups on 400 relays

```sh
flatwire bench admission --relays 400 --seed 62 --storm-seconds 4 --rates 2000,10000    # also 63 and 64
```

Three durable planners have 8 cores each. Each relay is only its control layer, and links have their latency but no limit of rate.

| Setups a second | Refused as overloaded | p99, ms | Leader's CPU time for a setup and its close, ms (target: 0.25) |
|---|---|---|---|
| 2,000 | 0; 0; 0 | 76; 79; 63 | **0.55; 0.44; 0.50** |
| 10,000 (target) | **1.6%**; 0; 0 | 751; 407; 162 | **0.27**; 0.23; 0.21 |

```sh
flatwire lab generate --relays 400 --duration-s 5 --seed 62 --crash-leader --output-directory grid    # then delete the relay's rows from faults.csv
flatwire lab simulate grid --host-timing limit --planner-cores 2.5 --output-directory out
```

With release 0.10.0, in a [simulated](#simulation) storm of 2,000 setups a second through a leader crash, p99 is **187 ms** in one run, against a target of 150.
The [journal](control-under-stalls.md) has the stages of a setup on small hosts.

### Changing circuits

In the planner's test `circuit_changes`, moving 1 or 100 circuits sends 20 or 48 kB, whatever the table's size. **CPU time grows with the table**: 53 ms for 1,000 circuits, and 341 ms for 18,000.

## Services

`benchmarks/services.py` plans 12,000 IEC 104 RTUs on the reference grid, beside its 1,000 trips and without its other flows. Every circuit is admitted.
The gateway tests' `measure_reload.py` publishes them between two gateways under 40 ms trips. Both ran on four cores of a busy host.

| Step | Time |
|---|---|
| `import scl` of 12,000 IEDs in 37 MB | 2.5 s, in one run |
| The first `configure`; after one more RTU | 10 s; 3.1 s, in one run |
| From `publish` until 12,000 new RTUs listen; one more | 2.8 to 3.3 s; 1.4 to 1.7 s, in three runs |
| The slowest of 7,084 trips meanwhile, or while all are removed | 25 ms |

## Gateway and console

- Measured on release 0.3.0, a gateway with its [real-time priority](../crates/daemons/flatwire-gateway/src/rules.md#scheduling) adds 0.10 to 0.27 ms at p99 to a 160-byte GOOSE, UDP or TCP
  message, on the large host with no link crossed ([command and method](results-0.3.0/gateway.md)).
- Against a mock overlay of 1,000 relays and 100,000 flows, the console's first polling cycle takes 60 to 70 s of virtual time
  (`cargo test -p flatwire-console large_grid -- --nocapture`). A scrape of `cargo run -p flatwire-console --example synthetic_grid` then has about
  93,000 series in 6.9 MB. It has not run against 1,000 real relays.
