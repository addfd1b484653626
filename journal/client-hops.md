# The time of a hop and of the client hops

**Problem.** On [400 hosts](where-the-time-goes.md), trips over 8 hops took 23.6 ms against a floor of 14, and their ages were overstated by 5.1 ms. Nothing was delivered after about 35 ms.
The simulator overstated by less than 4 ms on recordings of such hosts, and nobody had split a real trip into its waits.

**Result.** The lab itself caused 1.7 ms of that overstatement, and a missing declaration 0.6 ms. Both are gone, and a ladder of real hosts now has 2.7 ms. The relay's arrival times take off a little more. **The true latency did not fall:** of six changes to the phases and to the frames, none gained.
The target of 2 ms at p99 stays missed, because eight links alone add more.

**Question for 52 hosts.** Which waits does a trip have on real hosts, and which of them does another phase remove? One machine has neither the tunnels nor their stalls.

## Method

[The patch](client-hops.patch) applies to release 0.11.0. It traces every second trip at each stage, and has the variants below, which take turns every 2.5 s by the wall clock. So they share their hosts and their minutes.
A hop's times are those of each relay's first copy. A link's delay assumes equal least delays in both directions.

The grid is `lab generate --relays 40 --seed 5240 --duration-s 105 --calm-trips-per-second 6 --setups-per-second 20` without its crash, on 40 two-core hosts, 8 four-core load hosts and 3 for the planners. There were two runs.
**I chose that load badly.** Its trips were about ten times the reference grid's for each relay, the control centers had two cores, and other tenants took 17 to 19% of the hosts' time. Each run missed 14% of its trips, and 80% of those over 8 hops.
The storm did not divide evenly among the variants either. So the waits below are good to about 0.1 ms at the median, and the counts of misses rank no variants.

## The waits

| Stage, ms | p50 | p99 | The floor's forwarder | What sets it |
|---|---|---|---|---|
| Offer to the frame's write | 1.0, or less | 7.8 | 0 | Half a tick, the library and the proxy. The trace takes the later frame if a tick reads two |
| The frame's way to the relay | About 1.4 | | About 0.8 | The tunnels |
| Its arrival to the tick | 0.4 | 1.9 | 0.5, to its slot | The phase lock gives 0.1 only while the jitter is small |
| Tick to the first cell | 0.7 | 4.0 | 0 | Half a period, and the guard |
| **Each hop:** link | 1.46 | 8.0 | About 0.8 | The tunnels, which carry more packets and share their cores |
| **Each hop:** arrival to the pacer's read | 0.43 | 1.3 | 0.5 | Half a period. The first of several copies waits less |
| **Each transit hop:** read to send | 0.18 | 3.5 | 0 | The guard and the send calls. The tail has links with periods of 2 and 4 ms |
| The egress's read to its tick | 0.53 | 1.9 | 0 | Half a period |
| Tick to the frame's write | 0.2 | | 0 | The padding; measured on one machine |
| The frame's way to the proxy | About 1.4 | | About 0.8 | The tunnels |
| Its arrival to the proxy's read | 0.07 | 1.7 | 0 | A wake-up |

So a hop has 2.1 ms, of which the relay's own work and masking are 0.2. **Most of the gap to the floor is the host's network stack under the relay's load.** The two client hops add about 2 ms of waits for frames and ticks.

## Ages

| Change | Gain alone |
|---|---|
| **The lab's endpoints use their proxies' limits** | The receiver's interval on the clock offset fell from 3.1 to 1.4 ms at the median, and from 8.4 to 2.9 at p99. Over 8 hops, the overstatement fell from 5.8 / 8.5 ms to 4.1 / 5.3, between the two runs |
| **The lab declares `min_client_latency_ms`** | 0.6 ms, by construction. Only the ladder had declared it |
| **The relay states a frame's arrival time** | The fastest frame of each 250 had waited 0.22 to 0.30 ms for its tick, of which seven eighths are gained. On one machine it is 0.06 ms |

**The first was a fault of the lab, since release 0.10.0.** Its endpoints run on a clock with the Unix epoch, and a proxy states its limits on the host's monotonic clock. An endpoint drops limits that contradict its own round trip, silently, so it dropped all.
Programs with the client library share the proxy's clock, and always had the gain. The simulator had no such limits at all, and now computes them from the recorded delays.
I found it because a loopback run was overstated by 0.83 ms, where the frames' round trips allowed 0.1.

