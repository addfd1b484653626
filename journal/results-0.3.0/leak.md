# Leak test results

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

The target is that no link is distinguishable at the 1% level. It is **not met**. Fourteen runs were chosen in advance. Of the 12
at ordinary cell rates, 10 found no leak, one found a leak that a repeat did not confirm, and one has no result. Both runs at
200,000 cells a second leaked.
[The method](../../testbed/flatwire-leak/src/method.md) explains the columns.

```sh
sudo flatwire bench leak --network netns --watch ROLE [--one-core] --blocks 60 --block-s 60
sudo flatwire bench leak --network netns --watch ROLE [--one-core] --blocks 1500
sudo flatwire bench leak --network netns --watch ingress [--one-core] --blocks 1500 \
    --cells-per-second 200000 --snapshot-bytes 64
```

Each row is one run on its own 8-core AMD EPYC virtual machine on shared hardware, with seeds 401 to 414 in order. The build is
commit 924e44c, in release mode without link-time optimization. It predates the rule that shortens the padding of reads and fills
when send calls are slow, which matters at 200,000 cells a second.

Storms offered 2,000 setups a second, and the 13 runs with a result granted at least 98.8% of them. In a separate run, a storm made a watched
relay send 0.7 to 1.6 MB/s of records, and calm under 0.03. That is up to 36% of a link's cover, but only about 1% of the cover at
200,000 cells a second, so no run here compares empty cells with full ones.

## An hour of 60 s blocks

| Cores | Relay | AUC of each link at 60 s | p | Verdict | Shift detected |
|---|---|---|---|---|---|
| Own core (default) | Ingress | 0.534 [0.382, 0.668]; 0.508 [0.358, 0.656] | 0.328 | no leak found | 8 µs |
| | Transit | 0.540 [0.394, 0.706]; 0.583 [0.441, 0.753] | 0.682 | no leak found | 8 µs |
| | Control center | | | no result: machine time ran out during the analysis | |
| `--one-core` | Ingress | 0.642 [0.497, 0.784]; 0.537 [0.379, 0.671] | 0.560 | no leak found | 4 µs |
| | Transit | 0.444 [0.311, 0.581]; 0.471 [0.324, 0.622] | 0.911 | no leak found | 8 µs |
| | Control center | 0.551 [0.377, 0.711]; 0.627 [0.483, 0.750] | 0.019 | no leak found, narrowly | 8 µs |

In the last run the strongest feature was the longest gap within a slot, which measures stalls. Its AUCs at 10 s were
0.625 [0.515, 0.719] and 0.653 [0.561, 0.732].

## 1,500 blocks of 1 s

Here and above, the watched relays send 2 to 4 cells on each of five links, every 2 ms.

| Cores | Relay | AUC of each link at 1 s | p | Verdict | Shift detected |
|---|---|---|---|---|---|
| Own core (default) | Ingress | 0.507 [0.482, 0.535]; 0.482 [0.457, 0.509] | 0.227 | no leak found | 2 µs |
| | Transit | 0.514 [0.483, 0.547]; 0.492 [0.464, 0.523] | 0.048 | no leak found | 4 µs |
| | Control center | 0.500 [0.474, 0.531]; 0.540 [0.513, 0.572] | 0.002 | **leak** | |
| `--one-core` | Ingress | 0.503 [0.476, 0.534]; 0.509 [0.481, 0.539] | 0.740 | no leak found | 4 µs |
| | Transit | 0.497 [0.472, 0.523]; 0.475 [0.450, 0.502] | 0.488 | no leak found | 4 µs |
| | Control center | 0.514 [0.486, 0.541]; 0.503 [0.476, 0.530] | 0.338 | no leak found | 4 µs |

In the leaking run, the gaps between cells were 0.34 µs shorter in storm. The [analysis](../pacer-gaps.md#the-final-runs)
points to a chance match with the pacer's own wander, but does not prove it.

## 200,000 cells a second

An ingress relay sends 40 cells on each of five links, every 1 ms, for 1,500 blocks. The last column is a model, not a measurement:
the same captures with `audit capture --line-rate-bps 1000000000`.

| Cores | AUC of each link at 1 s | p | Verdict | As if serialized at 1 Gbit/s |
|---|---|---|---|---|
| Own core (default) | 0.579 [0.551, 0.607]; 0.565 [0.537, 0.597] | 0.010 | **leak** | **leak**, p = 0.006; AUC 0.538 [0.509, 0.567]; 0.533 [0.505, 0.561] |
| `--one-core` | 0.604 [0.577, 0.636]; 0.589 [0.565, 0.617] | 0.001 | **leak** | none found, p = 0.591; AUC 0.522 [0.499, 0.553]; 0.495 [0.470, 0.526] |

As captured, the strongest feature of both is the spacing within a slot. After serialization it is the count of stalls over 400 µs.

## Further runs

| Variant | Blocks | Highest AUC at 1 s | p |
|---|---|---|---|
| Positive control: a one-core ingress with `--wait-strategy insecure_coalesce` (commit ad6d73b) | 480 | 0.928 [0.905, 0.950] | **0.001** |
| The leaking control center, repeated once with its seed on another machine | 1,500 | 0.547 [0.517, 0.575] | 0.144 |
| 200,000 cells a second with `--period-us 250`; a quarter of the cells were late, which hides small effects | 500 | 0.500 [0.445, 0.548] | 0.607 |

## Schedule

The goal is under 10 cells per million over 1 ms off, the same in calm and storm. It is **not met** on these hosts.

| Runs, in the order above | Late cells per million, calm / storm | Largest error | Timer probe on another core: late ticks per million; largest |
|---|---|---|---|
| An hour, own core | 163 / 111; 132 / 74 | 10.5 ms | 231 to 258; 20.3 ms |
| An hour, one core | 117 / 280; 43 / 55; 110 / 202 | 10.5 ms | 50 to 381; 11.8 ms |
| 1,500 blocks, own core | 179 / 176; 157 / 121; 51 / 75 | 12.0 ms | 176 to 569; 12.8 ms |
| 1,500 blocks, one core | 219 / 571; 120 / 254; 111 / 300 | 15.8 ms | 141 to 367; 14.5 ms |
| 200,000 cells a second | 6,123 / 7,550; 4,641 / 4,575 | 50.9 ms | 586 to 614; 9.8 ms |

All six one-core runs at ordinary rates had 1.3 to 2.7 times as many late cells in storm. The test did not find that significant,
but a longer capture probably would. The last row is probably due to the fixed padding of that build: in alternating runs of 40,000 slots
it had 49, 603 and 197 late slots, and the present padding 2, 0 and 2.
