# An attachment is a link

**Problem.** The relay admitted flows to a proxy's frames by a test that assumes earliest deadline first. The frames served trips by strict priority, streams in round-robin order and each stream in order of arrival, and they policed and dropped nothing.
A model tester showed six ways in which one program then expires another's alarms and trips with no fault ([13.1](bugs/13.1-order-in-the-frames.md)), and six in which the test itself was wrong ([13.2](bugs/13.2-booking-of-the-frames.md)).

**Result.** The frames serve by deadline, and take that deadline from the type that the test uses (`FrameDeadline`). [tick.md](../crates/daemons/flatwire-relay/src/tick.md#the-order-in-the-frames) has the rules.
This entry describes release 0.13.0. [A later one](frames-in-the-bound.md) makes the wait for frames a term of an online flow's bound. [What remains](#what-remains) is current.

## The queues on a trip's path

"Allowance" is the bound's fixed 1 ms at the sender or 2 ms at the receiver, which holds for a message that meets no burst. Rows 1, 2, 6 to 9 and 13 to 15 are from reading the code; this work did not change them.

| # | Queue | Discipline | Term in the proof |
|---|---|---|---|
| 1 | The library's requests (`flatwire-api`, `wire/queue.rs`) | Policed by the library. Trips first, and in order of arrival within each of two classes | Allowance. The proxy drains it at the speed of a local socket |
| 2 | HTTP/2 and the Unix socket to the proxy | In order for each stream. Streams no longer share a connection window | Allowance |
| 3 | The stream's window of 4 MiB (`multiplexer.rs`) | In order. It fills only with the client's own items; expired and excess ones take at most 1 MiB | None |
| 4 | **The frames to the relay** (`scheduler.rs`) | Shaped for each flow, earliest deadline first, with expiry. A sixteenth is guaranteed to what has no booking | Allowance. Admission limits a burst's wait to half of the bound, outside the proof |
| 5 | The attachment's TCP socket | In order; 16 KiB unsent for each frame of a tick, and the frames in flight | Allowance |
| 6 | The relay's requests (`driver/deadline_queue.rs`) | Trips at once, the others by deadline | The relay's booked time |
| 7 | The ingress's policer and shaper | Token buckets | The nominal arrival |
| 8 | The feeder, the pacer's ring, and each link's `SendQueue` | Earliest deadline first, beside the control share | Each hop's budget |
| 9 | The pacer's ring and the relay's records at the egress | Trips at once, the others by deadline | Allowance; the relay's booked time |
| 10 | The relay's events for the client (`wire/queue.rs`), and the stream's window | Trips first. Drained into row 11 in the same tick unless that client has stalled | Allowance |
| 11 | **The frames to the proxy** | As row 4. One copy of a message is booked | As row 4 |
| 12 | TCP, and the stream's inbox in the proxy | In order; only a stalled client fills its inbox | Allowance |
| 13 | HTTP/2 to the client | In order within 256 KiB | Allowance |
| 14 | The library's resequencer and inbox | Flow order | The receiver checks the age here |
| 15 | A gateway's forwarding thread | See bug 13.6 | Outside the bound |

## Design

The unit of scheduling is one request or event, not a client's batch. A *classifier* at each end (`requests.rs`, `events.rs`) splits a batch without copying, and gives each item an `Order` and a `Booking` (`item.rs`).
The scheduler joins neighbouring items of a stream again as it fills a frame, since a concatenation of batches is a batch.

| Question | Options | Choice and reason |
|---|---|---|
| Format | A new ALPN name with deadlines in the chunks; **none** | Only the sender schedules. The old format has two reassembly channels for each stream, named by the urgent flag, and a receiver treats them alike. So any item takes whichever is free, and both ends of release 0.12.0 read the new frames |
| The links' `SendQueue` | Reuse it; **reuse only `TokenBucket`** | It stores link records in a fixed pool, may reorder them, and retransmits. A stream needs lossless order within a flow, items of up to 256 MiB, and a window. The deadline order itself is one `BinaryHeap`. The links' admission test books budgets on a grid for routes that the planner chooses, and `FrameLoad` already was the same demand test for one hop |
| How the proxy learns a contract | From `granted` replies; on a stream of its own; **in the `status` event** | A client may claim a flow that it never opened. In the event, the contract arrives before the client may send, and ends with the stream. Clients skip the field |
| Who answers an expired `send` | The proxy; the relay, for a stub without payload; **the relay, for the whole message in idle bytes** | The proxy cannot know whether an earlier connection delivered it, so its rejection could be false. A stub loses the frame's identity in the event log, and small messages gain nothing. The message therefore loses its booking and its position, and is dropped only if it would fill the window or its answer would come too late |
| Policing | A policer on the sender's timestamps and a shaper, as at the ingress; **only the shaper** | The deadline counts from the time at which the message conforms, so a bunched or greedy flow cannot delay another. Beyond one bound of debt it has no booking. The ingress still rejects |
| Trips | Plain deadline order; a window of an eighth of the bound; **a lead of up to 15 ms** | In plain order a trip waits for a whole alarm burst of its bound, up to 20 ms, where it took the next frame before. The short window needs four times the frames for a trip burst. The lead costs only the trips' rate over 15 ms, and the test accounts for it exactly |
| Claims and announcements | Urgent for trip flows, as before; **no booking until a message follows** | A restarted program has thousands. A message takes only those of its own flow along |
| Spare copies | Book two deliveries; book only the copy of the booked route; **the first useful copy** | Two would double the frames of every protected flow. With only the booked one, a trip would wait behind every burst just when a route has failed |
| Size of the frames | Twice the whole need; **twice the messages' need** | On the generated grid of 400 relays, the first raised 4 relays by a frame (991 against 986 in all). The second changes none, and the highest need is 54% of what can be booked |

**My wrong guess** was that flows other than trips could be limited to 90% of the bookable fifteen sixteenths. An existing test's flow was then refused. They keep 90% of the whole frames, so the reserve for online trips falls from 10% to 3.75%.

## Evidence

`flatwire-attachment/tests/bounds` is the rule's property test. It fills admission at random for 12 seeds, lets every flow send its whole contract with all replies, and adds one of eight kinds of unbooked traffic.
With the multiplexer of release 0.12.0 behind the same harness, all nine of its cases fail at the first seed, and so do five of the six tests of order. The sixth is the trip's lead, which strict priority also gave.

| Cost, from alternating runs in the `dev` profile | Release 0.12.0 | Now |
|---|---|---|
| Queueing and framing of one delivery in a burst of 1,088 flows, three times each | 19 to 20 ns | 437 to 438 ns |
| Part of the frames that trips can book; other classes | 100%; 90% | 93.75%; 90% |

A proxy of release 0.12.0 with a new relay, and the reverse, both carry alarms and telemetry. Each direction has the order of its sending end.

## What remains

In order of importance.

1. **The term for circuits, and their refusal**: [the later entry](frames-in-the-bound.md#what-remains).
2. **Book pings** ([21.1](bugs/21.1-pings-are-not-booked.md)).
3. **Book the classification.** It takes the relay's event loop about 0.4 µs for each event of a paced client, a sixth of a record's booked time, which only the relay's reserve covers. Every replica applies that test,
   so a further term needs a cluster version and a rebuilt load. Passing the decoded event to the classifier in place of its bytes would shorten it.
4. **The library's queue (row 1) and a direct TLS connection** still serve trips first and the rest in order (known issue C3). Only a slow connection without a proxy shows it.
5. **The simulator** models an attachment's ticks but not its bytes. Drive `Multiplexer` from it, so that the property holds from end to end.
6. Once release 0.12.0 is no longer supported, delete `has_contracts`, and the flags `is_urgent` and `has_alarm`. After 0.13.0, delete `has_incoming_contracts` and the two default channels.

Begun messages, acknowledgements, session requests and the proxy's mutexes are [21.2](bugs/21.2-unbooked-items-delay-messages.md).
