# Pauses of a virtual machine

A paused guest's clocks stop, so an age that is a sum of local durations misses the pause. Release 0.4.0 detected a pause only by a negative
round trip, and left three cases in which a stale message was delivered as on time. Each has a test in virtual time that fails without its fix.

| Case | Cause | Now |
|---|---|---|
| A pause below the round trip | The neighbor's filter follows the step at 500 ppm, so the error stayed for 2 s a millisecond, in every record | Measured, and added to the ages |
| A second stall before a remote sender's next ping | Nothing told the ingress which offset a message was converted with | The ingress corrects origins until the sender confirms the pause |
| A message on the receiver's paused host | Nothing told the egress or the library of the pause | Both are notified, and age what they hold |

## What is undecidable

Assume that all clocks of a host stop together. That holds for a guest: the hypervisor saves and restores them.

**The last step.** Let an application take a message at local time `t`, and let `s < t` be the time at which the host received its last input. Insert
a pause of any length between `s` and `t`, and let later packets wait until just after `t`. The host executes the same instructions on the same inputs
and clock readings, so it hands over the same message, which is now stale. Hence any protocol that ever delivers also delivers a stale message in some run.
Asking a peer before each delivery only moves `s`. The same argument covers the time between the hand-over and the application's action.

What a protocol controls is `t - s`. It was the whole wait in the egress and the library, up to the bound. It is now the time to the next cell, plus the notice's way to the application.

**A short pause, or links that get faster.** A pause of `p` lowers every inbound offset by `p`. So does a fall of every inbound latency by `p`, which the declared
ranges permit. In the first run a message is stale, and in the second it is owed, so no rule is right in both. The relay assumes the pause,
because P3 forbids a stale delivery under every fault. Conversely, a pause is invisible while the next cells happen to be slower by as much.

## Options

| Option | Outcome |
|---|---|
| Charge every fall of one link's round trip | Needs no detection, but charges ordinary jitter, which the bound does not allow for. Not built |
| Step the relay's clock forward by the pause | Everything would be consistent again, but the slot schedule and every sleep rest on that clock. Not built |
| A fall above 50 µs on all links | Built first. With latencies drawn from 0.3 to 1.5 ms, 9 relays saw 38 false pauses in 5 s, and ages exceeded the bound's allowance |
| **A fall above 0.3 ms on all links** | Chosen. The same test passes |
| A field in each message that names the sender's offset | Exact, but costs bytes in every message for a rare event. A confirmation that overtakes no message does the same |
| Reconnect every client after a pause | A false pause would cost trips |
| Age a remote receiver's messages on the relay's notice | Wrong: its clock ran. A paused home would cost the messages of the other home |

## A pause that is only partly measured

The plan `clock-pauses` of the independent check found 16 deliveries with too low an age on real processes, up to 1.37 s old with a bound of 0.4 s. The
virtual-time harness read a whole backlog at once. The pacer reads about 34 cells for each slot, and so measured a pause in steps of 66 ms.

| Case | Cause |
|---|---|
| Pause of 1 s, 12 ms of running, stall of 1 s | A negative round trip made the first cells' ages unknown. After the stall it was positive again, so the remaining cells looked merely late. The neighbor's report from before the pause put their origins up to 1 s after the pause on the local clock, beyond the 50 ms that a measured pause covers |
| Pause of 0.5 s at an egress | A message takes the latest origin of its fragments. The last fragment had an unknown age, but completed a message whose first fragment preceded the pause. The egress added the 0.198 s that it knew of by then |

