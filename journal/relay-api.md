# The relay daemon and its API

## Problem

A message's age runs from one application's `send` to another's `receive`. Every queue between those calls
and the state machines either hides age or adds delay. One relay also serves thousands of endpoints, any of
which may stop reading or flood.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| How gRPC tasks reach `RelayCore` | They lock it and call it. The runtime has one thread, so the mutex is never contended, and HTTP/2 flow control is the only request queue. | A channel to one task: a second queue to bound, and to share fairly. |
| How the application reaches `EndpointCore` | The same. `receive` checks the age and acknowledges under the lock, as it returns. | A task that fills a channel of deliveries. A message could then expire in the channel after it was confirmed. |
| A client that stops reading | Its queue is limited in bytes. At 16 MiB it is freed and the stream ends; the library reconnects and resumes. | A limit in events: a count that holds 30,000 simultaneous alarms allows about 500 MB of 16 KiB messages. Dropping single events would break the protocol's ordering. |
| A client that floods | Its task yields after each batch of at most 64 requests. | |
| Logs | A token bucket for each log statement, and a writer thread. | One bucket for all: a flapping link would hide every other line. |
| Trip record | The runtime queues identifiers; a thread resolves names, writes and syncs once a second. | A sync for each trip puts the disk on the message path. The price of the choice is the last second at a crash. |

The first and fourth rows were later revised: a stream now reads ahead into a bounded queue, so that
[trips can overtake](trips-at-full-rate.md).

Anonymous memory of a relay in a four-relay test network, test profile, one run: 2.1 MB idle, and 36 MB with
3,000 attachments on one connection, so about 11 KB each. The latency of the API hop was not measured alone.

## Tests that survive host stalls

The process tests declare 50 ms of latency on loopback links, retry until a message is confirmed, and then
check the whole history for duplicates, order, age and contradicted outcomes. The first 13 passed on their
first run with the load average near 100 on 32 cores.

## What went wrong

- Listing the relay's own account with the `observer` role locked out the local planner, whose socket required
  `operator`. A policy test hung on it. The planner socket now always accepts the relay's own account.
- With the relay's log filter, a planner printed openraft's internal state at `info` on every election. The
  default filter now has `openraft=warn`.
- The library counted a `FlowSender` when the open's future was polled, but the session starts earlier. A
  cancelled open therefore kept its session, and dropping an old sender in that interval ended the new
  one. The count now starts under the lock that completes the open, and a pending open holds it.
- "Pinned, with no expiry" was true only of the relay's side. The client used the pinned certificate as a
  trust root, which checks the wall clock; our own certificates hid that by being valid from 1970 to 9999.
  A test with a certificate for 1990 failed with `certificate expired`. The client now compares bytes.
- Both ends read certificates once, so a rotation needed a restart of the relay and of every client.
- A paused receiver that had been replaced took earlier messages from its socket before it read the fence, after
  its successor had taken later ones. The independent check found it, also in 0.1.0. [A lease](receiver-replacement.md) now prevents it.
