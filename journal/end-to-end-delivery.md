# End-to-end delivery

The problem: exactly once, in order, never late, with a truthful outcome, when both ends may have two home relays, any
process may stall or restart, relays store nothing and no two clocks agree. Unless a number is given, the rejected
options below were rejected by argument and not built.

## Order is restored in the client library only

The starting design ordered at the egress and again in a dual-homed client. If egress 1 lacks message n and egress 2
lacks n + 1, egress 1 then holds n + 1 for almost the whole bound, although the client could have had both at once.
The egress now only reassembles and removes duplicates, and there is one resequencer. The cost: a client in another
language must bind the Rust core or reimplement it.

## A predecessor distance instead of receiver-side gap state

A receiver that restarts mid-stream, or that follows a message lost an hour ago, cannot know whether n - 1 is still
coming. Waiting costs a sporadic trip nearly its bound; not waiting can drop the only copy on the slow route. The sender
knows, so each message says how far back the latest message that may still arrive is (5 bits). A sole ingress rewrites
the field to link past its own rejections. Two ingresses cannot, because the other may have accepted.

## Sessions are random and ordered by age

| Option | Why not |
|---|---|
| Wall-clock start time | A clock set back fences the new sender. |
| Ingress incarnation and counter | Two ingresses give no common order when one is down. |
| A ledger entry for each session | A sender could not restart without a planner. |

A session is a random 62-bit start of the sequence numbers, so it costs no field of its own. Relays compare sessions by
start time, converted to their own clock, which survives their restart.

The seeded fault test (`crates/core/flatwire-edge/tests/delivery/random_faults.rs`) found two reorderings in my first version,
which passed every scripted ordering test:

- Seed 136: three sessions within one bound. The third waited for the second's messages, of which there were none, and
  overtook the first's. The drain time is now inherited.
- Seed 503: two senders that each reached a different home, so neither was fenced. I had written this down as an
  assumption. It was cheap to remove: the receiver fails a message of another session unless it was certainly sent
  after the last released one. Ages are overestimated, so a new session now starts 20 ms after the drain.

After both fixes, 8,000 seeds (997,871 messages, 614,050 confirmed) showed no violation. Two *receivers* without a common
home remain an assumption; the alternative is that no receiver can start while one home is down.

## `not_delivered` is a statement about copies

An egress without a receiver cannot say that a message was not delivered: the other egress may have delivered it. It
says only that it discarded its own copy, and only if the message is younger than both its boot and its memory of
earlier copies. The sender reports `not_delivered` when every copy is accounted for.

## Policing by the sender's timestamps, then shaping

Policing on arrival rejects a conforming sender whenever the relay stalls. Trusting the timestamps lets a sender exceed
the booked demand. Using `origin + 1 ms` as the nominal start makes a trip overdue after a hand-over of 1.1 ms, so that
it queues behind telemetry. The ingress therefore polices the timestamps and passes the nominal starts through a second
bucket that rejects nothing. A late or dishonest sender delays only itself. The bucket runs 500 ppm fast; otherwise a
GPS-locked source at exactly its peak rate would use up the 10 ms tolerance within minutes.

## Envelope: 35 bytes

Full-width fields would take 50 bytes: ingress 2, key 1, nonce 8, flow 8, session and sequence 12, leg, distance and
fragment 3, tag 16. The flow identifier is cut to a 20-bit hint and authenticated whole. Deriving the nonce from the
sequence number would save 4 more, but a client could then force nonce reuse in a key that other flows share. The
`aws-lc-rs` AEAD interface that we use has full-length tags only.

## Receipts list ranges

A cumulative "all up to n" cannot say which messages failed, and is wrong across a receiver restart. Receipts are ranges
with a verdict, on the reliable control transport, batched for each pair of relays.

## A host that loses power closes no stream

I first pinged every 2 s, enough for the clock offset. The simulator cuts power in half of its relay crashes, and 15 of
600 seeds then missed an owed message, for three reasons:

| Cause | Fix |
|---|---|
| An idle receiver stayed on its half-open stream for up to 2 s after its relay was back. | Receivers ping every 250 ms. |
| A sender saw no change of state for up to 6 s. | An unanswered message or ping marks the home down after 400 ms. |
| A restarted egress had links but no grants, and its routes counted as in service. | Link state marks a relay as starting until it has read its flows. |

Idle senders ping every 500 ms, the longest interval that reports `down` within 1 s. Withholding the message
key until the egress is ready would not have fixed the third cause, because the ingress still holds the old key.

A later sweep failed 4 of 2,400 seeds, for two reasons:

- The egress unlinked a message from a predecessor that arrived before the receiver *subscribed*. After an egress restart
  that is also true of a continuing dual-homed session, which then failed a message still in flight to its other home.
  The test is now whether the predecessor arrived before the session *started*.
- An ingress used its key from the egress's previous boot until the new handshake ended. A key is now stale from the
  moment that its peer is seen starting. That missed a relay that restarts twice while starting (seed 1615), so a relay
  also stays starting for 200 ms after it has read its flows.