The pacer now tells the forwarder which sockets it left unread. [Wire format](../crates/core/flatwire-proto/src/wire_format.md#pauses) has the rule.

| Option | Outcome |
|---|---|
| Read the whole backlog at once | Delays the slots by a time that depends on the load. Not built |
| Hold all events during any backlog | Also covers a stall before the first sign, but delays timely messages after every ordinary stall, and without limit under overload. Not built |
| Unknown ages from any first sign | A false pause that meets a backlog would fail trips. Not built |
| A state "measuring" in the edge and the clients | Needs a new event at each layer. Not built |
| **Hold up to 5 ms of pause; beyond that, unknown ages and a notice of the largest bound** | Chosen. The ingress, the egress and the clients already act on a notice, and a confirmation of 4 s follows every message that the rest of the pause could age |

The long notice made two older weaknesses matter. A notice widened a client's offset so that its next ping no longer showed the pause, which protects
the deliveries that the ping overtakes. And the list of pauses always merged its oldest entry, so a series of false pauses carried a long one forward to fresh
messages. It now merges the closest two.

A relay that reads only as fast as cells arrive sees no fall at all: a test with a budget of one cell understated ages by its pause of 1 ms. That is the case of
cells that are slower by as much, and it remains.

## Mistakes

- My first test of a short pause passed without the fix. Its links were slower than their declared least latency, so each age was overstated by more than the pause.
- The cells that waited through a pause show it only up to the last one, so the first measurement is short by up to a period. The first sign now adds one period.
- One record in 200 stayed too young by the whole pause. It had started in a cell before the pause and ended after the status with the new offset.
  The neighbor now converts a record with the report from before its first byte.
- Sweep seed 31144 lost two trips to the new code. While the round trip is negative the minimum follows every cell, and I summed its falls without its
  rises. A clock that was 0.5% fast thus raised a report by 36 ms.
- The same seed showed an older fault. After a clock fault the filtered round trip is too short, and the latency limit follows it up only with timely cells. A cut in that
  time left the link `high_latency` for 50 s a millisecond. The limit now also follows the slew during an outage.

## The round-trip rule

**Problem.** The rule above took [jitter for pauses](bugs/9.1-jitter-taken-for-pauses.md), and four structures guessed whether the neighbor's filter had followed one.

The minimum offset is an upper bound of the clock difference, so its fall proves nothing. A cell's offset plus the neighbor's report is a round trip, in which the clock difference cancels. A
delay, a stall or a pause of the neighbor lengthens it. Only a local pause or a faster link shortens it.

| Option | Outcome |
|---|---|
| Only a round trip below twice the declared least latency | Sound, but 0 is the safe declaration, and a pause below the whole round trip would then understate ages. Existing tests have such pauses. Not built |
| The least round trip ever seen | Blind for good after a reroute to a longer path. Not built |
| The last cell that set the minimum, less the drift since | Explains congestion, but under jitter that cell is itself slow. Not built |
| A higher fixed threshold | Congestion of any length defeats it, and quiet links lose sensitivity. Not built |
| **The least round trip of 5 to 10 s, less twice the jitter, and not below the declared one** | Chosen |

| How the neighbor's minimum follows | Outcome |
|---|---|
| It infers the pause from the report (0.8.0) | Steps on jitter, and is wrong when pauses of both ends cancel |
| It always adds a stated correction | After a false pause its next cell shows a fall, so the two relays infer pauses in turn without end. Not built |
| It restarts from the next cell | A late cell then causes a large fall. Not built |
| **It adds the correction as far as its cell is late, in full if that is clearly late, and echoes it** | Chosen. A refuted correction lowers the least round trip, which ends the exchange |

A link corrects its own ages at once, whether or not the other links agree. So a pause that the others wrongly deny costs only the records that wait in the relay.

**Seeded search.** `random_pauses.rs` has one to three pauses of 1 to 69 ms, with stalls, drift and read limits. Each entry counts the seeds with an age that is too low by over 0.3 ms.

| Version | Seeds | A record that waited | A record sent 50 ms after the last pause | Overstated by over 1.5 ms, or out of service, 0.4 s later |
|---|---|---|---|---|
| 0.8.0 | 5,000 | 9, by up to 6.2 ms | 3, by 8 to 9 ms | 31 |
| First version of the rule | 5,000 | 9, by under 1 ms | 3, by under 1 ms | 2 |
| Shipped | 7,000 | 11, by up to 1.2 ms | 0 | 3 |

The last 11 have a pause of 1 or 2 ms, which is one or two periods.

**Mistakes.**
- One stall or pause raised the jitter by 0.1 ms, and so hid the rest of a pause. A difference now counts only up to four times the jitter.
- The tolerance still applied after the first sign, and left ages 0.5 to 0.9 ms too low for seconds.
- Among heavy-tailed delays, the measured pause was 1 ms short. The first correction now adds the tolerance.
- A link that got faster both ways gave two pauses at each end, and K12's script failed. I had subtracted a refuted correction twice, and trusted a status that was 0.5 ms late.
- To stop a cell's records from counting its fall twice, I first omitted that fall from their ages. After a socket's overflow one cell shows 200 ms, and an age came out negative.
  The forwarder now judges the header before it reads the records.
