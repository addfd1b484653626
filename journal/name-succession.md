# A name is one ordered flow with one sender

## Problem

A name gets another flow identifier at each close and reopen, each replacement and each new circuit. Order, fencing and release were
kept for each identifier, with exceptions for some of these steps. [Five bugs](bugs/7.1-order-and-fencing-follow-the-name.md) lay
between the exceptions. Two constraints came from earlier bugs: a sender with the old specification must lose nothing when a row
grows (1.5), and must get its flow back without a planner.

## Options

| Option | Verdict |
|---|---|
| Keep a replaced circuit until a client opens its successor, and repeat `AdoptCircuit` until it succeeds | Fixes 7.3 only. 1.7 has no safe fix while a running circuit is in no stored version ([why](bugs/1.7-protected-circuit-delivers-nothing.md)) |
| Change a circuit in place, under its identifier | The ledger, the fragment size and the receiver all assume that a flow's specification and bound are fixed |
| The ingress maps the old identifier to the new flow | Works for every sender. But two homes switch at different times, so one message travels under two identifiers, and a receiver that uses gRPC directly would take it twice |
| The library moves when it has no outstanding message | Receipts come in batches 100 ms apart, so a flow with 10 messages a second is never idle |
| The library moves, and waits for the old flow's bound | Rejects trips for that time, with no fault |
| The leader delays each reopen by the closed flow's bound | Needs a planner, so it does not cover circuits. Also delays opens that have nothing to wait for |
| **The library moves at once, and continues its sequence numbers** | Chosen |

None of the rejected options was built; each fails on the argument beside it.

## Design, and what each part fixes alone

| Part | Fixes |
|---|---|
| A home indexes claims by name, and forwards the name with a claim | 7.2 |
| `Claimed` states the drain time over all flows of the name | 7.1, with both homes in reach |
| `Claimed` states the largest bound of the name's other flows, for which a sender waits if a home does not answer | TS2, and 7.1 at one home. Both homes hold every flow of their endpoint until its bound and 1 s after the close, so the grant needs no new field |
| The receiver shares one order among the flows of a name | Safety if the homes have restarted. It replaces the gateway's filter |
| The library follows a circuit that covers its contract, and an open of such a contract attaches to the circuit | 1.7. Every running circuit is then in the stored version, so `ReplacedCircuits` and its 205 lines are gone |
| The leader closes a predecessor 5 s after it first sees it beside a circuit | 7.3. `AdoptCircuit` is gone |

A message on the new flow names its predecessor on the old one in the existing header field. The receiver releases it at once if that
predecessor was the name's last delivery. Otherwise it holds it until the predecessor is released or has expired. A receiver
of an earlier release always waits for the expiry, so it also keeps the order.

The home answers a covered open with the requested specification, not the circuit's. The session thus knows what its application
needs, and follows a row that grows and then shrinks again.

## Costs

- A sender that the new circuit does not cover used to run on for good. It now ends after 5 s. So does a sender that uses gRPC
  directly or an earlier library, unless it opens the name again.
- One uncontended mutex for each received message, and one index entry with the name for each claim.

## Wrong guess

The first plan closed the predecessor in the commit that puts the circuit into effect. A running sender then has no time to start
on the circuit, and loses the trips of a few round trips.

## What an open reports holds as long as its handle (X5, X6, X7)

| Bug | Cause | Rule |
|---|---|---|
| X7: 4 of 22,757 deliveries were past the reported bound. The sender had requested 800 ms, attached to a circuit of 480 ms, and moved to one of 640 ms | A move was judged against the request | A session keeps the shortest bound that its opens reported, and moves to no longer one |
| X6: the second open of a circuit shrank the first one's messages | The later specification replaced the earlier | A session's specification only grows. The circuit covers both opens, and so their union |
| X5: after a move to a shorter bound, a message in flight failed | A receiver holds a message for its predecessor only within its own bound | The move waits until no new message would expire before an unresolved one |
| X5: `publish --dry-run` did not name the sender that an added row ends | It compared rows with rows | It compares new circuits with the open flows |

Receipts come 100 ms apart, so a sender of 10 messages a second always has an unresolved one. After 3 s it moves and pauses until they are resolved, which takes one delay and one receipt.
That sender used to lose nothing if its old route was in fact faster than the new bound, and now gets rejections unless it calls `wait_for_capacity`. A rejected message can be sent again in order, and an overtaken one cannot.

| Not built | Reason |
|---|---|
| Report the requested deadline as the bound of a covered open | The sender would follow more circuits, but lose the tighter bound that it really has |
| Hold the new messages, and give them a later origin | The receiver's `age_ns` would understate their age |
| Send on both flows during the move, or mark messages that keep the old bound | Lossless for a busy sender too. Either needs one resequencer for all flows of a name, and the second a header bit |
