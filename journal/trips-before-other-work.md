# Where a trip can still queue

## Problem

The event loop of 0.2.0 served trips first, yet in an alarm burst a trip took up to 10 ms instead of 1.5, and on starved
hosts far longer. I listed every queue between the two applications, and timed each kind of work in the event loop.

## The event loop's own work

One full-rate run with temporary instrumentation, summed over 12 relays, setup of the permanent flows included:

| Work | Items | Total, ms | Longest item, ms |
|---|---|---|---|
| Outputs of the control layer: installs, replies, receipts | 481,220 | 1,953 | 0.8 |
| Batches of requests | 89,063 | 985 | 0.9 |
| Reading the pacer's ring, with its trips | 330,774 | 610 | 1.2 |
| Control records | 133,310 | 542 | 1.0 |
| Timers of the edge | 329,695 | 488 | 0.4 |
| Batches of message records | 32,734 | 363 | 0.8 |
| Acknowledgements | 61,046 | 265 | 0.2 |

No item is long enough to explain a slow trip, so control work stayed on the event loop. In the storm 45% of the loops' CPU time is in
the kernel, most of it for waking and switching threads, and 19% is in HTTP/2 and the runtime.

**Setup latency is not spent in the relay.** A control record waited 9 µs on average in the event loop's queue, and at most 1.6 ms. The median
setup took 83 to 98 ms in every quarter second except the three after the crash, also in the one with the alarm burst.
The simulator, which charges no CPU time, needs 44 ms for the same scenario. The other 40 to 50 ms were not traced; the planners
run at normal priority on the cores of real-time threads.

## The queues outside the step

| Queue | Wait in 0.2.0 | Change |
|---|---|---|
| A client's requests, and a relay's events | All earlier items of the stream | Two priorities |
| HTTP/2 window of the events | Up to 2 MiB, or 12,000 alarms | 256 KiB |
| An application that takes alarms on a single-thread runtime | Until its inbox was empty | `receive` yields every 200 µs |
| Commands that wait for the pacer's ring | All earlier records | Requests stay in their queue, where a trip overtakes them |
| The runtime's tasks | Reads or writes of all ready connections | 8 reads and 16 writes for each step; connections with trip flows are exempt |

The last was the one that showed: with 400 connections at one ingress, the slowest trip of three runs took 8.3 to 9.7 ms, also to a receiver without alarms.
After the change it took 2.5 to 2.9 ms, but with 200 connections at each of two ingresses and on a steadier machine.

## Tried without a gain

Single full-rate runs; the figure is the slowest alarm of the burst on two seeds.

| Variant | Slowest alarm, ms |
|---|---|
| Neither | 36, 22 |
| The load driver divides large groups of devices among its threads | 35, 28 |
| Also telemetry deliveries wait 4 ms to share writes | 31 |

The load driver's own bookkeeping did count toward latency: 38 of its 235 ms of CPU time around the burst were in the replay logic, mostly
a name lookup and cache misses on the scenario. It now prefetches those. Its timestamps and threads are unchanged.

## What remains

The event loops take as much CPU time as in 0.2.0, in calm and in the storm: outside a burst, wake-ups set the cost.
A trip shares a connection's socket buffer and HTTP/2 window with that connection's alarms. An event loop that waits for a
core delays every trip, and no order of work inside it helps.
