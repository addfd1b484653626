# The cost of a tick

**Problem.** In release 0.10.0 a storm took the event loop about 240 µs in each millisecond, so [its tick was padded](tick-budget.md) to as much as 0.53 cores. Real-time spinning keeps a small host's tunnel waiting, and
[100 hosts missed 10% of the trips](storm-on-small-hosts.md). On 400 hosts, half of the alarm burst was then lost in the attachments.

**Result.** A relay with one attachment takes 0.165 cores, up to 0.265 if it has many circuits, and 0.1 more with a planner, in calm and in storm. **The aim of 0.15 for a busy gateway is missed:** its storm fits in that, but then a sixth of the ticks overrun, and a pilot with 0.165 was suspect.
A relay without an attachment takes 0.03 cores on a small host, and took 0.04 to 0.07. The proxy is hardly cheaper.

## The limit

A message takes about 2 µs in a burst ([measured](relay-processing-time.md)), so 1,500 a second should take 3 µs of each tick. They took 40. The instructions are the same; the core is not.
A probe ([source](tick-cost.patch)) jumps through 3,000 lines of code, once in each 0.8 ms. These are medians in µs.

| Code | Large host, spinning between runs | Sleeping | Two small hosts, sleeping |
|---|---|---|---|
| Scattered over 12 MB | 67 | 261 | 112; 80 |
| The same on huge pages | 37 | 168 | 90; 64 |
| Packed into 256 KB | 18 | 91 | 25; 25 |
| The same, prefetched | 12 | 60 | No gain |

A virtual core that halts loses its caches, its TLB and its branch history. So **a tick pays for each kind of work that it touches, and hardly for the items.** The least that a tick with an attachment can take here is
about 40 µs: 7 for the wake-up, 5 for the read, 17 for the write and 10 for TLS. The first message adds 30 to 40 µs, so the limit is about 80 µs if messages may not wait, and all else is free.

## The profile

Four relays behind proxies on four shared cores, unpadded, with 2,000 messages and 500 setups a second. Figures are µs of the event loop in each millisecond, from `perf` and `schedstat`; this machine has no hardware counters.
Other jobs shared its caches, so runs differ by about 10%.

| Part of release 0.10.0 | µs |
|---|---|
| Kernel: wake-up, read, write, `epoll_wait` | 26 |
| TLS and frames | 18 |
| The streams' tasks and channels, decoding and queueing, with the planner's | 27 |
| Requests in the edge | 16 |
| The control layer, and installing flows | 22 |
| Records, acknowledgements, timers, and the rest of a step | 23 |
| The tick itself, and what the profile could not attribute | 26 |

No function had over 4%. Clock reads, `memmove` and the allocator, which are spread over these rows, had about 7, 5 and 11 µs.

## Changes, each alone

