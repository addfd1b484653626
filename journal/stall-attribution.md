# Telling a host's stall from a relay's delay

**Problem.** The demo of release 0.8.0 exited 1 on 32-core virtual machines that ran nothing else: a few cells were over 1 ms late with no matching stall
([K20](bugs/K20-late-cells-without-a-stall.md)). Either the pacer was late by itself, or the probe was blind. A check that passes must still fail a planted delay of 1.5 ms.

**Method.** A scratch build logged every phase of each late window, with the pacer's CPU time, run-queue wait and page faults, and every tick of the probe
([patch](stall-attribution.patch), with `benchmarks/trace_demo.sh`). The machines were AMD EPYC guests whose hypervisors have other tenants. Their virtual cores waited between
1 s and several hundred seconds in a run of 42 s, so only runs on one machine can be compared. An *episode* is a run of late windows.

## Why the cells were late

The longest phase of each episode of all 18 relays, in the first traced run on a contended machine:

| Phase | Episodes | Median, ms |
|---|---|---|
| Oversleep with no wait in the run queue: the halted core woke late | 19,150 | 1.2 |
| A spin, read, fill or send, of which over half was steal time | 5,179 | 0.8 |
| A wait in the run queue | 681 | 0.8 to 1.2 |
| A long phase with neither | 162 | 0.9 to 1.6 |
| No phase over 250 µs too long | 18 | |
| A page fault | 1 | |

The probe left 60 of the 2,780 captured episodes unexplained, and steal time alone 4 of those. So the probe was blind: most stalls last 0.8 ms, and it ticked every
997 µs. I found no late cell that a real-time pacer's own work had caused. **Without root there were such cells:** the event loop shared the pacer's core, and delayed it more often in a storm.

## The evidence

Each row adds to those above it. A run has 4 captured links, or 9 where marked.

| Probe | Unexplained episodes in each run | What was left |
|---|---|---|
| 0.8.0 | 110, 44 and 8 cells; 60; without root 1 | The start of each stall |
| Ticks of 250 µs | 2 of 968 | Several short stalls in a row |
| Steal time from the task clock | 0; 0; 1; 0; 0; 0; without root 0; 0; 0 | A remaining delay of 1,017 µs, and one of 977 |
| The same, 9 links | 0; 0; 0; 0; 0; 3; without root 0; 1; 0 | Slow phases; a stall while the probe waited |
| The probe's CPU time, slow ticks and back-off, 9 links | 0; 0; 0; 0; 0; without root 0; 0; 0; 1; 0 | A send call of 1.6 ms |
| A blocked probe gives `not_checked` | Without root, 0 in eight runs with 24,500 late cells | |

**Steal time.** `/proc/stat` has it in steps of 10 ms. But the scheduler's task clock stops while a core is stolen, and any thread can read that clock as `se.exec_start`. This gives the hypervisor's own
count to the microsecond. It does not suffice: 162 of the 25,000 episodes above had a stall that was not steal time.

**Slow phases.** For 5 to 10 ms, every tick took 300 to 900 µs in place of 50, without steal time. The probe then took nearly all of the core, and made the pacer 7 ms late itself. That explains
the silences for which an earlier fast probe was reverted. It now backs off, and counts the time between two slow ticks as stalled. This is the one inference in the check: all else is a measured lower bound.
I could not see the cause. Exits to the hypervisor seem to be slow then.

**Without root,** the probe of 0.8.0 took its own wait for a spinning pacer for a stall, so it would have excused that pacer. It now has a time slice of 100 µs, with which it preempts the pacer, and subtracts its waits. Subtracting all of them lost
a stall that began while it waited, so it subtracts at most the relay's CPU time. A kernel without preemption blocks it during a long system call, which looks the same as a spin that it failed to preempt. That case claims nothing.

**A stricter window.** Stalls had counted from the previous cell on, a whole period too early. They now count from the due time.
A model's review found that a run of delayed cells never used its stalls up: one of 3 ms excused a lasting delay of the relay's own. Now only the explained part of a cell's delay carries over to the next,
less the 5% of the time that any sender has for catching up. This came after the runs on 32 cores below.

