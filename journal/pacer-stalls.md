# Stalls that follow the load

**Problem.** Release 0.1.0 leaked in an hour of 60 s blocks, and with one core in 1,500 blocks of 1 s. The strongest
features were tails: the longest gap, the 99th percentile and the maximum of the residual. A stall of over 1 ms
cannot be masked within a 1 ms promise, so its cause has to go. [pacer-masking.md](pacer-masking.md) covers shorter delays.

**Method.** A leak verdict takes 25 minutes and says little about causes. I patched the pacer to record, in
preallocated memory, how late each wake-up and each send call was and how long each step took, and compared calm
with storm over 100 to 300 blocks. `perf record -e sched:sched_waking -e sched:sched_switch` on the pacer's core
showed which thread it waited for. The hosts were 8-core Firecracker machines (AMD EPYC, `preempt=none`, 250 Hz) whose
noise changes from minute to minute, so the later experiments switched variants every 2.3 s within one run.
A "stall" is a slot over 0.9 ms late after one that was not.

## The pacer's own wake-up calls

With its own core, a relay had 1.7 to 4.7 times as many stalls in a storm on four of five hosts, also with no
disk in use. With one core it had no such excess, which was the opposite of what I expected. The only thing that the
pacer does more often in a storm, and only with two cores, is to wake the event loop on a halted virtual CPU.

| Who wakes the event loop (11 hosts, 180 s each) | Stalls in calm | Stalls in storm |
|---|---|---|
| The pacer, within a step | 43 | 101 |
| The pacer, between steps, so that the standby can take over | 37 | 63 |
| The standby thread, which polls a flag (two identical variants) | 13, 15 | 12, 21 |

A twelfth host had over 2,000 stalls, in all variants alike. My reading is that the hypervisor sometimes runs the
woken CPU on the waker's physical core; I could not see the host's scheduler. The standby thread now does the
waking, for about 100 µs more at the egress. A second experiment with 10 s blocks gave 84 against 298 stalls for the first
two variants together and 33 against 83 for the last, so some dependence on the load remains on busy hosts.

Two attempts on that remainder, on four quiet hosts for 300 s each, did not pay:

| Variant | Stalls in calm | Stalls in storm |
|---|---|---|
| Neither | 1 | 3 |
| The standby executes `PAUSE` while a stalled primary holds the lock, to make the hypervisor yield to it | 6 | 1 |
| The relay's second core is kept awake too | 26 | 28 |

With all eight CPUs busy, stalls came at one phase of a 100 ms cycle: the hypervisor's CPU quota.

## The event log

On one core, the pacer waited over 400 µs for the event-log thread 17 and 9 times in 15 s on two hosts, and up to
5.1 ms. The thread wrote a second's rows in one call, and a kernel without preemption allocates and clears the page cache
for it in long steps. It now writes 4 KiB at a time and evicts the pages after the sync, and the allocator retains freed
memory on one core too. Afterwards there was no such wait in 25 s on two hosts (at most 389 µs). The three changes were
not measured apart. I had planned writes at a constant rate and locked, prefaulted memory; after this neither was tried.

## Kernel threads

A memory-monitoring kernel thread blocked the pacer for 2 to 4 ms about once a second, on whichever core it ran. The scheduler
treats a core that runs only `SCHED_IDLE` threads as idle, so the keep-awake thread invites such threads. On a
core of its own it is now an ordinary thread at nice 19. The evidence is weak: on one host wake-ups over 1 ms late fell from
about 400 per million to none, and others changed more with the host's noise. On a shared core it stays `SCHED_IDLE`,
because the event loop must preempt it at once.

## Throttling during catch-up

With 250 µs periods one run had a 40 ms stall while the timer probe saw 15 ms. After a planted 30 ms pause the pacer used up
to 100% of its core, because some release was always pending and it never slept; the kernel stops a real-time thread
above 95%. A sleep may now delay a release once it is 4 ms overdue. Samples above 95% fell from 9 of 90 to 1 of 90. I did not
reproduce the 40 ms stall itself.

## The standby thread stays

Late cells per million at 200,000 cells a second on an idle 32-core host, in 12 runs of 10 s each, half of them with
full cells. Runs without a late cell are omitted.

| Build | With standby | Without |
|---|---|---|
| Send calls spread up to the next cut-off (10 runs) | 68, 122, 324 | 14, 25,877 |
| A busy relay ends its calls by half the period | 27, 243 | 284, 364, 378 |

In the first row only full cells were late, which was my own regression. The second row is too little to rank the two: it is
a few host stalls, and the standby cannot cover one that hits a step. It stays because it takes the wake-up calls off the
pacer's core. It costs about a quarter of a core as the host counts it (218.8 s against 213.0 s of CPU in a 21 s run).
Its takeover delay went from 400 to 150 µs, so that a covered stall is no longer than a decoy; that was not measured by itself.