| Change | Gain | Kept |
|---|---|---|
| **Deferred work in rounds.** Before, each kind got a slice of 15 µs in every step, which was one cold item. Now a round finishes one kind before the next, over as many ticks as it needs | A storm that takes 150 to 165 µs unpadded fits in ticks of 145 µs with time to spare. Its setups, receipts and timers take 28 µs | Yes |
| **Later ticks repay an overrun,** at first with up to a quarter of their padding each ([below](#constant-cpu-time)). So the padding must hold the storm's mean, not its peaks, and the margin at its end falls from 60 to 25 µs | With 100 µs of padding, 16% of the ticks overran, and the loop took 147 ms a second in storm and 148 in calm | Yes |
| **The tick polls the streams itself,** with plain queues for tokio's channels and semaphores. It polls the runtime every 4 ms, and skips the step if nothing is due | Idle: 61 to 54 µs. In the unpadded storm: none that could be told from noise | Yes |
| **A proxy reads a frame in a task of its own,** with one system call | Idle reader: 37 to 31 µs, and 48 to 42 | Yes |
| Hot functions linked together, from 709 pages into 380 ([script](tick-cost.patch)) | 148 to 140 µs at the ingress, 115 to 109 at the egress | No: the list of symbols is outdated by every build |
| The heap on huge pages | 144 to 140 µs, and 114 to 114 | No |
| Link-time optimization of the whole program, in one unit | 143 to 128 µs, and 118 to 103 | No: the relay alone then takes over 6 minutes to build, mostly on one core |

The rows from the fifth on ran both variants at once, on the two homes, and then swapped. Profile-guided optimization was not measured. The first three changes were made together, so their rows are separate measurements of one build.

| `work_us` | Load at the ingress | ms of CPU a second | Overrun ticks | Setup p50, ms |
|---|---|---|---|---|
| 100 | None | 148 | 0.9% | |
| 40 | 100 messages a second | 88 | 8.7% | 20 |
| 70 | The same | 121 | 2.7% | 13 |
| 60 | 1,500 messages and 380 operations on flows | 138, against about 108 in calm | | 43 |
| 100 | The same | 147 | 16% | 20 |
| 140 | The same | 185 | 4.3% | 15 |

So every relay with an attachment pads 100 µs, which holds this storm's mean even on online flows, of which the signed network knows nothing. A planner adds 100 µs, and circuits at first added up to 50.

## Constant CPU time

The first version measured overruns by the wall clock. It counted a stall of the spinning too, or a storm, in which more stalls hit the work, would have taken less CPU time than calm.
That held on this machine and **failed on small hosts**: their stalls used up the whole repayment. In three grids of 10 hosts and 300 blocks, a storm took 2.2 to 3.4 ms a second more on average, and up to 22 at one host.
The summed detectors had z 2.1, 0.8 and 4.1, and 0.8 in a grid with 200 µs.

Now each tick reads the thread's CPU clock, which omits reported stalls, and shortens its padding by a 64th of what earlier ticks took beyond their budgets. The mean is then constant by construction,
including the wake-up and the write, while the work fits. The lengths of single ticks still differ if they overrun, so circuits now add up to 100 µs.

| 120 µs; ms of CPU a second at the ingress, calm / storm | Undisturbed | Preempted for 20% of the time |
|---|---|---|
| Wall clock | 169.2 / 168.4 | 161.3 / 163.6 |
| CPU clock | 184.9 / 185.0 | 185.0 / 185.1 |

Release 0.10.0 and commit bc80fb46 then ran alternately on a quiet 32-core AMD host, three times each, with `benchmarks/tick_cost.py` on 16 blocks of the new seed 901. No run missed a trip or an alarm.

| Event loop, ms of CPU a second | 0.10.0: calm; added by a storm | Now |
|---|---|---|
| The busiest ingress | 493; 0.6 to 1.5 | 265; 0.0 to 0.4 |
| A lighter one | 265; 3.1 to 4.2 | 198; −0.1 to 0.4 |
| A busy egress with a planner | 493; −0.3 to 0.5 | 342; −0.5 to 0.4 |
| No attachment | 26 to 28; 0.8 to 2.4 | 19 to 23; 0.7 to 1.0 |
| Trips, p50, ms | 4.64 to 4.65 | 4.68 to 4.69 |
| Setups, p50, ms, with the planner's other changes | 31 to 38 | 26 to 32 |

On 20 two-core hosts, in 1,000 blocks, the event loops then took 212.4 ms a second and 0.4 more in storm. The leak test found nothing (p = 0.044; it would have detected 1 µs).

## The alarm burst

On 400 hosts, a control center's relay got 1,100 alarms at once. With their encoding that is 150 KB, or 54 frames, and admission does not know the frames. A queue model of that scenario (seed 5) gives:

| Frame, KB | Longest wait at a source / destination, ms | Relays at which over three frames wait, as source / destination |
|---|---|---|
| 2.8 | 24 / 54 | 64 / 38 |
| 5.6 | 12 / 27 | 19 / 38 |
| 8.9 | 8 / 17 | 5 / 38 |
| 16.4, the largest TLS record | 4 / 9 | 4 / 38 |

No constant frame holds the burst within the allowances of 1 and 2 ms, and 13 attachments of the largest would send 210 MB/s to a control center's host. The burst also overruns those relays' ticks, whatever the frames.
So an end now sends up to eight frames a tick once trips and alarms exceed three. **That input follows the load,** and is counted. In the sustained storm the largest such backlog is 3.0 KB, against a threshold of 8.4.
Other classes never get further frames, so that a fault record does not show.

| 1,100 alarms at once, six times, on two relays behind proxies | Missed | Alarms, p50 / slowest, ms | Slowest trip, ms |
|---|---|---|---|
| Release 0.10.0 | 3,805 of 6,600 | 26.4 / 38.4 | 6.7 |
| Further frames | 0 | 12.2 / 16.9 | 4.3 |

The next limit was the lab's one driver thread for all alarms of a host, at about 13 µs each.

## The client's host

On 100 hosts, nearly all remaining misses fell in seconds in which an endpoint's host lost over 30% of its time to the hypervisor. A trip needed two of the proxy's threads to wake in turn.
Now the reader, which wakes in every tick anyway, writes a frame that is 0.3 ms overdue. A test stops the writer's thread and has a trip confirmed. The gain on real hosts was not measured alone.

**Arrival times, not released.** The relay times a proxy's frame when its tick reads it, and the phase lock makes the fastest frames wait longest. So a receiver's ages include more than the uplink's least latency.
Commit 5066b1a9 uses the kernel's timestamp instead. With a delay of 0.3 to 1.7 ms each way, the median overstatement of three runs fell from 0.90 to 0.95 ms to 0.74 to 0.76; I had expected a gain of 0.5 to 0.8 on the cluster.
It can understate an age if the wall clock steps and steps back between two reads, and it had no independent review, so it was left out. [Release 0.12.0](client-hops.md#ages) closes that hole.

## Not built

| Option | Why |
|---|---|
| Sealed UDP frames | By the profile they would save about 12 µs at each end, and the bare acknowledgements, which are 15% of the segments. They need retransmission, a further open port, and both formats for a release |
| One wake-up in a proxy for both directions or both homes | A frame would wait for up to 0.7 ms more, and the allowances have 0.3 and 0.4 ms left |
| Reading frames on the proxy's writer thread | It saves about 15 µs for an empty frame, and adds a wake-up to the path of every trip |
| Deferring messages with a long bound | It would add a term to the bound, to save the 40 µs of the first message only in ticks without a trip or an alarm |
| No tick at a relay without clients | It floods link state, so input would wake it. And all 400 relays of the reference grid have endpoints |
| A shorter encoding of alarms | At most a quarter of the bytes, for a new format |

A backlog of padding after a stall needed no change: at most 16 KB are unsent, and one read takes 64 frames. A test now stops each proxy and a home in turn, and has a trip confirmed through the other home.

## Wrong guesses

- **That tokio was the cost.** Its scheduler and channels were a tenth of the profile, and their replacements are cold code too.
- **That packed code would gain a factor of three,** as in the probe. Real functions execute a fraction of their lines, and the data stays scattered.
- My first two profiles were of a build without link-time optimization, which overstated the storm by a third.

## What stands in the way

About 45 µs of each tick are the kernel and TLS, and about 70 µs of a proxy's 80. Both follow from one frame each way in every millisecond, which the bound's allowances require. On the cluster's hosts the tunnel takes as much again.
