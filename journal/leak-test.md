# Measuring leaks

**Problem.** A constant rate can still reveal a storm through microseconds of send timing. The test must find
that without false alarms, although the pacer's own wander correlates neighboring windows.

## The statistic

Whole blocks are permuted, so the test is exact under any autocorrelation. That needs 1,000 trainings for each
link and window length. A random forest was not tried for that reason; ridge regression is linear in the labels,
so its factorizations are computed once. Features are ranked first, so one 30 ms stall cannot dominate. The
largest single-feature correlation runs beside it, and earned its place: one run had z = 4.5 at a held-out AUC
of only 0.53. Held-out AUCs of 40-block runs were often below 0.5 (down to 0.31), which is why the verdict comes
from the permutations and not from the AUC's interval.

## The experiment, in order

| Run | Result | Lesson |
|---|---|---|
| Coalescing pacer, all relays on 12 shared cores, 40 blocks | AUC 0.86–0.99 | The test finds a real naive pacer |
| The same pacer on isolated cores, 30 blocks | p = 0.027 | Much of that was contention. Short runs miss even this pacer; 480 one-core blocks gave AUC 0.88 |
| Spinning pacer, 40 blocks | no leak, 8 µs detectable | Too short to mean much |
| One core, sleeping, 90 blocks | p = 0.009 | Spacing within a slot, and the wake-up tail |
| Default, 500 blocks, 2 cores for the rest of the lab | "no leak", p = 0.97 | **Void:** 3,157 of 500,000 setups were granted. The benchmark now refuses a verdict if the storm was not carried |
| Default, 600 blocks, one watched relay per machine | leak on all three relays, AUC up to 0.72 | The tail of the residuals on two, with 82 against 19 and 148 against 29 late cells; spacing on the third |
| One core, 600 blocks | leak on one of three, AUC 0.67 | The other two hosts stalled more |
| Default, an hour of 60 s blocks, the same build | leak on all three, AUC up to 0.94 at 60 s | Long windows turn a weak signal into a usable one. Not repeated after the changes below |
| A relay with no flows, five machines, 480 blocks | leak on the one steady host, AUC 0.62; none on four noisy ones | A shared host leaks by itself, and noise hides it |
| After moving the pacer off the disk interrupt's core and widening cell gaps, 1,500 blocks | default: none of three; one core: two of three | AUC up to 0.62 with one core. The two changes were not measured apart, and these hosts were noisier than the two that leaked most |

[pacer-leaks.md](pacer-leaks.md) has the changes to the pacer.

## The lab's own share

The lab's load follows the storm too, and reaches the watched relay through the hypervisor. Ten 8-core machines ran one seed
for 100 blocks in each variant:

| Idle cores | Timer probe ticks over 1 ms late, of about 1.3 million |
|---|---|
| Halt | 529 to 77,306 |
| The lab's are kept awake | 608 to 2,797 |

Awake cores make the host quieter, which makes the test more sensitive, and they remove a channel that separate hosts do
not have. A planner on the relay's own host does have it, so `--halt-idle-cores` restores it and both are reported. One core must stay
idle, or the hypervisor throttles the machine every 100 ms. Part of the improvement since 0.1.0 is thus the benchmark's: the
0.1.0 relay passed 700 blocks of it, as a control center (p = 0.81) and as a one-core ingress (p = 0.78).

At 2,000 setups a second, three of ten machines delivered under half of the alarms with all state on one disk, and none did with all
state in memory. Only the ledgers of unwatched planners moved to memory, since a watched host's own disk is a real channel.
Four of the 15 final runs were still void, with 24% to 38% of the flows granted, and there was no machine time left to repeat them.

The features for stalls, gaps between links and contrasts were added with the masking that they attack. With them, 3 of 500 clean
synthetic links had p ≤ 0.01 and 23 had p ≤ 0.05. Twice the test claimed to detect a shift of 63 ns, its smallest step. The likely cause
is that the shuffled labels were a false positive already, so the search now first checks that they are not.

## Void runs

Four of the 15 final runs of release 0.2.0 granted under half of the setups. I suspected a cost that grows with time. A run of 20
minutes reproduced it (18% granted), and its first storm minute was as bad as the later ones (14%; then 11% to 27%). The causes:

- The links were planned for 0.4 s of setups, or 800 flows. A flow lives for 0.1 s, but holds its reservation from booking to
  release. With setups taking a second or more, the links were full. Even fast hosts refused 10% to 40%.
- In calm the lab already took about 2.6 of its 6 cores, mostly for the slots of nine unwatched relays, the emulator and six timer
  probes. A storm took nearly all, so a slower machine had slower setups.
- Overload then fed itself: the leader's lease expired 30 times in 10 storm minutes, and 29% of the requests timed out.

Granted share with `--watch control-center --one-core --seed 12` and one storm of 12 to 14 s, in single runs:

| Links | Slowest machine | A faster one |
|---|---|---|
| As planned | 27% | 64% |
| Largest cells, twice as many on unwatched links | 61%; 35% in a storm of 30 s | |
| 8 to 12 such cells each 2 ms on unwatched links | 41% to 64% | |
| One probe; unwatched links at 4 ms with 2; 3; 4 times the planned rate, and at least as many cells on watched ones | 91%; 80%; 100% | 100% in all |
| The same at 6 ms and 3 times | 98%, but 10 permanent flows refused | 99%, the same |

Capacity alone did not help enough, because it admits more work to saturated cores. The benchmark now uses 4 ms and 3 times. The
watched relay keeps its periods and gets 1,472-byte cells and at least 1.4 MB/s. The offered load and the validity rule are unchanged and more of the storm is
carried, but it fills a smaller share of the cover, so results are not strictly comparable with those of 0.2.0.

The planner now keeps its queue through an expired lease. With planned links and busy loops on two of the six cores, commit ad6d73b lost
no lease, but granted 24% where 0.2.0 granted 46% (62% with the wider links; single runs of 20 s). It refused 28% as overloaded and 21%
timed out. Its planned schedules may also have differed.

## Wrong guesses

When 8-core machines delivered only a fifth of the alarms, I first blamed the link emulator and bypassed it,
which did not help. I then suspected spinning event loops, because `top` showed four threads at 100%; those were
process totals. Scheduler statistics showed the cause: the load driver and the unwatched relays waited three
times as long for a core as they ran. Hence one watched relay per machine and, at first, 800 setups a second.
