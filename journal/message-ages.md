# Ages on contended hosts

**Problem.** An age is an upper bound, and a message is discarded once that bound reaches its deadline. On contended hosts, release 0.8.0
[threw away](missed-trips.md) up to half of its trips although they were in time. The target is an overstatement of 2 ms at p99 over 8 hops.

**Result: the target is missed.** Deliveries are overstated by 3.6 to 5.0 ms at the median, and by 4.8 to 6.6 ms at p99. The missed trips fell to between a quarter and an eighteenth.

## What each change gains alone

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

## What remains, and a recommendation

| Part of the median on a3 | ms | Why |
|---|---|---|
| The sender's offset | 0.75 | The fastest recent way from the relay to the client. No least latency is declared for it |
| Eight links | 2.6 | The fastest recent cell less the declared least latency, and 0.06 ms a hop for the filter's error and rounding |
| The receiver's offset | 0.7 | As for the sender |

One-way delay cannot be measured, so no estimator on one path removes these. Even a perfect memory leaves the fastest cell of 22 s, 0.37 ms at the median link.

I did not build the origin time in the envelope. When the envelope is redesigned:

1. **Carry an interval, not a mark.** With a lower and an upper bound of the origin, the receiver can decide every wait exactly. The mark, the excess and most of the provisional rules become one comparison.
2. **Convert once, over the tightest path.** Link state can carry each link's outbound offset, and the egress takes the least sum to the ingress. All copies then have one age, a damaged route
   cannot overstate, and a transit relay's pause no longer matters. Expect little for the median: the tightest of three planes saves perhaps 0.5 ms, which I did not measure.
   Transit relays still need an age to drop copies. The offsets are older than a link's status, which costs 0.2 ms for each second and hop, so they must be refreshed about every 100 ms.
3. **Declare the clients' least latency,** as for links. That would take 0.6 ms off on these hosts.
4. **Use a shared clock where one exists.** Only that reaches 2 ms on such hosts. It may tighten an interval, and must never be required.
