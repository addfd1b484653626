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

## Release 0.2.0

Run alternately on the idle host, 0.1.0 sustained 304,000 to 393,000 full cells a second, and the new pacer 378,000
to 400,000. An hour later the new pacer gave 304,000 to 356,000. The host's speed varies by more than the changes
gain, so no higher rate is claimed. In between, a first version of the send gate had given 267,000 to 289,000: it
spread the send calls up to the next cut-off, and left no slack. A busy relay's calls now end earlier.

Lateness at 200,000 a second is in [late-cells.md](late-cells.md).

## Where a saturated core's time goes

I expected to find spinning between calls and unused parts of the period. There are none: at its limit the pacer was 92% busy, and the
rest is the forced sleep. So I cut the cost of a cell. On the idle host (EPYC family 25) a full one took 2.1 µs: 0.92 to send,
0.66 to receive and 0.53 to fill. A profile put about 0.5 µs in AES-GCM and 0.45 µs in the handling of records. Nearly all of the rest is
the kernel, spread over dozens of functions. On another such machine the send call alone took 1.2 to 1.6 µs a cell.

Records, timed without sockets (busy host, family 26, 54 cells a slot, ns per cell for receive + fill, 2nd percentile of the rounds in the best of four runs):

| Change | Deadlines in order | Mixed budgets | 1,000 queued a link | Both |
|---|---|---|---|---|
| 0.2.0 (empty cells: 154 + 145) | 300 + 250 | 301 + 256 | 301 + 380 | 320 + 495 |
| A sorted ring in front of the heap | 307 + 200 | 333 + 198 | 308 + 223 | 351 + 426 |
| + inlined encoding and decoding | 265 + 203 | 294 + 205 | 271 + 230 | 311 + 440 |

The ring helps most with a backlog in order, which is what a stall leaves in the benchmark. With mixed budgets and no backlog it gains little.

Ciphers, ns to seal and open 488 bytes (busy host, family 26, best of 101 batches):

| Library | With AVX-512 | Note |
|---|---|---|
| `aws-lc-rs` 1.20 | 274 | 581 with AVX-512 masked, in a run in which `ring` took 479 |
| `ring` 0.17.14 | 350 | Uses vector AES with AVX2 |
| `graviola` 0.4.6 | 591 | |
| `aes-gcm` 0.11.1, default flags | 2,429 | |

Family 25 has no AVX-512. There, in three alternating pairs of saturated runs, `ring` took the ratio of receive and fill time to send time with
empty cells from 0.90, 1.12 and 0.78 to 0.72, 0.78 and 0.68, which is at least 5% of a cell. The cipher now picks the library by CPU.

The maximum rate did not rise measurably. Three alternating runs on a busy host gave 289,000 to 356,000 without link-time optimization,
against 304,000 to 400,000 for 0.2.0 with it, and one run on an idle host gave 341,000. Trials failed with the core only 70% to 80% busy,
so brief slowdowns decide the result, not the mean cost. I left the search's 6% resolution, which is far below that spread.

The goal stays out of reach: the send call alone takes about the whole microsecond.

## The cost of a slot and of a wake-up

With eight links of one cell and `insecure_coalesce`, the pacer took 45%, 15% and 8% of a core at periods of 250, 1,000 and 2,000 µs
(idle host). That is 10 to 15 µs for each slot, and 30 to 35 µs for each wake-up.

| Part | Cost | Outcome |
|---|---|---|
| Decoy sampling, noise and their random numbers | 0.7% of a core at 32,000 calls a second (busy host); `powf` was not among the 75 largest symbols, so under 0.2% | Kept |
| Transmit timestamps | 5% of a core at 32,000 calls a second, or 1.6 µs a call | Kept: the send gate counts from them |
| Standby thread | 11% to 13% of another core (busy host) | Kept: [pacer-stalls.md](pacer-stalls.md) |
| Forced sleeps of 35 µs while behind, with 250 µs periods | A wake-up each | Now 140 µs; not timed by itself |
| Preparing 32 message headers for each receive call | About 1% of a core at 250 µs (busy host) | Only the needed ones now; not timed by itself |
| Dummy datagrams | Not measured; at most about one call a period | Kept |

Eight links with 250 µs periods need 7 cells a slot, which gives 224,000 a second. Their send calls take 41% to 54% of the core, and all
work with full cells 81% to 85%. That leaves too little to catch up, so they do not sustain the rate.

## Memory under churn

A relay with 3,000 flows reached 82 MiB while other flows opened and closed 5,500 times a second. It was no
leak: the peak was the same after 50,000 and 500,000 flows. The first explanation was that an egress keeps each
closed flow, with its grant, for the bound plus a second. Dropping the grant left 73 MiB (busy host, one run,
with a faster planner).

A heap profile then showed 13 of the 23 MB that churn allocates in the event log's writer. On each rotation it
read the full segment back to learn that it was full, and it converted a second's entries to rows before it
wrote the first. It now checks the file's length and converts one entry at a time, which gave 63 MiB. Three later
runs peaked at 56 to 60 MiB, against 76 to 81 MiB for 0.1.0. What remains follows the churn rate: closed flows (5 MB) and a second of log entries with their grants (7 MB).

## Winning back the rate that AES-GCM-SIV cost

With [that cipher](bugs/9.4-repeated-nonces.md) the highest rate had fallen from 281,000–304,000 to 215,000–244,000. But at 200,000 a second the work took only 55% of the core, and overloaded relays worked for 77% of the time. **The waits were the limit, not the cipher.**

1. Each call was padded from its transmit timestamp. That follows the segmentation of all its cells, which the padding also allows for, so about a tenth of the period was charged twice.
2. A window dropped its gaps only after a wake-up that was 0.5 ms late. By then its last cells were late.

Late full cells per million on the idle host (EPYC family 25), in three interleaved runs; 4 s at 200,000 a second, and 1 s at the other rates:

| Change | 200,000 | 251,000 | 281,000 | 311,000 |
|---|---|---|---|---|
| Neither | 17,731; 1,652; 0 | 882,172; 93,262; 3,371 | over 650,000 | over 980,000 |
| Segmentation counts as a part of the call | 337; 135; 0 | 52,723; 3,236; 0 | 10,250; 901,963; 405 | over 800,000 |
| Also no gaps once the reads end 150 µs late (**chosen**) | 0; 0; 2,899 | 0; 0; 0 | 0; 0; 15,643 | 18,740; 152,230; 48,810 |

The second change costs masking in those windows. It applies only to a busy relay with large slots, whose storm shows anyway.

| Not adopted | Why |
|---|---|
| Plain AES-GCM, as an upper bound | Reads and fills took 33 to 39% of the core, against 36 to 39%, in another series on that host. The library has no vector AES for it |
| AES-GCM with 32 random nonce bits | Needs 4 bytes of each cell, or a shorter tag, and only makes a harmful repeat unlikely |
| A synthetic IV from two AES-GCM passes | Sealing 488 bytes took 640 ns against 508 on a busy host with AVX-512. It won only for jumbo cells: 1,887 against 5,171 |
| The `polyval` and `aes` crates with fixed keys | 564 ns for 488 bytes |
| Two half windows in each period | Would double the margin, but the event loop's tick relies on one phase for all links |
| Filling on other cores | Not built. The fill is a fifth of the work, and the guard covers it twice |

The final build was not timed against release 0.9.0, and the leak test at 200,000 cells a second was not repeated. Its idle relay had been no control, because that relay's feeders filled its cells too. They now stay calm.
