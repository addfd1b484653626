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

## Mistakes

- My first test of a short pause passed without the fix. Its links were slower than their declared least latency, so each age was overstated by more than the pause.
- The cells that waited through a pause show it only up to the last one, so the first measurement is short by up to a period. The first sign now adds one period.
- One record in 200 stayed too young by the whole pause. It had started in a cell before the pause and ended after the status with the new offset.
  The neighbor now converts a record with the report from before its first byte.
- Sweep seed 31144 lost two trips to the new code. While the round trip is negative the minimum follows every cell, and I summed its falls without its
  rises. A clock that was 0.5% fast thus raised a report by 36 ms.
- The same seed showed an older fault. After a clock fault the filtered round trip is too short, and the latency limit follows it up only with timely cells. A cut in that
  time left the link `high_latency` for 50 s a millisecond. The limit now also follows the slew during an outage.
