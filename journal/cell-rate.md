# Cell rate on one core

The goal is a million 512-byte cells a second each way. Release 0.1.0 carried 341,000 full ones. "Idle host"
figures are three runs on a 32-core AMD EPYC virtual machine that ran nothing else. "Busy host" figures
were taken beside compilers, and only guided the work.

## Roofline

A cell is sent once, received once, sealed and opened. `io-paths/run.sh` measures the kernel's part: both
ends of a veth pair on one core, with separate packets in between. Idle host, ns per cell:

| Send | Receive | 27 cells per call | 64 cells per call |
|---|---|---|---|
| `sendmmsg` | `recvmmsg` | 4,319–4,745 | 4,209–5,107 |
| `sendmmsg` | GRO | 4,772–5,146 | 4,785–4,961 |
| GSO | `recvmmsg` | 1,679–2,155 | 1,612–1,752 |
| **GSO** | **GRO** | 955–989 | 839–880 |
| GSO | GRO with `rx-gro-list` | 997–1,272 | 882–921 |
| GSO with `MSG_ZEROCOPY` | GRO | 2,333–2,582 | 2,237–2,298 |
| GSO through io_uring | GRO in the same system call | 989–1,155 | 945–1,146 |
| `AF_XDP` (veth offers only copy mode) | `AF_XDP` | 1,567–1,691 | 1,578–1,922 |
| `AF_XDP` | GRO | 3,056–3,191 | 2,940–3,806 |
| GSO | `AF_XDP` | 1,008–1,208 | 957–1,068 |

Nothing beats plain GSO and GRO, so the relay uses nothing else. I expected `AF_XDP` to win at least on the
receiving side, but the sender has by then built one kernel buffer per packet. io_uring saves system calls, of
which GSO leaves almost none. The XDP test runner's live-frames mode transmits without such buffers; the host
refused that call, so it is unmeasured. It would also need `CAP_BPF` and bypass the firewall. A card with UDP
segmentation or zero-copy `AF_XDP` would move the limit; none was available.

I timed the user-space part by driving nine forwarders in one thread without sockets (busy host, best of
five runs, ns per cell):

| Cells | Open and route | Fill and seal |
|---|---|---|
| Empty | 121 | 153 |
| Full, 2.7 records | 241 | 237 |

AES-GCM is about half of the full figure, and a record costs about 40 ns on each side. So a full cell needs
1.3 µs at best, and one core can pass 750,000 a second. **The goal is out of reach on veth even if user space
were nearly free.** Three things separate the relay from that roofline:

| Cause | Size | Limit with full cells |
|---|---|---|
| Between two cores the kernel takes about 1.15 µs, not 0.84 | 0.3 µs | 610,000 |
| A real-time thread must sleep, and each sleep costs 20 to 40 µs more | 9% | 560,000 |
| The same code runs up to 1.8 times slower in some runs, presumably while the core's other hardware thread is busy | | 310,000 to 560,000 |

The last row decides the result, because a rate counts only if the pacer is never more than 1 ms behind for 1%
of a trial.

## Overload that did not end

The first version carried 215,000 full cells a second with 61% of the core, yet collapsed at 250,000 (busy
host). The causes, in the order found:

1. **Page faults and cache misses in the record pool** were about 40% of the profile. Sent records stayed
   42 ms for retransmission, 1 MB per link. Status messages now acknowledge cells, and the pool is
   prefaulted. Rescanning the queue for overdue records was another 13%; the scan no longer touches records.
2. **Catch-up slots left empty.** All their cut-offs had passed, so the pacer sent its whole backlog
   without reading.
3. **It then read too much.** One GRO batch holds 32 slots, so the backlog moved from the socket into the
   pool, and receiving took 70% of the core. Offered 815,000 records a second, it forwarded 137,000. Reading
   only as much as it sends raised that to 719,000.

Only the third was measured by itself. Prefaulting made the first slots 6 to 15 ms late, so a link's
schedule now starts with its first cell.

## A backlog makes cells dearer

A pacer that has fallen behind needs more time per cell than one that keeps up, so near its limit it does not
recover. Each change was timed by itself without sockets (busy host, ns per cell, best two of five runs):

| Change | Situation | Before | After | Kept |
|---|---|---|---|---|
| Prefetch the free pool entry that is used four records later | 11 ms round trip, receive | 340, 351 | 260, 272 | yes |
| The same | no propagation delay | 247, 254 | 241, 242 | |
| Prefetch the next record of the deadline queue | about 8,000 queued records a link, fill | 734, 816 | 552, 601 | yes |
| Compare queue entries as one 128-bit integer | the same | 591, 668 | 541, 604 | no: within the noise |

In `bench relay` on the idle host, whose links have no delay and short queues, neither prefetch changed the CPU
time measurably. A profile of the overloaded relay also showed 7% in retransmission requests, each of which
scanned the send history to its end. The scan is now bounded by the longest record in the history; that change
was not timed by itself.

## Result

Run alternately on the idle host, 0.1.0 sustained 304,000 to 393,000 full cells a second, and the new pacer 378,000
to 400,000. An hour later the new pacer gave 304,000 to 356,000. The host's speed varies by more than the changes
gain, so no higher rate is claimed. In between, a first version of the send gate had given 267,000 to 289,000: it
spread the send calls up to the next cut-off, and left no slack. A busy relay's calls now end earlier.

**Open:** at 200,000 a second, full cells were late far more often than empty ones, while a probe on another core
saw nothing. Untested suspects are page faults when a backlog grows the record pool, and takeovers by the standby
thread, since one read of full cells lasts longer than its takeover delay.

## Memory under churn

A relay with 3,000 flows reached 82 MiB while other flows opened and closed 5,500 times a second. It was no
leak: the peak was the same after 50,000 and 500,000 flows. The first explanation was that an egress keeps each
closed flow, with its grant, for the bound plus a second. Dropping the grant left 73 MiB (busy host, one run,
with a faster planner).

A heap profile then showed 13 of the 23 MB that churn allocates in the event log's writer. On each rotation it
read the full segment back to learn that it was full, and it converted a second's entries to rows before it
wrote the first. It now checks the file's length and converts one entry at a time, which gave 63 MiB. Three later
runs peaked at 56 to 60 MiB, against 76 to 81 MiB for 0.1.0. What remains follows the churn rate: closed flows (5 MB) and a second of log entries with their grants (7 MB).
