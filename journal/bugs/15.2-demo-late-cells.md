# 15.2: the demo has late cells that no measured stall explains (open)

**Found by** a model tester, on release 0.12.0: the demo exited 1 for one or two such cells in 2 of 10 runs on 32 cores.

**Method.** No quiet machine with 32 cores was free, so the demo itself was not run. Smaller labs ran on four cores of a busy host under `perf record -k CLOCK_MONOTONIC -e sched:sched_switch -e sched:sched_waking`.
That trace needs no change to the relay, and tells a pacer that runs from one that waits for its core or its timer.

| Layout | Runs | Late cells | Unexplained |
|---|---|---|---|
| Two pinned real-time pacers, 70 s | 1 | 9 of 142,417 | 0 |
| Four pacers of normal priority, `--share-cores`, 15 s | 5 | 242 to 331 of 105,600 | 0; 0; 0; 0; 6, in one episode |

**Real-time pacers.** Of 235,649 times on a core, three lasted over 0.7 ms. The pacers waited for their core for over 0.5 ms 96 times, and slept for over 1.5 ms 7 times. The probe explained every late cell, so the demo's case did not occur.

**The unexplained episode was not the relay's.** The pacer was runnable for 13.07 ms, while a linker held its core, and the relay's other threads did not run. The longest wait that the lab read from `schedstat` was 10.35 ms,
and three cells of each link kept a delay of up to 2.9 ms. The lab's sampling thread did not run for 12 ms of that time either. I did not find where the other 2.7 ms were lost: in the kernel's counter, or in the audit's use of the samples.

**Not changed.** No limit and no excuse. There is no expected-failure test, since a test in virtual time would have to assume the cause.

**Next.** Trace the demo on 32 quiet cores in the same way, and keep all of a relay's waits in `report.json` for an unexplained cell. The trace takes 3 MB a second for each busy core.
