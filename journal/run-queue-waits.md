# Late cells that the timer probe did not explain

## Problem

Without root, the demo missed no trip but exited 1: 5 to 7 of about 6,700 captured cells were over 1 ms late while
no timer probe on the sender's cores had stalled for long enough. As root it passed.

## Cause

Without root, the pacers and the probes all have normal priority. The fair scheduler favors a thread that has used
little CPU time, so a probe, which runs for microseconds, overtakes a pacer, which spins through its window. When
18 pacers, the planners and the load driver share two cores, a pacer can wait for milliseconds while the probe on the same core
is on time. The probe measured whether the core ran, not whether the pacer could.

## Options

| Option | Result |
|---|---|
| Tolerate a few unexplained cells | Not tried: it would also pass a pacer that oversleeps. |
| Make the probe spin like a pacer | Not tried: it adds to the contention, and its waits are still not the pacer's. |
| Sum the pacer's run-queue wait over the run | Not tried: without a time, any wait would excuse any late cell. |
| Sample that wait (`schedstat`) every millisecond | Chosen. |

The kernel adds a wait to the total when the wait ends. So an increase of `d` between samples at `t0` and `t1` lies within
`t0 - d` to `t1`. It counts for at most `d`, and only for the part of that interval in which the core's probe was not stalled, so a
stall of the hypervisor is not counted twice. A real-time pacer gets no such excuse: its wait would be the relay's own fault.

## Results

The demo ran as `nobody` on a 32-core virtual machine that also ran builds.

| Run | Unexplained late cells | Exit status |
|---|---|---|
| Before, 2 cores | 6 | 1 |
| After, 2 cores, five runs | 0 in each | 0, 0, 0, 1, 1 |
| After, 4 cores, two runs; 32 cores, one run | 0 in each | 0 |
| After, 2 cores, one relay stopped for 20 ms by a signal | 2, on that relay's link | 1 |

The two runs that still failed had stalls of about 100 ms. A pacer skips slots that are over 50 ms old, and no stall excuses a
wrong cell rate, because an observer sees it.

## A second cause

At a load average of 90, two of 15 further runs had 3 and 31 unexplained cells. I guessed that the sampler had missed waits, but
a trace of the second showed no unexplained *late* cell: they were counted as early. Over half of the cells had waited for 1 ms or more, the fit
to the medians had followed them, and the punctual ones lay over 1 ms before it. A segment with early cells is now refitted to the
earliest cell of each block, which no stall moves. Under that fit every cell more than 1 ms behind needs its own stall, and a single early cell stays early.

Six pairs of two-core runs then ran side by side at a load average of about 100, with a nice value of -15. Release 0.4.0 had 10 to 716 unexplained
cells and exited 1 six times. With both changes there were none, and four runs exited 0. The other two skipped slots, and ended with a flow `down`.
Eight more at the default nice value had no unexplained cell either, but four missed trips. One run on all 32 cores, whose probe was late a third of the
time, still had 3. They were not traced.
