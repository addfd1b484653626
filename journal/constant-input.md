# Constant input

**Problem.** A storm showed in the send times of relays on small hosts ([K19](bugs/K19-send-times-show-a-storm.md)). [Earlier work](pacer-core.md) concluded that a two-core virtual machine cannot hide one.
Then a probe without encryption or masking, on 20 such hosts, suggested that the cause is the input and not the work. Its pooled z at the sender and at the far end was 5.1 and 8.5 with a wake-up for each
client packet, 3.5 and 2.0 with the same packets read in a tick, and 0.9 and 1.0 with one packet each millisecond. No test of the product had looked at the far end.

**Result.** With clients and planners behind a proxy, the pooled z fell from 23 to 26 to between 0.9 and 3.8 in runs of 300 blocks. In 1,500 blocks on 20 hosts, **a leak remains** (z 4.0, p = 0.007), at the receiving end.
The attachment costs a trip about 2 ms at the median on these hosts, and a relay 0.4 cores. One client host with eight attachments stalled, and up to 13% of the trips were missed; with two on each host, none was.

That was release 0.9.0. [A later entry](tick-budget.md) traces the remaining leak, and has the tick of 1 ms.

## The observer

Each host reduces its captures to scores under the 1,000 labellings that all hosts share. Sums and maxima of those can be formed anywhere, and keep the correlation between hosts. One host's file has 310 kB.
The four statistics are joined by their least p-value, since their z-scores have different tails.

- **False alarms.** 1,000 synthetic runs with two hosts that share noise gave p ≤ 0.01, 0.05 and 0.5 in 8, 51 and 516 (`false_alarm_rate_is_one_percent`).
- **Power.** On 16 synthetic hosts it finds the shift that it reports as detectable, which the test of single captures misses. My first version of that test planted half of the reported shift, and found nothing (p = 0.038).
- **The far end matters most.** For release 0.8.0, the captures at the senders had z above 4 on 2 of 20 hosts. Those at the receivers had it on all 20, including relays that only forward.

## Options

