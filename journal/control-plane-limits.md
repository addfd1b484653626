# The control plane on thin and long lines

## Problem

Five scripts of a model tester stopped admission while the leader was idle ([14.2](bugs/14.2-fixed-timeouts-and-page-sizes.md), [14.3](bugs/14.3-distant-home-taken-for-overloaded.md),
[13.5](bugs/13.5-leg-queries-take-the-receipts-capacity.md)). Each met a constant that assumed a size, a rate or a distance.

## The constants, and what replaced them

| Where | Constant | It assumed | Now |
|---|---|---|---|
| Client | 15 s for an operation | All pages of a list within 15 s | Each page restarts it. For a put it stays the application's own deadline |
| Client | Retry after 50 ms | Nothing: one attempt is outstanding | Unchanged |
| Client | 400 ms of silence moves a request to the other home | A home on the site's LAN | Unchanged |
| Edge | 16,384 operations and 4 lists for an endpoint | Memory only | Unchanged |
| Edge | 1 s before an installed flow is granted without a planner | A round trip under 1 s; otherwise the other home answers, which is right too | Unchanged |
| Edge | Every unconfirmed leg queried each 300 ms, and 1,024 notices a second, beside the receipts | 30 B/s for each leg | Other channels; a repetition waits for the previous one |
| Edge | 1,024 moves a second | 10 kB/s | Last in the queue, and never queued twice |
| Agent | 5 s for an operation from its arrival | Queue, round trips and page within 5 s: 20 kB/s for a list | Restarts at its acceptance, with each earlier result, and while a page arrives |
| Agent | 2 s for a submission, from its queueing | 16 requests of 256 operations: 200 kB/s | 2 s of silence |
| Agent | 16 requests of 256 operations, in order of arrival | The same, and a round trip of about 100 ms | A window in bytes; trips have their own |
| Agent | 4 to 32 s for a registration | 3 to 25 kB/s | 4 s of silence |
| Agent | 5 s plus 1 ms a byte for a report of clients | 1 kB/s | 5 s of silence |
| Agent | 1 s for a circuit's witness | A round trip under 1 s | 1 s of silence |
| Agent | 64 batches held for a network version | 16 requests in flight | The largest windows |
| Agent | A grant waits 500 ms for keys | A round trip between the homes under 500 ms; the flow otherwise starts `down` | Unchanged |
| Transport | A long reply lasts 5 s plus its size at 10 kB/s | 10 kB/s and an empty queue | 5 s of silence |
| Transport | One FIFO for each channel | No long message | The head of a reply, and trips, go first |
| Transport | First window of 12 or 64 packets, growing to 768 | 10 kB/s and 115 kB/s, since a link drops a record after 2 s | By the path |
| Transport | First probe after 80 ms | A round trip under 80 ms | The path's round trip, if longer |
| Transport | At most 768 packets in flight | 230 kB in a round trip | Unchanged: about 1,500 setups a second at 1 s |
| Transport | 2 s for receipts and the homes' other messages | They are useless later | Unchanged |
| Link | 2 s and 4,096 records in a control queue | Senders' windows fit | Unchanged |
| Management | 2 s for status, releases, polls and operator calls; 10 s for logs, events and alarms; 30 s for a page of a version | An empty `Telemetry` channel | The same times, of silence |
| Management | 16 log records, 32 or 128 event rows, 50 flows or 256 reservations in a page | 64 kbit/s within the timeout | Unchanged; no relay's timeout depends on them now |
| Management | `--timeout-s` for each call or page; 16 s for each 20 kB of an upload | The operator's own deadline; 20 kbit/s | Unchanged |
| Leader | 1,024 flows in a page | 100 kB within the timeouts above | 500 ms or three round trips of the path |
| Leader | 16 requests of 64 instructions and 64 results | 150 kB within 20 s, and 10 kB within the 3 s of an egress's silence | A window in bytes; trips have their own |
| Leader | Congested at 128 instructions and 500 ms | A round trip far below 500 ms, and 250 instructions a second | Delay beyond the round trip; [the count stays](bugs/22.22-short-burst-refused-on-a-thin-line.md) |
| Leader | Overloaded at a delay of 1 s or 400 ms | The same round trip | Delay beyond the round trips |
| Leader | 3 s for an egress, 1 s for a stage or a slow relay | A round trip far below those | Plus the round trips |
| Leader | 2 s for announcements, grant checks and client queries; 2 to 64 s for a relay's report | A short reply; 2 kB/s | 2 s of silence |
| Leader | An open without protection waits 500 ms for its receiver's homes | A round trip under 500 ms; the flow is otherwise moved after its grant | Unchanged |
| Leader | 2 s for the reports after a restore, 1 s for their verification | Late relays are served when they answer | Unchanged |

