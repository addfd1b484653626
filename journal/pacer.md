# Pacer: waiting

Leaks are in `pacer-leaks.md`, speed in `cell-rate.md` and latency in `trip-latency.md`.
"Idle host" figures are three runs on a 32-core AMD EPYC virtual machine that
ran nothing else, at commit 9eb4f54. "Busy host" figures are single runs beside compilers, and only guided
the work.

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