| Layout | 8 hops of 1.95 ms at 40 ms | Assessment |
|---|---|---|
| Stub relay on the client's host, 1 ms periods | Refused: 44.1 ms over a LAN of 0.2 ms, and 47.9 ms over one of 1.95 ms | Lost. It was only planned, not run |
| The same, 0.5 ms periods on every link | Admitted over the LAN of 0.2 ms; 42.8 ms over the other | Doubles the slots of every relay on the route. Each client host also runs a pacer, of 0.3 to 0.4 cores |
| Paced attachment (**chosen**) | Admitted, with the bound unchanged | Its waits fit in the two allowances on a fast LAN ([terms](../crates/daemons/flatwire-relay/src/tick.md#delay)) |

| Question | Choice | Alternative, not built |
|---|---|---|
| Transport | Fixed-size TLS records on the existing API port. TCP and the pinned certificates give reliability and authentication, and acknowledgements ride on the frames | Sealed UDP cells with retransmission: a second handshake and key list. It could drop the padding that queues during a stall, which TCP must deliver |
| Content | Batches, so the proxy terminates HTTP/2. The relay does less work for each message, and a trip overtakes its own client's burst ([C3](bugs/C3-burst-on-slow-connection.md)) | Tunnelled HTTP/2 bytes, in which nothing overtakes |
| Client's end | One proxy for each host and home. No library changed, apart from a flag on urgent batches | Pacing in each library: every process would cost the relay an attachment |
| Tick | 500 µs, with the proxy's phase locked to it | 1 ms, or free-running ends: the sender's waits alone could take its 1 ms |
| Wake-up | A timer, so the pacer makes no system call for the event loop | A notification after each window, which ties the tick to the schedules |

**A lead for a tick of 1 ms,** which would halve the packets: if a tick follows a slot by `D`, the ingress may date nominal starts back by `D`, since no slot lies in between. The wait for the tick is then a part of the first budget.

## The question for the cluster

One host cannot answer it: relays that share a machine leak each other's load. Does a two-core virtual machine hide the heavy storm once its packets, wake-ups and system calls are constant?

The runs are chosen in advance. Each uses grids of `benchmarks/grids.py leak` (10 relay hosts and a load host), side by side, and one pooled test for each layout.

1. **Pilot,** 300 blocks, seed 71: release 0.8.0; the tick alone; the attachment with a padded window of 0, 100 and 200 µs. It selects the window.
2. **Final,** 1,500 blocks, seed 72: two grids with the attachment, one with the attachment on one-core relays, and one with release 0.8.0.

The pilot selected 200 µs, and found the leak of 0.8.0 at once. So, before the final run, its fourth grid was changed to four runs of 300 blocks (seed 71) on the same hosts, which compare trips without
the differences between hosts: release 0.8.0, a window of 200 µs, clients on the relays' hosts, and no window. The one-core relays have no window, since they have no time for one.

3. **Added after the final run,** which missed many trips while its one load host, with eight attachments, stalled. Do the misses remain with a load host for each site, and two attachments each?
   Four runs of 120 blocks (seed 73) on the same hosts, alternately with release 0.8.0 and the attachment.

Apart from release 0.8.0, all runs used one build of commit 68ab68d3, with the window read from the environment. The storm has 2,000 messages and 500 setups a second, and trips have a bound of 60 ms.
Clients and links share each host's one interface, which is a tunnel that takes about half a core. The three z-scores are those of the summed feature, the summed detectors and the strongest capture.

| Run | Layout | z | p | Missed trips | Trip p50 / p99, ms | Event loop of a relay with clients, cores |
|---|---|---|---|---|---|---|
| Pilot | Release 0.8.0 | 11.7, 25.9, 18.1 | **0.001** | 0 of 28,644 | 6.0 / 12.2 | 0.06 to 0.17 |
| | Tick alone | 10.5, 23.8, 16.4 | **0.001** | 0 | 7.1 / 17.6 | 0.11 to 0.23 |
| | Attachment, no window | 3.9, 3.1, 4.8 | 0.041 | 3,608 | 9.8 / 46.6 | 0.13 to 0.21 |
| | Window of 100 µs | 2.8, 3.1, 3.7 | 0.037 | 0 | 8.3 / 16.4 | 0.31 to 0.37 |
| | Window of 200 µs | 3.2, 2.2, 4.2 | 0.141 | 11 | 7.9 / 19.5 | 0.50 to 0.53 |
| Final, 1,500 blocks | 200 µs, first grid | 4.2, 5.0, 6.4 | **0.004** | 5,434 of 143,184 | 9.0 / 34.1 | 0.50 to 0.53 |
| | 200 µs, second grid | 2.7, 2.4, 3.4 | 0.153 | 4,647 | 9.7 / 44.4 | 0.50 to 0.53 |
| | **Both: 20 hosts, 104 captures** | 4.0, 4.0, 6.4 | **0.007** | | | |
| | One-core relays, no window | 12.9, 24.9, 18.1 | **0.001** | 18,354 | 22.2 / 50.5 | 0.09 to 0.11 |
| Final, same hosts in turn | Release 0.8.0 | 10.1, 23.3, 16.4 | **0.001** | 50 of 28,644 | 6.9 / 22.9 | 0.06 to 0.13 |
| | Window of 200 µs | 3.1, 0.9, 3.0 | 0.418 | 890 | 9.1 / 38.8 | 0.48 to 0.53 |
| | Tick, clients on the relays' hosts | 11.4, 25.6, 17.4 | **0.001** | not merged | | 0.11 to 0.19 |
| | Attachment, no window | 3.5, 3.8, 4.8 | 0.014 | 1,847 | 8.7 / 44.4 | 0.12 to 0.23 |
| A load host for each site, 120 blocks, same hosts in turn | Release 0.8.0 | 7.2, 14.1, 9.4 | **0.002** | 0 of 11,460 | 6.9 / 17.9 | |
| | Window of 200 µs | 3.5, 2.8, 4.3 | 0.070 | 0 | 8.7 / 16.4 | |
| | Release 0.8.0 | 6.9, 13.5, 9.4 | **0.001** | 0 | 7.1 / 15.8 | |
| | Window of 200 µs | 3.0, 1.5, 3.0 | 0.459 | 0 | 9.1 / 20.0 | |

The test of 20 hosts would have detected a shift of 1 µs, or 0.2 further stalls a second on every link. No capture at a sender had z above 2.8 in it.

## What each change gains

- **The tick alone gains nothing measurable,** with clients on other hosts or on the relay's. I had expected the probe's gain. The packets still follow the load, and on these hosts they queue with the cells in one tunnel.
  It is the default because the attachment needs it, and because it removed the pacer's notifier and waker thread. It costs an idle relay 0.08 cores on these hosts (0.003 before), and trips 0.25 ms at the median on one host
  (5.67 and 5.56 ms before, 5.93 and 5.80 after; none of 792 missed). The pilot's 1.1 ms compares different hosts.
- **The attachment gains nearly all of it.** Moving the planners off the relays' hosts was a part of that change, and was not measured apart.
- **The window's gain is small and uncertain:** summed detectors of 3.1 and 3.8 without it, 3.1 at 100 µs, and 2.2 and 0.9 at 200 µs. The busiest relays overran 100 µs in 4 to 9% of their ticks, and 200 µs in 1 to 2.5%, stalls included.
- **One core is too little.** The pacer, the tick and the tunnel fill it: 8 to 26% of the slots were late, and the storm showed as before.

At one ingress, without a window, 24 calm and 16 storm seconds had medians of 20,600 and 19,200 system calls, 2,730 and 2,500 context switches, and 4,660 and 4,340 received packets. The standard deviations were a tenth or more of each, from stalls.

## What remains

**The leak** was strongest at the receivers on and beside the two busiest relays of one grid. Candidates, none tested: the overrun ticks; the event log, which is formatted and synced once a second; and the load host, whose storm bunches its frames,
and may share a physical machine with the relays. In that grid, 10% of the setups were refused or lost, and 6% in the other, so its storm was somewhat lighter than planned.

**The missed trips.** In the final run, 96% of them fell in seconds in which a plain UDP echo from the load host took over 80 ms. That host sent and received 32,000 frames a second through its tunnel, and had 0.8 to 1.5 cores stolen, against 0.3 with 0.8.0.
Its planners also lost their leader about 15 times in each grid. With a load host for each site, neither layout missed a trip. Those were short runs on other hosts, so they support that cause and do not prove it.
In them, 8 and 12 of the 12 trip flows were degraded for a while with the attachment, and none with 0.8.0. That was not traced.

## What went wrong

- **The idle tick overloaded shared cores.** The 18 relays of the unprivileged demo went from 1.13 to 1.54 of two cores. A relay without real-time priority, which cannot hide its load anyway, now waits for input again.
- **A burst at the admission limit looked slower:** the slowest of 1,939 alarms took 30 to 34 ms against 22 to 26, on three cores for all processes, and one debug run missed 152. On eight cores it took 21.7, 8.9 and 9.3 ms against 25.1, 8.6 and 10.2.
- **A flag on `EventBatch`** broke a script that decodes batches by hand. Only requests carry it now.

