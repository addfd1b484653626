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
[one series](results-0.3.0/api.md) shows a smaller gain, from 42 to 34 ms, with overlapping ranges.

## Third round: the roofline

Release 0.2.0 delivered 9 of 15 bursts within 40 ms. The table has the CPU time per 128-byte alarm with two copies, from
`perf` samples in the 60 ms around each burst, so it includes receipts. The floors are estimates: 0.15 to 0.3 µs for AES-GCM,
depending on the processor; 0.07 µs for each overlapped cache miss; 0.05 µs for protobuf; and 15 µs for a write that wakes a halted virtual core.

| Stage | Unavoidable work | Floor, µs | 0.2.0, µs | Largest avoidable items |
|---|---|---|---|---|
| Sender, 30 alarms each | 3 misses, 1 write and 2 reads for the 30 | 1.5 | 8.4 | Task switches in gRPC; cold state |
| Ingress | 2 seals, 8 misses, 1 read and 2 writes for 30 | 2.3 | 9.8 | Receipts without prefetching 1.0; four levels of grant |
| Link of the benchmark | 1,500 records of 180 bytes at 47 MB/s | 6 ms in all | | |
| Each egress | 1 open, 4 misses, 1 encoding | 0.6 | 2.6 to 3.4 | Copies through cold queues 0.4; statistics in their own table 0.5; B-tree for a second message 0.3 |
| Of that, gRPC | 3 copies, 1 write for 100 | 0.25 | 0.6 | 16 KiB frames, each a system call |
| Receiver | 2 decodings, 3 misses, 1 clock read | 0.6 | 2.4 | Acknowledgements in batches of 256; two vectors per batch |

Senders and ingresses work in parallel, so egress and receiver set the time. Neither profile had an item above 15%.

| Change | Last alarm of 12,000: median [range], ms | Compared with |
|---|---|---|
| Local fixes, measured only together (below) | 26 [16–45], 10 bursts | 33 [25–42] for 0.2.0 |
| Also mimalloc | 26 [17–45], 10 bursts; 3 MiB more | The row above |
| Also mimalloc with huge pages | 26 [20–32], 10 bursts; 14 MiB more | The same |
| Each home starts with another half, on reserved cores | 21 [20–24], 5 bursts | 34 [23–53] with one home, 15 bursts |
| Also 6 MiB of prefaulted heap | 21 [17–25], 10 bursts | The row above |
| Also mimalloc | 22 [18–33], 15 bursts | The same |

The first three rows and the last three are from two machines, and the second had heavy hypervisor stalls. Allocator, huge pages
and prefaulting were dropped.

**Local fixes.** Requests and events are encoded straight into their stream's queue, and leave in frames of 64 KiB. Records
leave the pacer's ring without their padding. An acknowledged message becomes part of a range, which frees the flow's inline
entry. Latency statistics are in the flow's entry. The ingress reads a one-allocation summary of the grant. Prefetch instructions cover
whole entries, also for receipts and timers. Acknowledgements have a queue for each connection, and wait for the end of a burst.
The profile stayed flat. They mostly move work behind the burst: an egress's CPU time with receipts fell only from 31 to 28 ms,
in one pair of runs on a shared machine in which the new build lacked link-time optimization.

**Two homes as two processors.** Both egresses did the same work in the same order, although the receiver needs one copy. Each
now gives half of the flows a lead of up to 10 ms. That is the gain of a second thread without one, and the receiver also meets
distinct messages first. It does nothing for a single home, so admission does not count on it. A second egress thread was not built:
the receiver costs as much per message, and would remain.

**A hole in admission.** The limit sums each flow's burst over its own bound, which is the test for deadline order, but the
event loop served messages in arrival order. An admitted burst of telemetry with a bound of 1 s could therefore make 40 ms alarms late.
I found this by reading, not in a run. Both queues are now in deadline order. The egress then reorders nonces itself, so the
replay filter, which remembered 8,192 gaps, now keeps all recent ones.

**The benchmark was not pinned.** Its manual said so, but it never reserved cores. The profile showed two event loops on one
core, and sending threads on the cores of real-time threads. On reserved cores the relays of 0.2.0 took 30 [22–57] ms.

## The limit at admission

With fast links, or routes without a hop, the links alone would admit more simultaneous messages than an event loop can pass
on within their bound. The ledger therefore sums a processing time for each relay's ingress and for its egress, over 80% of the bound.

| Cost | Simultaneous 40 ms records | Basis |
|---|---|---|
| 2 µs a record | 16,000 | A guess that the measurements did not support |
| 2.5 µs (0.2.0) | 12,800 | The median burst |
| 4.5 µs | 7,111 | The slowest burst through one home: 52.6 ms for 12,000 |
| Also 40 µs for each endpoint | 3,555 with 400 endpoints | At 7,100 records from 400 connections, one ingress took 28 to 73 ms on a shared machine without link-time optimization. This refused alarms of the generated 1,000-relay grid, which has a relay with 771 endpoints |
| Also 25 µs for each endpoint (chosen) | 6,944 with 30 endpoints, 4,888 with 400 | Release builds on a machine of their own: 400 connections delayed a trip by under 10 ms. The model gives 46 and 64 ms for 8,000 and 12,000 records, whose slowest bursts took 41 and 54 ms |

The ingress had never been measured near its limit. The full-rate scenario needs up to about 6,400 records at one relay and the
400-relay reference grid 1,350, so the cost cannot rise further. [The figures of 0.3.0](results-0.3.0/api.md) include bursts at the limit.

## Not solved

The burst became 1.6 times as fast; the aim was 2. The egress takes about three times its floor.
The limit rests on measurements of one kind of machine, and no
limit covers a host that stalls for most of a bound.
