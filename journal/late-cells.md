# Late cells at 200,000 a second

**Problem.** In release 0.2.0, up to 2,133 full cells per million were over 1 ms late, against 4.5 empty ones, while a timer
probe on another core saw nothing. Lateness that follows the load is a leak.

**Method.** The benchmark ran all empty seconds before all full ones. It now alternates them on one relay, which also measures
the start of a storm. `late-cells.patch` applies to commit 3f5dcc8. It records wall time, thread CPU time, page faults and
involuntary context switches for every step and wait (`TRACE=1`), and can plant a stall every 100 ms (`STALL=4000`, in µs).
Figures are from otherwise idle 32-core AMD EPYC (family 25) virtual machines with real-time throttling on. An episode is a run
of late slots less than 20 ms apart.

## What the trace showed

The 0.2.0 pacer, five runs with 12 s of each load:

| | Empty | Full |
|---|---|---|
| Late cells per million | 0; 0; 11; 471; 1,571 | 56; 0; 0; 708; 2,247 |
| Episodes, all runs | 14 | 6 |
| Late slots, all runs | 183 | 268 |
| Page faults on the pacer, each run | 7 to 10 | 262 to 270 |

So empty cells are late too. The ratio of 500 had come from a handful of episodes in separate trials. Of my suspects:

| Suspect | Finding |
|---|---|
| Real-time throttling, kernel threads | No episode's longest step or wait had a context switch. |
| Takeovers by the standby | At most one standby step in any episode. |
| Page faults | Real, and only under load, but 18 of the 20 episodes had none. |
| Steal time | In 16 of the 20, the longest step's CPU time was within 2% of its wall time. |
| Catching up | Confirmed, see below. |

Most episodes were **not single stalls**. In one, lateness grew to 5 ms although no step took over 0.73 ms, so many steps in a row
must have run two to four times slower than usual. A second experiment timed three fixed loops after each fill, and the neighbors' send calls. It caught
only two such episodes. Durations relative to the 200 ms before:

| Fill | Send | Dependent multiplications | No-ops | Loads from 4 MiB | Sends on eight other cores |
|---|---|---|---|---|---|
| 2.1 | 1.4 | 1.0 | 0.9 | **3.0** | 1.0 to 1.4 |
| 1.6 | 1.6 | 1.0 | 1.0 | 1.0 | 1.0 to 1.3 |

The core computes at full speed, so a probe that only reads the clock cannot see this. In the first, its memory accesses were
slow. My reading is contention for a shared cache, or a move of the virtual CPU; I could not see the host. The second is
unexplained. A third episode, with empty cells, was 7.4 ms of steal time that the standby did not cover.

## What depended on the load

**Page faults.** Only the record pool was prefaulted. The send history, the deadline and control queues, the event ring and the
receive buffers now are too. That alone took the faults under load to between 0 and 2 a run. Episodes continued.

**Catching up.** A late pacer worked as fast as it could, so the spacing of late slots showed the work for each cell, and
full cells stayed late for longer.

| Option | Outcome |
|---|---|
| Skip late slots | Rejected on reasoning: neighbors count them as loss, and would take a noisy host's links out of service. |
| Stop reading, and send empty cells on time | Rejected on reasoning: records would miss their bound while no cell is counted as late. |
| A least interval between one link's late slots | Rejected on reasoning: the links' cut-offs drift apart, so one link's fill delays another's release. |
| Pad each read and fill to an estimate for full cells | Chosen. It needs no notion of being late, and also covers stalls under 1 ms. |

Median late slots for each planted 4 ms stall, in single runs with 16 to 21 episodes of each load. The host changed speed between the rows:

| Host | Padded part of the time | Empty | Full |
|---|---|---|---|
| Slow: full reads and fills take 36% | none | 93 | 199 |
| Slow | 37%, half for reads | 137 | 226 |
| Normal, faster cipher: 24% | 25%, half for reads | 57 | 68 |
| Normal, faster cipher | 30%, half for reads | 63 | 64 |

Padding equalizes by making empty cells later, and only while it exceeds the work. On the slow host the reads took 23% and overran
their half, so reads now get two thirds. That split was not measured with planted stalls on an idle host. A full fill took 350 to
450 ns a cell at normal speed and 650 ns on the slow host. It is padded to 640 ns with 1,080 µs periods, but to 470 ns with 250 µs.

My first limit was 40% of the time. With 250 µs periods the send calls take 41% to 54%, and padding raised the late empty cells from 0.6% to
9%. Padding and send calls together now get 70%, so the padding is partial above about 200,000 cells a second and ends near 650,000.

That was still a regression, because the send calls were only estimated. In `bench leak` a call on a captured link takes about 100 µs,
not 34. Alternating on one machine, 0, 4, 3 and 2 of 40,000 slots were late before the padding, and 24, 622, 125 and 0 with it
(the builds also differed in tick avoidance and core layout). The limit now uses a moving average of the calls' real duration.
A second alternating comparison gave 2, 0 and 2 late slots with that fix, 49, 603 and 197 without it, and 0, 6 and 0 before the padding.

## The measured core

The benchmark pinned the pacer to the last CPU, and a profile on the development machine showed disk interrupts there. It now
chooses as a relay does. The figures above predate that change, and interrupts count as thread CPU time on these kernels, so they may explain some episodes.

## P1 in the 12-relay storm

With all these changes, `benchmarks/single-host.sh full-rate` violated P1 in four of six runs, and with 0.2.0 in none. I switched off
three suspects, on seeds 21, 22 and 24. The host was noisy this time.

| Switched off | Late cells without a matching stall | All late cells | Probe ticks over 1 ms late |
|---|---|---|---|
| Nothing | 0; 0; 66 | 9,277; at least 58,735; 2,740 | 10,025; 7,245; 1,322 |
| Padding | 66; 33; 1,183 | 2,343; 1,650; 1,656 | 1,732; 871; 12 |
| Tick avoidance on busy relays | 0; 33; 231 | 1,353; 1,608; 462 | 1,659; 260; 85 |
| Spacing from transmit timestamps | 0; 400; 132 | 2,241; 1,015; 1,617 | 2,334; 9; 1,113 |
| All three | 264; 0; 132 | 165; 2,300; 165 | 288; 2,620; 112 |

No switch removes the violation, so its cause is **not found**. The first row has the most late cells and the only two violations of P3. It
also ran first for each seed and met the most stalls, so this does not separate the product from the host. The next experiment needs a random order and 0.2.0 as a variant.

Three alternating runs of seed 21 on another machine then violated P1 twice with each release
([table](results-0.3.0/full-rate.md#machine-with-host-stalls)). So 0.2.0 is not free of it. Over all alternating runs,
the count is 7 of 12 for the new relays and 2 of 12 for the old, so a regression remains likely.

## What remains

At 200,000 cells a second the pacer needs about half of a core, and full cells 6 to 8 points more than empty ones. A slowdown by about two
therefore overloads only a full relay. A stall also hits a full relay more often inside a step, where the standby cannot help.
