# The load of a client's host

**Problem.** Most missed trips of [the storm](where-the-time-goes.md) fell in seconds in which an endpoint's host was stolen from. A load host's tunnel took 0.8 to 1.0 cores and its proxies 0.55.
Release 0.12.0 had [probably regressed](where-the-time-goes.md#did-0120-regress), through its constant frames or through the lab's timers.

**Result.** The bytes of further frames cost time and trips, and are the likely regression. The lab's timers, the proxies' wake-ups and TCP's pure acknowledgements cost nothing that I could measure.
The product is unchanged, since it cannot send fewer bytes at a constant rate without refusing flows. The lab had given 18 attachments frames for other hosts' circuits, and no longer does.

**Question for 39 hosts.** Which of a load host's packets, bytes and wake-ups cost its messages time? One machine has neither the tunnels nor their stalls.

## Counts

One attachment of release 0.14.0, in each second. The first two columns are from six proxies behind veth, on four overloaded cores, one run each. The least is that of one frame each way in every tick, which the bound's allowances require.

| | MTU 60,000 | MTU 1,500 | Least |
|---|---|---|---|
| Segments with data, from the proxy | 1,000 | 1,970 | 1,000 |
| Pure acknowledgements, from the proxy; from the relay | 44 to 64; 135 | 490; 560 | 0 |
| Wake-ups of the writer; of the reader | 1,000; 780 to 890 | 940; 580 | 1,000 in all |
| Wake-ups of the load driver | 40 to 75 | 114 | |
| CPU of the writer; of the reader, ms | 45 to 51; 36 to 39 | 60; 36 | |

On real hosts, 10 to 20% as many pure acknowledgements as frames left a proxy. Linux sends one whenever two segments arrive between two writes, so jitter causes them, and at an MTU of 1,500 nearly every frame.

The 423 attachments of the reference grid carry 3,060 MB/s in all, and their circuits' messages need 400. The median one needs 0.22 MB/s toward the relay and 0.09 from it, and has 2.8 each way for online flows.

## Method

[The patch](client-host-load.patch) applies to release 0.14.0. It draws the variants independently for each second of the wall clock, so they share hosts and minutes. It includes the script that fits them, by a robust regression over the seconds.
The grid is `lab generate --relays 30 --calm-trips-per-second 3` without its crash, on 30 relays' hosts, 5 load hosts with six proxies each on average, and 3 for planners. A latency counts relative to its flow's median.
The baseline has one frame each way and further ones only for a backlog, as release 0.11.0 had. "7 and 4 frames" gives every attachment about those of the busiest control center: 186 MB/s for a load host, where the full grid's have up to 113.

| Change alone; ± one standard error | p50, ms | p90, ms | Proxies, cores | Tunnel, cores |
|---|---|---|---|---|
| Seed 2301, 240 s: the baseline's cores | | | 0.51 | 0.90 |
| **7 and 4 frames** | **+0.77** ± 0.06 | **+1.54** ± 0.14 | +0.12 | +0.17 |
| The lab's timers of release 0.11.0 | +0.04 ± 0.05 | −0.01 ± 0.12 | −0.01, and the lab −0.02 | +0.01 |
| No pure acknowledgements | 0.00 ± 0.05 | −0.05 ± 0.12 | +0.01 | −0.03 |
| All proxies of a host write at one instant, without the phase lock | −0.04 ± 0.10 | −0.25 ± 0.21 | −0.04 | −0.07 |
| One wake-up: the writer also reads | +0.44 ± 0.09 | +0.35 ± 0.20 | −0.09 | −0.02 |
| Both | +0.71 ± 0.09 | +0.79 ± 0.20 | −0.12 | −0.09 |
| Both, with all writers on one core | +0.43 ± 0.09 | +0.22 ± 0.21 | −0.23 | −0.05 |
| One wake-up: the reader writes early | +0.11 ± 0.09 | +0.14 ± 0.20 | −0.05 | 0.00 |
| The proxies' readers at normal priority | +0.10 ± 0.07 | +0.07 ± 0.15 | −0.04 | +0.03 |
| Seed 2302, 130 s, other hosts: the baseline's cores | | | 0.48 | 0.93 |
| **7 and 4 frames** | **+0.54** ± 0.09 | **+1.41** ± 0.22 | +0.10 | +0.12 |
| On top of that, a tick's first frame in a packet of its own | +0.56 ± 0.08 | +1.34 ± 0.19 | +0.08 | +0.18 |
| All proxies write at one instant | +0.12 ± 0.08 | +0.02 ± 0.20 | −0.03 | −0.07 |
| Seed 2303, 130 s, contended hosts: the baseline's cores | | | 0.55 | 0.85 |
| **7 and 4 frames** | **+1.50** ± 0.46 | **+3.56** ± 1.11 | +0.12 | +0.15 |
| On top of that, [a limit on the queued padding](#a-limit-on-the-queued-padding-not-adopted) | −0.82 ± 0.40 | −2.54 ± 0.97 | −0.01 | −0.01 |

The errors are optimistic: on 28 s of a run without variants, the same fit showed effects of up to three of them.

| Missed trips | One frame each way | 7 and 4 frames | Those in two packets | Those with the limit |
|---|---|---|---|---|
| Seed 2301 | 36 of 354,323 | 373 of 110,082 | | |
| Seed 2302 | 24 of 90,753 | 1,332 of 110,595 | 2,052 of 50,211 | |
| Seed 2303 | 120 of 53,157 | 1,685 of 99,537 | | 609 of 98,862 |

Misses come in episodes, so these ratios are rough. Nearly all of the second row are one load host's trips in 34 s, without stolen time there, and the lab's echoes were as late. I infer that its uplink did not carry 68 MB/s, and that TCP queued padding ahead of the trips.

## What was kept

A relay sizes an attachment for every circuit that its certificate permits, and the lab's one certificate permitted all. Where two load hosts share a relay, each now has a certificate for its own endpoints.
These figures follow from the sizing rule, which reproduces the logged counts of the run on 400 hosts. **I did not measure their effect on latency.**

| MB/s of clients' frames, both directions | Before | After |
|---|---|---|
| The busiest gateway, cc04-r0 | 68 | 45 |
| The other control centers' first gateways | 45; 34 | 28; 17 |
| The load hosts of the control centers | 68 to 113 | 45 to 96 |

The cost: those attachments had more than twice their need by accident, so their alarm burst now takes the usual 8 to 10 ms in the frames, and they have the usual room for online flows.

## What was not kept

| Option | Why |
|---|---|
| No pure acknowledgements | It gains nothing. It also works only with jumbo packets, by varying the segments' sizes and leaving a byte unread. So UDP frames would gain nothing by that either |
| One wake-up, or one instant for all proxies | At most a sixth of a load host's work, and no time. Each also exceeds an allowance of the bound on a quiet LAN |
| The first frame apart. **My wrong guess** was that a trip waits for the padding in its own packet | Each tick then takes a second packet and an acknowledgement, which cost more |
| Fewer frames toward a control center's relay | The storm's online flows need about 3.3 MB/s there for each SCADA endpoint of the busiest one, of the 5.2 that it has. That estimate assumes windows of a quarter of the bound |
| Fewer frames from that relay | An alarm burst would take up to 20 ms in place of 10. `padding.max_frame_count` already offers that trade |
| Smaller frames for planners | About 7 MB/s at three relays, and any planner must be able to lead at once. Not tried |
| Each home sends another half of a burst first | It needs a further lead in the admission test. A burst's deliveries spread over 13 ms and its frames take 10, so I estimate a gain of 2 ms, and 4 at the busiest site. Not built |
| A larger congestion window | It was 54 to 119 segments on real hosts, more than the frames of a trip's whole bound. Stolen hosts also retransmitted up to 50 segments a second, which I did not trace |
| A second tick, or less spinning | The event loop spins for 0.05 cores, which the leak test needs. [Other phases](client-hops.md#phases-nothing-gained) lost on each link what they gained at the ends |

## A limit on the queued padding: not adopted

The third run asked whether further frames still cost trips if an end omits them while its path is congested. An end sent one frame a tick while its latest frame that the peer had echoed was 6 ms older than at best.
That took back half of the frames' cost at the median, and about 70% at p90 and in missed trips. It is one run, and one second without the limit has 709 of its 1,685 misses.

**The frames are then not constant.** A storm that slows the client's host by 6 ms would change the relay's input, which is why [an earlier variant](client-hops.md#fewer-frames-under-congestion-not-adopted) was rejected.
The experiment also kept further frames for a backlog; without those, a burst during a stall would be later. Adopting it needs a decision on that promise, a leak test on contended hosts, and the tests of bursts.

## What stands in the way

The constant rate that holds an alarm burst is up to 51 MB/s at a control center's relay and 96 at its load host. Twice that multiplied the missed trips by 7 to 45; I measured no rate in between. The rest of the client hops are waits for frames, ticks and slots, of which no variant removed any.
