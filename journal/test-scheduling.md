# Why test clusters did not start on a busy host

## Problem

As root on 20 cores at a load average of 110, six of the 16 lab tests failed with "the cluster is not
ready after 60s", five of them with "planner s2 has not joined its group". That suggested a liveness
bug in the boot rule. It was a wrong guess: `s2` is only the first node that the readiness check reads.

## Cause

Half a minute into a reproduction, only 81 of the 117 processes of 13 clusters existed. Planners had
empty logs, or logged pre-votes that timed out. Three seconds of `/proc/PID/task/*/schedstat`:

| Threads | Policy | Cores used, of 20 | Mean wait for each wake-up |
|---|---|---|---|
| 68 pacers | `SCHED_FIFO` | 9.8 | 0.06 ms |
| 26 emulator threads | `SCHED_FIFO` | 7.9 | 0.01 ms |
| Runtime threads of relays, planners and tests | normal | 0.4 | 10 to 12 ms |

Each cluster judged real-time priority safe as if it had all 20 cores to itself, and the test harness
starts one test per core. Real-time throttling was off on this kernel.

## Options

Single runs of `cargo test -p flatwire --test lab` as root, at load averages of 110 to 160. The load
differed between runs, so the times are not benchmark figures.

| Variant | Result |
|---|---|
| Real-time priority, all tests at once | 6 failures, 228 s |
| Normal priority, and a timer probe on one core, for clusters that share cores | No failure, 82 s; but planners took nearly all of the 60 s to join |
| The same, and one cluster for every four cores | No failure, 21 s |

Normal priority alone is not enough: 13 clusters got 3.3 cores together, and an emulator thread waited
20 ms for each wake-up, so its links timed out. The limit alone was not tried; it would leave one
real-time cluster on a 2-core host, and it does not cover labs in separate processes. Both changes are
in. No timeout, workload or assertion was relaxed.

## A refusal with no injected fault

The Python suite once got `NoRoute` on the same host, and its logs are lost. It did not recur in three
sequential and four concurrent runs of the suite without its Rust example. Starving its cluster with
real-time tests made opens slow (4 in 20 s) but refused none.

Stopping the link emulator for 150 ms every 1.15 s did cause refusals (295 of 355 opens), which named
the unreachable relay. Each stall exceeds the silence timeout and doubles the hold-down, until that is
longer than the time between stalls. The suite's grid needs all four links between sites for a
protected flow, so one such link suffices for `NoRoute`. This is the likely cause, not a proven one. The
refusal would be correct, because such a link cannot keep a delay bound, so nothing was changed.

## Two cores

With both changes, the 55 tests of the `flatwire` crate passed twice on two cores as root, and twice
as an unprivileged user, in about 130 s each time.
