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

## Not solved

The target is not met. The first burst is the slowest on median; it also describes 9,000 new flows to
the receiver. Describing flows when they are installed, and several egress threads, were not tried.

Memory under short-lived flows was seen only over 30,000 of them, in one run on a busy machine before
these changes: with 12,000 other flows open, it rose from 57 to 66 MiB over the first 12,000 and then
stayed there.
