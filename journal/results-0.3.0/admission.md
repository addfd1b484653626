# Admission performance

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

```sh
flatwire bench admission --etcd /usr/bin/etcd --json
```

Hardware: one virtual machine with 32 AMD EPYC cores and nothing else running; all planners share its
disk. Figures are the median of three runs that alternated with release 0.2.0, with the range in brackets.

The benchmark starts 10 relays and 3 durable planners as processes, with 2 ms on every link and all
control traffic inside cells. Clients use the gRPC API. It fails unless the ledger finally lists exactly
the flows that were granted and not closed.

| Figure | Result | 0.2.0 | Target |
|---|---|---|---|
| Grants a second, from 0 to 100,000 protected flows | 32,500 [25,900–33,700] | 29,300 [14,400–34,800] | 20,000 |
| Peak planner memory at 100,000 flows, MiB | 197 [195–202] | 217 [211–220] | under 512 |
| Restart of all planners to the next grant, 100,000 flows, s | 0.99 [0.94–1.19] | 1.05 [0.91–1.38] | under 2 |
| Refusal as overloaded, p99, of 30,000 opens submitted at once, ms | 153 [133–161] | 179 [124–230] | |

## Setup storm

With 100,000 flows live, 2,000 flows a second are opened and closed 500 ms later, for 10 s. Half of them race
for one link that has room for only some. Another 20 a second are trips over that link, and each sends a
message as soon as it is granted. Latency counts from the time at which an open was due.

| | Steady | Through a leader crash |
|---|---|---|
| Granted, of 20,000 | 13,504 [13,498–13,505] | 13,505 [13,497–13,509] |
| Request to usable flow, p50 | 45 ms [44–48] | 45 ms [42–47] |
| Request to usable flow, p99 (target: 100 ms) | **87 ms** [53–105] | **95 ms** [89–118] |
| The same for 0.2.0 | 494 ms [251–511] | 317 ms [260–570] |
| Request to usable flow, maximum | 136 ms [63–370] | 186 ms [182–210] |
| Longest gap between grants | 25 ms [10–55] | 123 ms [122–152] |
| The same for 0.2.0 | 485 ms [224–505] | 342 ms [246–546] |
| Refusal, p99 | 42 ms [32–66] | 105 ms [101–129] |
| Trips granted and confirmed | 200 of 200 | 200 of 200 |
| One run with `--storm-seconds 40`: p50, p99, maximum | 45, 73, 268 ms | 46, 97, 252 ms |

The p99 target is **met in two of the three runs**, and in the longer one, whose peak memory was 271 MiB. The
planners take a snapshot about every 10 s of a storm. A crash delays the opens of about a tenth of a second past
100 ms, so a storm shorter than 10 s misses the target. Link latency, slots and two syncs account for 22 to 32 ms
of the median.

The benchmark keeps its clients off the relays' cores, which that of 0.2.0 does not. With the same affinity, 0.2.0 had a p99
of 88 and 530 ms steady, and 118 and 226 ms through the crash; a third run failed while opening the live flows.

The payload that the contended link's flows could send at once peaked at 0.57 of what it carries within
their deadline. That check is only a necessary condition; the simulator checks bookings exactly.

## Comparison with etcd

Three members of etcd 3.4.23 on loopback do one compare-and-swap per setup, on the keys of the links
that the planners granted. etcd has no link latency, searches no routes and installs nothing.

| | Setups a second |
|---|---|
| etcd on the same link keys, best of 1, 4, 16 and 64 clients | 601 [483–608] |
| etcd with a separate key per setup, which prevents no double booking | 12,800 [12,100–13,200] |

## What the benchmark leaves out

Its routes have two or three hops. In a large grid a route search costs more, and a grant takes about
four round trips: relay to leader, two commits, and leader to egress.

Its links have ample room for control traffic. Where that traffic saturates a link, the leader [refuses](../../crates/daemons/flatwire-planner/src/protocol.md#overload)
most of the excess, but the relays behind that link still wait for seconds, and some opens end as `pending`;
see [Scale](scale.md).
