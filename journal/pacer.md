# Pacer: waiting, speed and latency

Leaks are in `pacer-leaks.md`. "Idle host" figures are three runs on a 32-core AMD EPYC virtual machine that
ran nothing else, at commit 9eb4f54. "Busy host" figures are single runs beside compilers, and only guided
the work.

## Roofline

A cell is sent once, received once, sealed and opened. The cryptography is about 0.5 µs (the figure
measured when the project was planned). `io-paths/run.sh` measures the kernel's part: both ends of a veth
pair on one core, with separate packets in between. Idle host, ns per 512-byte cell:

| Path | 27 cells per call | 64 cells per call |
|---|---|---|
| `sendmmsg`, `recvmmsg` | 4,232–4,246 | 4,236–4,449 |
| GRO alone | 4,782–4,937 | 4,661–4,749 |
| GSO alone | 1,673–1,854 | 1,578–1,709 |
| **GSO and GRO** | 960–991 | 837–856 |
| GSO and GRO through io_uring | 959–1,072 | 836–861 |
| `AF_XDP` (veth offers only copy mode) | 1,543–1,608 | 1,522–1,560 |

So one core can pass at most about 750,000 empty cells a second each way, and the goal of a million is out
of reach on veth. I expected `AF_XDP` to win, but copy mode still builds one kernel buffer per packet.
io_uring saves system calls, of which GSO leaves almost none. Neither is used. A card with UDP segmentation
or zero-copy `AF_XDP` would move the limit; none was available.

In the relay, turning GRO off made 0.4% to 100% of the cells late at 200,000 a second.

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

## Waiting

Late cells per million at 200,000 cells a second, in six runs of 4 s (three empty, three full), idle host:

| Strategy | Runs | CPU |
|---|---|---|
| Spin, normal priority | 0, 0, 0, 0, 0, 201 | 100% |
| Sleep, real-time | 0, 0, 0, 0, 101, 302 | 84–92% |
| Keep awake, real-time | 0, 0, 0, 0, 0, 537 | 100% |
| Keep awake with a standby thread | 0, 0, 0, 0, 0, 0 | 100% |

Each non-zero run is a few slots, so these runs do not rank the strategies. Other evidence did:

- Spinning was the first default. A real-time thread that never sleeps is throttled, so it ran at nice −20.
  That slowed the pacer's test from 3 s to 44 s. I blamed threads sharing a CPU and pinned them apart, which
  changed nothing. Dropping the nice value fixed it, presumably because the heavy thread took its control
  group's share from the group's other threads.
- At normal priority, another busy process on that CPU made 98% of the cells late.
- Plain sleeping leaks at low rates.

The default is therefore real-time, kept awake, and forced to sleep 7% of the time in short pieces.

The standby thread's gain is unproven. In six later runs of 10 s on the idle host it had 0, 0, 108, 662, 808
and 3,955 late cells per million, against none in six runs of 5 s without it. That led me to a bug: a standby
that had taken over could keep the primary out of the lock. After the fix, on the busy host, 3 of 12 runs had
late cells with it and 7 of 12 without. It stays on for that weak reason, at the cost of a wake-up every
400 µs or so on another core. It cannot help when the core lacks time.

## Latency: period, phase and guard

Median delay of 8 hops above propagation, in ms, in virtual time, forward / reverse
(`cargo test -p flatwire-proto latency:: -- --nocapture` at commit a57a53e; one draw of the phases):

| Period | Random phases | Phases aligned forward | Random, cut-off 50 µs before the slot |
|---|---|---|---|
| 250 µs | 2.3 / 2.6 | 1.9 / 2.7 | 1.8 / 1.7 |
| 500 µs | 5.1 / 4.6 | 3.8 / 4.7 | 3.0 / 3.2 |
| 1 ms | 7.9 / 6.8 | 4.8 / 7.4 | 4.5 / 5.1 |
| 2 ms | 10.5 / 10.8 | 5.2 / 12.0 | 7.6 / 10.6 |

Alignment helps one direction of a line. A mesh has conflicting paths, free-running clocks would need
constant steering, and the bound would not improve. The short guard gains up to 3 ms, but leaves no time to
finish a storm's work before the release, which is a leak. Neither is used: in virtual time, a 250 µs period
meets the 4 ms target by itself. Between real client processes it does not; see `docs/performance/relay.md`.
