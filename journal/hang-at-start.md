# A relay that hung at its start

## Problem

In a run on 400 hosts, one relay logged its start and nothing more. Its host had 4 cores, so the pacer had a core, a
standby thread and a spinner that keeps the core awake. All that was kept is one screen of `top -H`, taken 64 s later.

| Observation | Inference |
|---|---|
| The pacer had used 59.1 s of CPU and the whole process 59.4 s. On other hosts the spinner got 14 to 21% of the core | The pacer never slept |
| The standby thread used no CPU, against about 10% elsewhere | It was blocked |
| The event loop was in uninterruptible sleep, and the host had the highest I/O wait of the 400 | It waited in the kernel, probably for a locked page |
| The lab's journal on that host was synced for all 75 s | The disk worked |

## Cause

The pacer sleeps for at least 7% of the time, with one exception: while the standby thread held the worker's lock,
the primary thread retried in a loop, at `SCHED_FIFO` priority 50. No other path explains the first two rows.

That is a deadlock as soon as the standby thread waits in the kernel for a thread that needs the pacer's core. Ordinary
threads still got about 5% of such a core in a test, so the third thread must have been a real-time one. There is one
candidate: the spinner inherits the pacer's core and priority, and lowers its priority only after it has started. That
would also explain why the hang came at the start. This last step is inferred.

## Attempts to reproduce it

We started release 0.2.0 on three cores, and required it to stop on SIGTERM within 3 s. **None of these hung.**

| Condition | Starts |
|---|---|
| None | 823 |
| Every core preempted for 0.1 to 1 ms, about every 2 ms | 611 |
| The same, with the program evicted from the page cache | 334 |
| A further thread maps and unmaps memory, with and without preemption | 762 |
| A further thread pages the program out, with preemption | 44 |
| Four newly started virtual machines, four cores, with and without eviction | 1,747 |

Wrong guesses: `mlockall`, which the relay does not call; a starved kernel worker, which would have got its 5%; a stuck disk.

## Fix

| Option | Assessment |
|---|---|
| Start the spinner at normal priority | Removes only the suspected third thread |
| Block on the lock | The standby thread would have to wake the primary after each ordinary takeover |
| Retry for 500 µs, then sleep for 50 µs between attempts | Chosen. It breaks the cycle whichever thread closes it, and an ordinary takeover ends sooner |

A test holds the lock and requires the primary thread to sleep. The lab now lists the threads of a relay that gives no
status, with the kernel function in which each waits.
