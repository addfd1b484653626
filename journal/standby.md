# A standby for the pacer, and shorter waits

**Problem.** On two-core virtual machines about 1% of the slots were over 1 ms late. Stalls cost trips, and are the channel through which a storm still shows.
An earlier probe without encryption or masking had 4.1% of its slots over 0.7 ms late with one sender, 1.8% with a standby and 1.1% with two that raced.
The targets were a third of the late slots, and at most 0.4 cores for a quiet relay, with a goal of 0.2.

**Result: both targets are missed, because the build that met them leaked.** The shorter waits were [reverted](#the-shorter-waits-leaked-on-real-hosts). With the standby alone, late slots fall by a fifth, on 0.50 cores.

**The reverted build** is commit 2040c040. On 20 two-core hosts, in 15 alternating phases of 3.7 s for each build (the `late_slots` example), late slots fell from 10,110 to 3,294 per million: 0.33 of release 0.9.0's.
Every host improved. The median host's ratio was 0.17, and the worst host went from 64,922 to 33,886. The pacer's threads took 0.36 cores in place of 0.48. **Most of the gain is the shorter waits, not the standby.**

## What the second thread does

| Option | Verdict |
|---|---|
| It sends sealed padding for a slot that the first has not claimed | Not built. Padding uses up the link's supply: the records wait for later slots, and a link whose cells are 95% full needs 19 times the stall to recover. The thread would also need the keys and the timeline |
| It takes a lock that the first holds for the whole window | Covers only oversleeps. [An earlier standby](pacer-stalls.md) did that |
| **Either thread does the worker's next step** | Chosen. The lock is held only for the read and the guard, equally long at any load. A slot's sealed cells move out of the worker into one send call, which is the claim. The standby sends real records, so none is displaced |
| The chosen design, plus padding while the lock is held | Not built. Stalls under the lock took 33 millionths of the time, against 1,634 late slots per million, so it could gain 2% |
| Later slots overtake a call that is stalled | Rejected on reasoning: the receiver would drop the stalled cells as replays. That link waits, and the others continue |

A late release understates no age, because ages count from the slot time and a cell states only a lower bound of its send time. `runner/tests.rs` checks that bound, the order and the uniqueness of cell indices
under stalls at random steps of both threads, and for a stall between claim and send.

## What each change gains

The question for the cluster was which variant is late least often on small hosts. Ten two-core hosts had four links of 1,400 bytes a millisecond each, and a thread that spun for 200 µs a millisecond, like the event loop.
Each variant ran in 12 interleaved phases of 2 s (`standby-variants.patch`, on commit e02fd0a9). *Short waits* are a lead range of 60 µs, call padding of 15 µs and a gap range of 24 µs, in place of 200, 30 and 40.

| Standby's checks, µs after the slot time | Waits | Late slots per million | Cores | Calls by the standby, % |
|---|---|---|---|---|
| None | Long | 8,695 | 0.48 | |
| 100 to 200 | Long | 7,024 | 0.50 | 1.2 |
| −50 to 50 | Long | 9,413 | 0.52 | 3.1 |
| 100 to 200, and 600 | Long | 8,475 | 0.54 | 1.3 |
| −50 to 50, and 600 | Long | 10,829 | 0.54 | 3.3 |
| None | Short | 2,996 | 0.32 | |
| **100 to 200** | Short | **1,634** | 0.35 | 1.8 |

**My guess was wrong.** I expected an earlier or a second check to cover more stalls, and each made things worse. Late slots follow the CPU time, and few lie in a send call or under the lock. I infer that most stalls stop both
cores, as a CPU quota does. The standby alone gains 19%, the short waits alone 66%, and the standby then another 45%. The hosts differed by a factor of 150, so small differences mean nothing.

For the same reason the replay of recorded hosts is unchanged: it stops a whole relay, and gives the standby no credit.

## Do shorter waits still mask?

Fourteen pacers ran on a quiet 32-core host, with four links each over loopback (`masking-test.patch`, on commit 9bb2b200). In a random half of the blocks of 0.1 s, local and transit records filled the cells; otherwise they filled a twentieth.
The pooled test read the transmit timestamps of all 56 links. These are all the runs, in their order:

| Lead range, padding, gap range, µs | Blocks | Detects | p | Strongest summed feature |
|---|---|---|---|---|
| 60, 15, 24 | 1,500 | 1 µs | **0.006** | Median gap between links, z −4.3 |
| 200, 30, 40, as before | 800 | 2 µs | 0.32 | z 2.8 |
| 60, 15, 40, no gap before the first call (adopted, then reverted) | 1,800 | 1 µs | 0.056 | z 3.6 |
| 60, 15, 24, another seed | 1,500 | 1 µs | 0.069 | z 3.6 |

With the secret delays subtracted, the median send time was 0.02 to 0.17 µs later in a storm. The first run may have been chance, but its verdict stands, so the gaps keep their range, at a cost of 0.03 cores.
The adopted row passes without a wide margin. Loopback also has no device thread to wake, which is what the call padding is for.

**The goal of 0.2 cores is missed.** What remains of 0.36 is about 0.07 for the gaps, 0.05 for the padding, 0.10 for the lead, 0.04 for the guard and 0.02 for the standby, by the planned lengths; the rest is system calls. Removing the padding and the lead's range would give 0.28, and is untested.

With the shorter waits, eight small links no longer made a relay busy, so it kept its gaps while it caught up. That failed `a_relay_with_small_slots_catches_up_in_few_windows` by one slot. A late window could therefore add 400 µs of work in place of 300. That was reverted with the waits.

## The shorter waits leaked on real hosts

The [final leak run](constant-input.md), on 20 two-core hosts with 1,500 blocks, found the storm at the senders with a pooled z of 24.9. On ten of those hosts, 300 blocks gave z 1.3 for release 0.9.0 and 10.7 for the new build.
The features were the upper quantiles of the gap between slots, so windows started late or overran more often in a storm. The lead, the call padding and the first gap are back at their former lengths.

A short control on the same 20 hosts, with 132 blocks, gave p = 0.004 with the shorter waits, and p = 0.025 with the former waits, the standby and the flood; one of the latter's two grids alone had 0.004.
That supports the revert without proving it, and cannot judge the standby. **The released timing has had no long leak run.**

**My quiet-host test was no substitute.** It detected 1 µs, but had no device thread, no spare copies, warm caches and cores that woke quickly. I also took the first gap for pure noise, although it absorbs a fill that overruns the guard.
That is my first suspect, and the shorter lead my second. Which change leaked was not separated; the flood of trips, which adds work to the pacer, was new in that build too. Try a longer guard with the short lead next, on real hosts.

## The queue of a nearly full line

One run had a queue of 110 ms on a link that was 95% full. The pacer never sends faster than the declared capacity, so a stall of the pacer alone leaves no queue. A shaper whose own timer stalls does lose time,
and drains at 5% of its rate, or not at all while the pacer catches up. I infer that this was the cause; I did not have that run's data.

| Option | Verdict |
|---|---|
| Skip the slots of a stall | Rejected on reasoning: the neighbor counts them as lost, and the shaper's own stalls remain |
| Read the socket's unsent bytes | Not alone: they count kernel memory, and some drivers free a packet only at the next send |
| **Count the sends that have no transmit timestamp yet** | Chosen. A slot is deferred while enough wait to keep the line busy. No unsent bytes reset the count, since a dropped packet gets no timestamp |

With a token bucket at half its rate for 0.3 s, the kernel held 96 slots before, and now holds at most the test's limit of 10. A queue in a router further on stays invisible.

## A link that never started

The tests had counted planned slots as sent. Counting real calls showed that a new link skipped each slot whose release was over 0.5 ms after its time, until it had sent one. With a guard of that length it never sent a cell.
The limit is now the 1 ms after which a slot is late.
