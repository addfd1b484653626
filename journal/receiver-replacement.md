# Replacing a stalled receiver

## Problem

A relay fences the old receiver with an event on its stream. A stalled process finds that event behind the messages that
were already in its socket. Release 0.2.0 suspended deliveries when the ping timer was over 100 ms late, which left stalls
under 350 ms undetected, and its manual named one consequence: reordering.

Scripted tests in virtual time (`crates/core/flatwire-edge/tests/delivery/replacement.rs`) showed three on that release:

| Broken part of P3 | Condition |
|---|---|
| Order: the old process takes message n after the new one has taken n + 1 | A stall of 29 ms with a bound of 40 ms |
| Exactly once: both take the same message | The successor reaches one of two homes, and the predecessor reads the other home's stream before the fence |
| Truthful outcome: the sender gets `not_delivered` for a message that the successor took | The same, and the predecessor's copy has expired |

## Options

Only the last two were built.

| Option | Assessment |
|---|---|
| A shorter stall threshold | Any threshold leaves shorter stalls, and needs more pings |
| A round trip before each delivery | Doubles the API hop of every trip, and a paused home would block the other's messages |
| The successor waits until the predecessor confirms the fence or its stream ends | A host that loses power together with one home would block its standby for the 20 s of the keep-alive, and a hung process forever |
| The successor holds each flow for its bound | Restores order from the age check alone: everything that the predecessor got has expired by then. It loses no owed message, since those were sent at least 20 ms after the fence. It does not prevent duplicates |
| A lease, renewed by the existing pings | The predecessor can do nothing 850 ms after the fence, whether or not it has read it. Alone it would cost every restart 850 ms of trips |

**Choice.** Both. With an answer from every home, the successor holds a flow for the shorter of its bound and the lease.
With one home missing it waits out the lease before it reports ready. Both rules compare durations on clocks that P3
already assumes, so neither has to notice a stall. No message on the wire changed.

A receiver without a valid lease also withholds its `not_delivered` statements. It sends them if the lease is renewed and
drops them if it is fenced.

## A fence that dies with its relay

The independent check broke the first version in 1 of 10 replacements, by restarting both homes while the predecessor was
paused. The unread fence was lost with the streams, the restarted relays accepted the predecessor, and its renewed lease
let it take two old messages. I had treated a lease as a statement about the whole session, but a home can vouch only for
the time since it started. Each lease now carries that time, and the receiver drops what precedes all of them without a statement.
A dual-homed receiver loses nothing when one home restarts, because the other still vouches.

## Cost

- A trip sent within 20 ms of a new receiver's `Ready` waits for up to 20 ms.
- A receiver that starts while one of its homes is down is ready 870 ms after its predecessor's last contact with the other.
- A receiver that resumes from a long stall while one home is silent waits 400 ms, because that home's fence may be
  unread. Release 0.2.0 took its messages after one round trip to the other home, and had a test for that. The test's
  history is indistinguishable from that of the duplicate above, so it was split in two.

## What remains an assumption

A receiver whose stream to a home has ended, or has left three pings unanswered, continues on the other home alone. If a
successor reaches only the first, both deliver. Excluding that needs a majority of homes, so no receiver could survive the
loss of one of two.
