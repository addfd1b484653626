# Ages on contended hosts

**Problem.** An age is an upper bound, and a message is discarded once that bound reaches its deadline. On contended hosts, release 0.8.0
[threw away](missed-trips.md) up to half of its trips although they were in time. The target is an overstatement of 2 ms at p99 over 8 hops.

**Result: the target is missed, and no estimator can meet it with the declared latencies.** Deliveries are overstated by 2.7 to 3.8 ms at the median and 3.2 to 4.2 ms at p99, where 0.9.0 had 5.2 to 6.6.
The fastest cells of the eight links alone exceed the declared least latency by 0.8 to 2.8 ms. [The second part](#the-physical-limit) has the work for 0.10.0, and the first that for 0.9.0.

## Release 0.9.0: what each change gains alone

All runs are `lab simulate --min-period-us 1000 --host-traces` of the ladder, with 13,200 trips and a bound of 40 ms. The simulator is deterministic, so each entry is one run. I
developed on the given recording, a1 and a2. I first ran a3 when all changes had landed. The given recording has no client host, which makes it pessimistic.

| Missed trips, % | Given | a1 | a3 | Overstated on a3, p50 / p99, ms |
|---|---|---|---|---|
| 0.8.0, from [missed-trips](missed-trips.md) | 49.2 | 11.4 | 5.7 | |
| [No false pauses](bugs/9.1-jitter-taken-for-pauses.md) | 22.7 | 3.0 | | |
| The same on a later commit, **the base of the next five rows** | 25.1 | 3.5 | 0.80 | 4.6 / 5.8 |
| No margin of 2 ms for an application that forwards nothing | 18.3 | 2.1 | 0.47 | 4.6 / 5.8 |
| A known excess ends the wait for a lost predecessor | 21.7 | 3.0 | 0.67 | 4.6 / 5.8 |
| The minimum offset rises by 250 ppm, not 500 | 23.0 | 3.2 | 0.71 | 4.3 / 5.5 |
| A ping every 100 ms, not 250 or 500 | 22.9 | 3.0 | 0.71 | 4.3 / 5.4 |
| An imprecise age can be negative | 25.1 | 3.4 | 0.80 | 4.6 / 5.8 |
| **All, as shipped** | **13.1** | **1.4** | **0.32** | **4.0 / 5.1** |
| The floor's two routes with clients, at 35.5 ms | 11.5 | 1.6 | 0.64 | |
| The same at 40 ms | 5.0 | 0.61 | 0.24 | |

On a2 the misses were 1.9%, 0.19% without false pauses, and 0.13% as shipped. I did not trace why the base rose; the simulated event loop changed between the two commits.
The five rows came from switches in one build, with simpler forms of the rise and the pings than those below. Every run passed the check that no age is below the true one.

Two routes now miss about as much as their floor at the time that the overstatement leaves. The rest of the gap to the target needs more paths.

## The changes

**The margin.** Links above their declared floor mark every age, so every delivery was provisional, and none could use its last 2 ms. That margin protects an application that fails
a message when it cannot pass it on. One that only takes the message cannot fail it. Gateways, `flatwire receive` and other callers of `forward_message` keep the margin.

**The excess.** A provisional copy may not end a gap, since its age could be wrong by any amount. So one lost trip also cost the next, unless that had arrived faster than the gap between them.
A record now carries the sum by which its hops exceeded their allowance, in spare values of the age field. An imprecise age pays with a resolution of 16 µs.
Treating a route as failed while it gives only imprecise ages would be simpler, but fails an owed message when that route recovers. My first version left out the allowance `U`, and the
test of 150 damaged histories found a message that the healthy route would have brought.

**The envelope.** The lead was a long memory of the fastest cell. On the given recording, the minimum is 0.73 ms on average at 500 ppm, 0.68 at 200 ppm, and 0.61 at 50 ppm, against a least
latency of 0.3. Drift limits the rate to 200 ppm, so it gains only 0.05 ms a hop. A plain 250 ppm failed `link_within_its_limit_returns_after_long_congestion`, so the minimum
keeps 500 ppm once no cell has come close for 200 ms.

**The pings.** A client already kept the intersection of all round trips, widened by 200 ppm, so only more samples help. Faster pings for every endpoint would
multiply their load by up to five, just when round trips are slow. So only a stream of trips adds them, at most one for every two trips. A lone trip gains nothing.

**Negative ages.** An age counts from the slot time, so it is negative in a late slot. An imprecise one was raised to 0. That changes only the rare tail.

## The physical limit

One-way delay cannot be measured. A sound age therefore exceeds the true one, on each hop, by the least of `delay + 200 ppm × the sample's age` over the reverse direction's samples, less the declared least latency.
I computed that from the recordings before I changed any code. The given recording, `contended-a` and `contended-b` are old. The recordings c1 to c6 are of one new set of hosts, whose links differ more.

| 8 links, p50 / p99, ms | Given | a | b | c1 | c3 to c6, median |
|---|---|---|---|---|---|
| 0.9.0, at the egress less at the ingress, p50 | 3.2 | 2.5 | 2.4 | 3.4 | 3.5 to 3.9 |
| **The limit for one path, hop by hop** | 2.8 / 3.8 | 2.0 / 2.5 | 2.1 / 2.9 | 3.2 / 3.7 | 3.3 to 3.6 |
| The tightest of all paths | 2.5 / 3.2 | 1.8 / 2.3 | 2.0 / 2.3 | 2.8 / 3.2 | 3.0 to 3.4 |
| One path, with every sample of the past and each clock's drift counted once | 2.4 / 3.1 | 1.7 / 2.1 | 1.8 / 2.5 | 3.0 / 3.4 | 3.1 to 3.4 |
| Clocks without drift: each link's fastest cell, in the three planes | 0.8 to 1.4 | 1.0 to 1.2 | 1.1 to 1.6 | 2.0 to 2.5 | 2.1 to 2.8 |
| Hop by hop, if each link declared its own fastest cell | 1.6 / 2.5 | 0.9 / 1.4 | 0.8 / 1.2 | 0.8 / 1.5 | 0.9 to 1.0 |

| One client, before its least latency of 0.3 ms | Given | a | c1 |
|---|---|---|---|
| A sample every 500 ms, as for a lone trip | 1.05 / 2.7 | 1.24 / 2.4 | 0.83 / 1.3 |
| Every 100 ms, as in 0.9.0 | 0.84 / 1.8 | 0.93 / 1.7 | 0.73 / 1.1 |
| Every 20 ms | 0.73 / 1.6 | 0.78 / 1.2 | 0.68 / 1.0 |
| Every millisecond, as a proxy has | 0.61 / 1.0 | 0.63 / 0.9 | 0.61 / 0.9 |

So the filters were within 0.4 ms of their limit. The tightest path with two clients at a sample each millisecond gives 3.1 ms on the given recording, 2.5 on a and 3.4 on c1. The product now has 3.3, 2.7 and 3.6, without a proxy.

**What reaches 2 ms** is a least latency for each link and client. I took each path's fastest cell of c1, less a margin, and calculated a stream's error on c3 to c6.
With the 0.125 ms of `flatwire link measure --max-asymmetry-ms 0.25`, it is 2.4 to 2.5 ms at the median and 2.8 to 3.0 at p99. With 0.05 ms it is 1.6 to 1.8 and 2.1 to 2.3, but 2 to 6 of the 57 paths were then faster than declared.

## Release 0.10.0: what each change gains

Each row adds one change, and is one deterministic run of the ladder's 13,200 trips. I chose the changes on the given recording, `contended-a`, c1 and c2.

| | Given: missed | Overstated, p50 / p99, ms | c1 | c2 |
|---|---|---|---|---|
| 0.9.0 | 1,730 | 5.04 / 6.55 | 4.82 / 5.31 | 4.98 / 5.40 |
| A margin of 10 µs a hop, not 50, and a ping with each trip | 1,486 | 4.47 / 5.67 | 4.42 / 4.90 | 4.59 / 4.99 |
| The clients' least latency | 1,306 | 3.87 / 5.07 | 3.82 / 4.30 | 3.99 / 4.40 |
| The [flood](deadline-flood.md) | 412 | 3.85 / 5.16 | | |
| **The timestamp** | **334** | **3.29 / 3.98** | **3.55 / 3.93** | **3.75 / 4.02** |

The margin alone is 0.32 ms by construction. With all else in place, a ping every 100 ms in place of each trip cost 18 trips, and 0.2 / 0.65 ms.

| Not tuned to | 0.9.0 | Now | Missed, 0.9.0; now; target | Median above the three-plane floor, ms |
|---|---|---|---|---|
| b | 3.93 / 5.21 | 2.67 / 3.17 | 22; 11; 3 | 2.4 |
| c3 | 4.74 / 6.09 | 3.58 / 4.00 | 0; 0; 0 | 2.1 |
| c4 | 4.99 / 6.33 | 3.80 / 4.17 | 0; 0; 0 | 2.3 |
| c5 | 4.82 / 6.39 | 3.70 / 4.13 | 0; 0; 0 | 1.8 |
| c6 | 4.83 / 6.56 | 3.70 / 4.16 | 1; 0; 0 | 2.0 |

**The margin.** Every hop charged the filter's error of 50 µs, though the reported minimum is an upper bound without it. Removing it exposed three errors of 17 to 34 µs that it had hidden: in the measured
length of a pause, in the neighbor's step for it, and in a round trip that disproves the least latency. Each is now corrected where it arises. The bound's term `U` fell by as much.

**The clients.** A pong states the relay's `min_client_latency_ms`. A client on the relay's own clock ignores it. A proxy adds the interval of its frames to each pong, which also serves a lone trip. The simulator has no proxy, so the figures above lack that gain.

**The timestamp.** The lead was an origin time on the ingress's clock, converted at the egress with offsets from the link state. That needs every link's offset at every relay ten times a second, and gains the 0.1 to 0.3 ms of the tightest path.
A trip carries its *sender's* clock instead, and the receiver keeps the best origin of the earlier trips. This needs no new control traffic. It takes the best of the paths, of both homes and of the last seconds, includes both clients' errors, and
charges 200 ppm once, not ten times. The first trip after about 5 s of silence gains nothing, so hop-by-hop ages and provisional copies stay. A gateway's probes, at two a second, kept about half of the gain in a calculation on the histories.

Its risk is that one age that is too low lowers later ones. So a gain above the copy's own possible error ends the reference, as does a pause or a reconnect of the receiver. A sender takes its homes' pauses off its later timestamps.

| Limit of the gain, on the given recording | Missed | Overstated |
|---|---|---|
| 1.5 ms | 360 | 3.44 / 4.83 |
| 2 ms | 348 | 3.33 / 4.29 |
| **The copy's possible error, at most 4 ms** | 334 | 3.29 / 3.98 |

**The reference lasts 1 s since 0.11.0.** A pause of the receiver's clock that no input shows ([K1](bugs/K1-stale-after-clock-pause.md)) lowered later ages until the drift allowance had used it up: 20 s for 4 ms.
No rule can tell that from a slower path, so only its duration can be limited. Two agreeing samples do not help, since the pause makes all earlier ones wrong.

| Longest use, on the given recording | Missed | Overstated, p50 / p99, ms |
|---|---|---|
| Unlimited, as in 0.10.0 | 258 | 3.31 / 4.04 |
| 1 s, which a gateway's probes still bridge | 265 | 3.37 / 4.39 |
| **1 s, and then the best sample of its second half** (on a later commit) | 264 | 3.36 / 4.21 |
| 0.5 s; 0.25 s | 266; 273 | 3.43 / 4.49; 3.51 / 4.62 |
| No timestamp, as in 0.9.0 | 321 | 3.86 / 5.18 |

## What did not help

| Idea | Outcome |
|---|---|
| Two-step samples, with the actual send time in a later cell | Not built. A cell already states its release time, with its lateness and masking delay, and arrivals have kernel timestamps. On loopback, the measured floor of real relays is 30 to 45 µs, which limits the gain. The recordings contain the send call too. Real hosts measured 3.6 to 3.8 ms with 0.9.0, and the simulator 3.9 on a recording of them |
| An exact offset for a client on its relay's host | Not built. Over one emulated link of real processes, such clients were overstated by 1.05 / 1.2 ms (0.9.0: 1.08 / 1.4), mostly because pings wait for the relay's tick. An interval that contains the shared offset does not prove a shared clock, so the relay would have to state it for each connection |
| A margin of 0.75 ms, not 2, for an application that forwards a provisional copy | Built and withdrawn. I took 1.25 ms of the egress allowance for the relay's, but that is the most it uses. A model's review showed that an application which needs up to 2 ms could then fail an owed message. So a gateway on contended hosts still loses the last 2 ms, which the lab's receivers do not show. In 0.9.0 they were worth 27% of the misses |
| A slower rise of the minimum | 200 ppm in place of 250 gains 0.04 to 0.09 ms in all |
| A measured rate of drift | 10 ppm would gain 0.5 to 1.0 ms, but a clock may change its rate within its 100 ppm, and ages would then be too low |
| Relays pass on a copy for 2 ms past its bound, since the receiver may find it younger | 348 misses, as before |
| The egress repeats a delivery whose age is better by 0.1 ms, not 2 | 347 against 348 |

## What still misses

Of the 334 misses on the given recording, 55 reached no egress in time, 60 were discarded there, 80 reached the receiver late, and it discarded 139. All of those were read after 36 ms, so waits for a predecessor no longer matter.
The median is 2.9 ms above the three-plane floor. From 348 misses, removing one part of the model gives:

| Without | Missed | Median falls by, ms |
|---|---|---|
| The time from the pacer's read to its send, 0 to 0.25 ms a hop | 218 | 1.2 |
| The event loop's delay of 0.3 ms | 317 | 0.4 |
| The event loop's stalls | 334 | 0.1 |

The first is the price of the pacer's guard and gaps, which hide the load. The periods of 2 ms within a site cost another 0.5 ms.
All figures above have those periods. The plan now gives these links 402 bytes every millisecond, which leaves the ages as they are:

| As shipped | Given | a | b | c1 | c5 |
|---|---|---|---|---|---|
| Missed trips, with 2 ms periods | 334 | 84 | 11 | 27 | 0 |
| **With 1 ms** | **258** | 101 | 10 | 27 | 0 |
| Target | 250 | 157 | 3 | 47 | 0 |
| Median above the three-plane floor, ms | 2.3 | 2.5 | 2.1 | 1.8 | 1.7 |

I did not trace why a rose.