## Decisions

**Progress needs no new format.** A requester must tell a reply that waits in a queue from one that will never come. The first 256 bytes of a reply overtake the queue, which
names its message. After that, any chunk of an earlier message is progress, and there are finitely many. A frame that cancels a reply would have needed a cluster version. Without one,
a request is abandoned only in an outage, in which its reply expires by the same rule; at most one page is sent in vain.

**Sizes come from the declared path, timeouts from the measured one.** The schedules give the rate before the first packet, and the leader needs no sample for each relay. A line that
is fuller than its schedule suggests only makes pages slower.

**Trips use the `Restoration` channel.** Ordering the relay's queue is not enough, because the transport's window and each link's queue are FIFO. That priority has its own share of each link, and old relays accept it.

**The relay refuses too.** At ten times a thin line's rate, the leader sees only a fifth of the opens. [An earlier entry](setup-overload.md) rejected this, since a relay cannot know of earlier attempts.
It now refuses only what no planner has seen, and the library repeats a put that had an earlier attempt. Its clock runs only while the leader accepts operations, so an outage refuses nothing.

## Wrong guesses

All from `control_limits.rs` of the simulator, at 64 kbit/s and a round trip of 1 s unless stated.

| Guess | Result | Change |
|---|---|---|
| A queue of 500 ms beyond the round trip suffices | 7 grants a second at threefold load: the refusals emptied the second stage of the installation | A further round trip: 30 |
| The schedule's rate is the path's | Headers take up to a third. Correcting that alone gained little: 14 and 15 grants a second | Kept, since the windows are otherwise queues |
| The delay-based window finds the rate | It reached 79 packets, the link dropped those that waited 2 s, and 700 flows took 41 s to return | A limit by the path: 21 s |
| 64 packets are a large first window | 400 setups a second at 3 Mbit/s were refused during its growth | Half of the path's round trip |
| The whole delay of opens shows a slow leader | At tenfold load and 3 Mbit/s it admitted 14 s of searches in the first 1.5 s | The search is also judged alone |
| A client's cancellations cost little | After an outage of 20 s on a near line, each sent the whole queue across it to be told `stale`; recovery took 17 s | The relay answers those: 10 s |

## Results

Virtual time. The leader searches 250 routes a second, unless it reuses them. A trip's time is the longest of two opens a second.

| Line | Grants a second at 1, 3 and 10 times the load | Trip, idle | Trip, at 10 times | Slowest refusal | Flows back after a restart |
|---|---|---|---|---|---|
| 64 kbit/s, 1 ms | 28, 31, 31 | 186 ms | 350 ms | 1.7 s | 700 in 18.6 s |
| 64 kbit/s, 1 s | 27, 33, 32 | 2,192 ms | 2,400 ms | 5.0 s | 700 in 21.4 s |
| 512 kbit/s, 100 ms | 199, 262, 251 | 240 ms | 264 ms | 1.5 s | 2,000 in 6.1 s |
| 3 Mbit/s, 1 s | 248, 248, 248 | 2,031 ms | 2,043 ms | 2.4 s | 2,000 in 3.7 s |
| 1 Gbit/s, 1 ms | 247, 247, 247 | 20 ms | 26 ms | 26 ms | 2,000 in 2.0 s, which the client needs to detect the power loss |

A trip's repair after a cut takes 360 and 237 ms on the idle near lines of 64 and 512 kbit/s, and 424 and 249 ms at ten times the load.

## What remains

- The tests overload with telemetry. Alarms and trips are never refused, so past 15 s of backlog they end as `pending`.
- A stall of a home with 100,000 flows is not tested here.
