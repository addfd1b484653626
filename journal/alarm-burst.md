# 12,000 simultaneous alarms through the API

## Problem

The simulator delivers every alarm within 10 ms, but it charges nothing for CPU. On real processes
(`flatwire bench api`), with all alarms going to one receiver, the last one took 55 to 142 ms. A profile
showed the egress relay's runtime thread saturated, with almost half of its time in cache misses on
the B-trees and entries of flows and messages.

## What was tried

Time of the last alarm, in 15 bursts from three runs on an idle 32-core machine.

| Version | Median [range] | Within 40 ms | Relay memory |
|---|---|---|---|
| Before (325d45c) | 72 ms [55–142] | 0 | 60 MiB |
| The three changes below (603037e) | 43 ms [33–73] | 6 | 63 MiB |
| Also huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 46 ms [38–68] | 4 | 75 MiB |

1. The client sends the acknowledgements of a burst in shared requests.
2. The egress and the receiver hash their flows, and an egress flow holds its own messages.
3. The relay defers acknowledgements and statistics, for at most 50 ms, while messages wait.

The changes were measured only together. Huge pages were a wrong guess: the misses looked like TLB
misses under nested paging, but only memory grew.

## Second round: overlapping the cache misses

The egress still spent most of a burst in a few hash lookups and pointer loads, at up to 1 µs each. A test program
read 12,000 entries once, in random order, after 300 ms of sleep. Time per entry:

| Layout | Each address depends on the last load | Independent loads |
|---|---|---|
| Spread over 40 MB, like the relay's heap | 650–710 ns | 59–71 ns |
| The same on huge pages | 200–310 ns | 14–34 ns |
| Packed in 3 MB | 205–300 ns | 20–34 ns |

So the guess about nested paging had been right, but overlapping the misses gains more than huge pages or
packing, and costs no memory. The changes:

1. Ingress, egress and receiver read the entries of a batch of up to 64 messages in a tight loop before they
   process any. These are plain loads, since only `flatwire-sys` may have `unsafe` code.
2. An egress flow is one allocation that holds its first message, and payloads share 4 KiB chunks. Each destination has
   its own chunks, so that a stalled receiver cannot keep other receivers' payloads allocated.
3. Flows are described to the receiver when they are installed or it subscribes, not with their first alarm.
4. The egress's expiry timers wait for the end of a burst, for at most 50 ms.

| Version | Last alarm: median [range] | Within 40 ms |
|---|---|---|
| Release 0.1.0, on a machine with other load | 64 ms [56–97] | 0 of 5 |
| The single allocation and change 3, in the next minute | 67 ms [50–91] | 0 of 5 |
| Changes 1 to 3, idle machine | 37 ms [25–47] | 12 of 15 |
| Also change 4 and pinned event loops | 31 ms [22–43] | 11 of 15 |
| The same with huge pages and a 32 MiB heap increment | 31 ms [20–61] | 14 of 15; 98 MiB instead of 61 |

Removing allocations and one lookup gained nothing by itself: a boxed entry is one more dependent miss. Huge pages
were again not worth their memory. The rows come from differently loaded machines. The final comparison in
[one series](../docs/performance/api.md) shows a smaller gain, from 42 to 34 ms, with overlapping ranges.

## The limit at admission

Admission tested only links. With fast links, or routes without a hop, it would admit more simultaneous messages
than an event loop can pass on within their bound. The ledger now also sums, for each relay's ingress and for its
egress, 2.5 µs for each fragment of a burst over 80% of the bound: 12,800 alarms at 40 ms. The first value, 2 µs,
allowed 16,000, which the measurements did not support.

## Not solved

The margin is not wide, and some bursts still exceed 40 ms. The limit is fitted to the median on this hardware;
it is no worst-case bound. In a profile, the 8 threads that stand for 400 devices need 10 to 15 ms to send, and the
egress and the receiver's thread are both saturated. The egress's largest item is copying, presumably of records out of the
pacer's ring. Several egress threads were not tried, because the one receiver, which decodes both homes' copies,
would remain.