| Not chosen | Reason |
|---|---|
| Counting each stall from the previous tick | An upper bound, which excuses delays of the relay's own |
| `perf_event_open` and scheduler tracepoints | Not tried: they need root on most hosts |
| A probe that spins at idle priority | Not tried: it keeps the core from halting, which removes the stalls that it should measure |
| Fine ticks for unpinned pacers | They load the shared cores. On two cores, 1,291 to 1,664 cells were late with them and 755 to 1,117 without, in a debug build |
| Clients on four cores that never halt, against a leak through the hypervisor | Three runs, all on a quiet machine, showed nothing. Not tested where it would matter |

**Cost.** A tick takes 35 to 40 µs of CPU time, and delays a send call by that much. It also adds noise, which makes the demo's leak test less sensitive.

## Planted delays

`tests/lab/pacer_delay.c` delays one send call of each pacer by 1.5 ms. In the demo, with one delay a second:

| Run | Unexplained cells on the four links | P1 |
|---|---|---|
| Spin, root, a third of the cells late | 19; 30; 28; 27 | `violated` |
| Spin, without root | 18; 29; 27; 31 | `violated` |
| Sleep, without root | 10; 23; 26; 28 | `violated` |
| Spin twice and sleep twice, without root on two cores | Not counted | `violated` in all four |
| Sleep, one delay in the run, quiet machine | 0; 0; 1; 1 | `violated` |
| The same, a quarter of the cells late | 0; 0; 0; 0 | **`host_limited`** |

A delay that follows a link's call leaves that link on time, and one that coincides with a stall is excused. On a ladder with all links captured, the test finds 18 of 18.

## The event loop's core

| Layout | Root | Without root |
|---|---|---|
| On the pacer's core | Relays and planners take 6.9 cores (**chosen**) | A leak in 3 of 3 runs before the loop had a tick, with 7 / 36, 4 / 29 and 20 / 51 episodes in calm / storm |
| On the shared cores (commit 99d477f7) | 8.1 to 8.6 cores, in four alternating pairs | p ≤ 0.01 in 2 of 18 runs (**chosen**) |

Two of 18 is more than chance, so a weak leak probably remains without real-time priority. The pacer's short time slice was in both rows, and was not measured by itself.
On a very contended machine, two runs as root with the second layout missed 2,832 and 771 trips, and ten without root 3, 2 and otherwise none. That was the other reason to pin real-time event loops; no contended machine came again to confirm it.

## Result

Commit 605b2f01 on a quiet machine, alternating with 0.8.0. All runs exited 0 and missed no trip.

| | Late cells in each run | P1 | Largest remaining delay, µs |
|---|---|---|---|
| 0.8.0, root | 0; 1; 4; 0 | `held` twice, else `host_limited` | |
| Root | 4; 1; 0; 4; 2; 11; 6; 4; 0; 4 | `held` twice, else `host_limited` | 656 |
| Two cores without root | 54; 51; 107; 94; 79; 162; 73; 50; 76; 61 | `host_limited` | 326 |

That machine was too quiet to show the difference; the table of evidence does. More cells are late than with 0.8.0, perhaps through the fine ticks or the event loop's tick.

**Still open.** On contended machines the demo misses trips: 8 with 0.8.0 in one of three runs, and the figures above. There, before the event loop had a tick, the leak test also found a leak in 2 of 6 runs, with or without the fine probe.
All relays share one virtual machine, which a storm may stall more often. A second sender on another core would address the late wake-ups, and was not built.

## The demo on 0.10.0 and during 0.11.0

Each run had a fresh 32-core virtual machine to itself. Half of the full runs had no root, and so had all on two cores.

| Build | Steal time in a run, all cores | 32 cores: exit 0 | Two cores: exit 0 |
|---|---|---|---|
| 0.10.0, and the commit after it | Under 150 s for two or three runs | 6 of 6 | 2 of 2 |
| The same | 500 to 1,300 s for two or three runs | **0 of 6** | **0 of 1** |
| 101fd828 and 2267e821 | 0.3 to 18 s | 9 of 10 | 5 of 5 |

The second row's host was not idle: cells were up to 61 ms late, and trips were missed. The verdict was `violated`, not `host_limited`; I did not trace which cells the probe left unexplained.
The failure in the last row is an alarm of the leak test, with a corrected p of 0.007. One such run in 16 fits chance, and also a weak [leak](bugs/K19-send-times-show-a-storm.md).
None of those 15 runs missed a trip: 0 of 89,000.