**Arrival times** were [left out before](tick-cost.md#the-clients-host), because a step of the wall clock and a step back between two reads could understate an age. The kernel reports each step to a timer with `TFD_TIMER_CANCEL_ON_SET`, so a read after such a report uses its own time.
The report follows the step by some microseconds, so the comparison of the two clocks stays. A slew that reverses within a wait is covered by the eighth. The cost is one more constant system call for each attachment and tick.
A test that steps the clock passed on one of the hosts, and is ignored elsewhere. The pacer's timestamps of cells [had the same gap](bugs/wall-clock-steps-at-a-read.md).

### On a ladder of real hosts

The question for 28 further hosts was whether both gains hold without tracing. Each run has 10,200 trips of `grids.py ladder --duration-s 35 --seed 77`, through proxies on one four-core load host. These are all runs, in order.
The ladder had always declared the clients' least latency. A floor's figures are with clients.

| Run | Missed | p50, ms | Overstated: least / p50 / p99, ms | Slowest delivery, ms |
|---|---|---|---|---|
| Floor d1: two routes; three planes | 5.4%; 1.6% | 22.4; 18.8 | | |
| Release 0.11.0 | 832 | 23.0 | 3.15 / 4.53 / 6.60 | 35.8 |
| With the proxies' limits | 4 | 21.1 | 2.14 / 2.69 / 3.12 | 37.7 |
| **And arrival times** | 163 | 23.7 | 2.05 / 2.74 / 3.35 | 37.2 |
| Floor d2 | 1.9%; 0.008% | 21.4; 18.1 | | |
| **And arrival times** | 73 | 24.2 | 2.14 / 2.74 / 3.38 | 37.3 |
| With the proxies' limits | 65 | 22.5 | 2.24 / 2.92 / 3.47 | 37.1 |
| Release 0.11.0 | 354 | 22.9 | 3.16 / 4.45 / 5.69 | 35.9 |
| Floor d3 | 0; 0 | 15.4; 14.8 | | |

The ages fell by 1.7 ms, and trips are delivered until 37 ms. **The arrival times show only 0.07 ms here, which is within the noise;** their runs had the slower hosts. The misses follow the hosts' minutes far more than the builds, so they give no ratio.
The target is the better neighboring floor's two routes. The first new run meets it with the floor's clients (1.6% against 1.9%), and the second misses it (0.7% against none). Without those clients, both miss it.

### In the simulator

Each entry is one run of the ladder's 13,200 trips with `--relay-input proxy`: the missed trips, and the overstatement's p50 / p99 in ms. Nothing was tuned to any recording, and d1 to d3 are later than the code. No age was below the true one.

| Recording | Release 0.11.0's model | With the proxies' limits | **And arrival times** | Target |
|---|---|---|---|---|
| Given | 412; 3.85 / 4.77 | 366; 3.39 / 4.21 | **349**; 3.14 / 3.87 | 250 |
| `contended-a` | 112; 3.24 / 4.00 | 104; 2.79 / 3.48 | 100; 2.57 / 3.03 | 157 |
| `contended-b` | 15; 3.17 / 3.75 | 14; 2.87 / 3.26 | **14**; 2.59 / 2.99 | 3 |
| d1 | 488; 3.47 / 4.74 | 464; 3.11 / 3.64 | 441; 2.81 / 3.37 | 724 |
| d2 | 28; 3.39 / 3.80 | 23; 3.08 / 3.57 | **23**; 2.80 / 3.22 | 15 |
| d3 | 0; 3.17 / 3.56 | 0; 2.88 / 3.27 | 0; 2.60 / 3.01 | 0 |

The middle column corrects the model, so only the last step is a gain of the product: 0.2 to 0.3 ms, and up to 5% of the misses. The target is missed on three of six. The medians are 2.5 to 3.4 ms above the three-plane floor, of which the proxies are about 1.
The model takes a request with the first tick after its delay, so it omits about 0.4 ms of waiting on a jittery path.

### What stands in the way

Each link adds its reverse direction's fastest recent cell, less the declared 0.3 ms. The links' measured floors had a median of 0.50 ms on 400 hosts, and of 0.69 and 0.80 in two runs on 100 more contended ones.
The lowest was 0.28, so no higher common value can be declared. Only a declaration for each link, or an assumption on symmetry or on the clocks' rates, [gets lower](message-ages.md#the-physical-limit). The last two would weaken the promise that no stale message is delivered.

## Phases: nothing gained

Medians in ms. Each group of rows is one run, and the tick normally starts 0.5 ms after the slot time.

| Variant | Tick to the first cell | Link | Arrival to read | The egress's read to its tick |
|---|---|---|---|---|
| As released | 0.70 | 1.46 | 0.43 | 0.53 |
| The tick at 0.7 ms, so that the tunnel first sends the cells | 0.56 | 1.48 | 0.57 | 0.72 |
| The event loop on the pacer's core | 0.72 | 1.49 | 0.44 | 0.53 |
| Both | 0.54 | 1.41 | 0.55 | 0.72 |
| The pacer reads again after its last send | 0.72 | 1.56 | 0.32 | 0.52 |
| No padding of the tick, as a limit of what its phase can gain | 0.71 | 1.32 | 0.43 | 0.53 |
| As released | 0.72 | 1.64 | 0.43 | 0.53 |
| The tick at 0.7 ms, and the second read | 0.55 | 1.53 | 0.52 | 0.72 |
| A tick from 0.05 ms before the slot time until after the pacer's read | 1.12 | 1.47 | 0.50 | 0.19 |

- **The way through a relay's two ends is one period,** wherever the tick lies. A later tick gives the ingress what it takes from the egress.
- **A tick around the pacer's read** escapes that, and gained 0.4 to 0.6 ms on one machine. On small hosts it woke or ran too late for its slot, and lost as much at the ingress as it gained at the egress. It would also exceed the ingress allowance.
- **Wrong guess: that the tick delays the tunnel's sends.** Even without any padding, a link gains only 0.14 ms.
- **Relays' phases** were not aligned. The waits of a link's two directions add up to a whole number of periods, and the jitter exceeds half a period.

## Fewer frames under congestion: not adopted

On 100 hosts, a load host that lost over 40% of its time had 6 to 15% idle time left. Its real-time frame writers took half of what ran, and a request's round trip was 8 to 30 ms at best for whole seconds, and 30 to 260 at the median.
That looked like a congestion collapse by padding. So each end wrote the same frames in fewer calls while the smoothed round trip exceeded its least.

| Round trip of an attachment, p50 / p90, ms | Quiet hosts | Contended | The most contended |
|---|---|---|---|
| A write in every tick, in three variants | 2.3 / 4.7 to 5.6 | 7.6 to 8.9 / 28 to 30 | 13.7 to 15.7 / 55 to 60 |
| One tick more for each 5 ms of excess | 2.3 / 5.0 | 7.5 / 22 | 13.5 / 45 |
| For each 2.5 ms | 2.3 / 5.1 | 8.4 / 24 | 16.2 / 43 |
| Always every third tick | 2.4 / 5.9 | 7.7 / 25 | 10.9 / 33 |

The tail shrinks by a fifth to a half, and each message waits up to 2 ms longer. **Wrong guess:** even a third of the packets leaves these hosts far too slow for 8 hops, so their stalls are mostly not our load.
An adaptive rate also lets a storm on the client's host change the relay's input. The same measurement rules out smaller savings, such as one wake-up less in a proxy.

**TCP is not the limit either.** I suspected that a congestion window of ten frames adds a round trip to each stall. Only 0.03 to 0.08% of the writes left any byte unsent.

## Trips that wait for a lost one

Of the traced trips that a receiver read and did not deliver, 11% carried an age under 40 ms. A provisional copy may not overtake a missing predecessor while a healthy route could still bring that, and the rest of a burst therefore shares the loss of its first trip.
Nine in ten of them carried over 32 ms. On the given recording it is 1 of 366 misses. I left the rule, since overtaking would fail an owed message.

## The misses at 1,000 simulated relays

One run of [the manual's command](../docs/performance.md#simulation), with this entry's changes and before this release's changes to the planner, missed 380 of 189,211 trips, where release 0.11.0 missed 461. It took 16 minutes on four cores.

| Cause | Trips |
|---|---|
| Their two flows were refused | 40 |
| Rejected at the ingress | 3 |
| The two client hops took over 12 ms | 314 |
| Other, of which all reached an egress in time | 23 |

All endpoints share one recorded client host, and half of the misses were offered within the same 0.1 s. Only 25 trips reached no egress in time, and each had taken over 12 ms to its ingress. So links that leave service and dropped copies cost nothing that I could see.
Fourteen of the misses were fresh when they were read, and presumably waited for a lost predecessor.

That run also failed two checks that I did not trace: the final state had 934 errors, such as a closed flow that still held capacity, and one relay counted one degraded flow too many.

A second run, on commit 229720b7 with the planner's changes and the clients' least latency declared, missed **296**, 85 of them over 8 hops, and 754 of 149,916 alarms. No age was below the true one.
Its counts of flows were right, but **its final state had 1,345 errors.** I do not know whether release 0.11.0 fails that check too.
