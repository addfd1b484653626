# Leak test results of release 0.2.0

Of these 15 runs, chosen in advance, 10 found no leak, one found a leak and 4 were void. [pacer-gaps.md](pacer-gaps.md) traces the
leak, and [leak-test.md](leak-test.md) the void runs. The benchmark then used the planned schedules unchanged.

Each row is one run on its own 8-core AMD EPYC virtual machine on shared hardware, with a release build without
link-time optimization. Periods are 2 ms, and 1 ms on a few links. Storms offer 2,000 setups a second. The valid runs
granted 59% to 95% of them and delivered over 98% of the messages.

## 1,500 blocks of 1 s

Commit 176df63.

| Cores | Relay | AUC of each link at 1 s | p | Verdict | Shift detected |
|---|---|---|---|---|---|
| Own core (default) | Ingress | 0.504 [0.477, 0.535]; 0.523 [0.493, 0.551] | 0.135 | no leak found | 2 µs |
| | Transit | 0.491 [0.463, 0.517]; 0.495 [0.468, 0.520] | 0.775 | void: 38% granted | |
| | Control center | 0.478 [0.452, 0.511]; 0.482 [0.452, 0.513] | 0.238 | no leak found | 4 µs |
| `--halt-idle-cores` | Control center | 0.500 [0.471, 0.529]; 0.498 [0.467, 0.527] | 0.457 | no leak found | 4 µs |
| `--one-core` | Ingress | 0.514 [0.489, 0.550]; 0.498 [0.472, 0.525] | 0.219 | no leak found | 4 µs |
| | Transit | 0.524 [0.495, 0.551]; 0.491 [0.466, 0.518] | 0.450 | no leak found | 2 µs |
| | Control center | 0.516 [0.489, 0.547]; 0.495 [0.469, 0.518] | 0.014 | no leak found, narrowly | 4 µs |

## An hour of 60 s blocks

Commit 80937c7.

| Cores | Relay | AUC of each link at 60 s | p | Verdict | Shift detected |
|---|---|---|---|---|---|
| Own core (default) | Ingress | 0.613 [0.455, 0.760]; 0.649 [0.499, 0.766] | 0.270 | no leak found | 8 µs |
| | Transit | 0.574 [0.438, 0.702]; 0.509 [0.370, 0.650] | 0.411 | no leak found | 8 µs |
| | Control center | 0.600 [0.437, 0.747]; 0.580 [0.434, 0.731] | 0.200 | void: 37% granted | |
| `--halt-idle-cores` | Ingress | 0.497 [0.366, 0.673]; 0.421 [0.271, 0.556] | 0.351 | void: 24% granted | |
| | Control center | 0.631 [0.477, 0.777]; 0.544 [0.393, 0.660] | 0.056 | no leak found | 16 µs |
| `--one-core` | Ingress | 0.483 [0.344, 0.639]; 0.458 [0.311, 0.593] | 0.224 | no leak found | 4 µs |
| | Transit | 0.614 [0.464, 0.740]; 0.549 [0.420, 0.695] | 0.565 | void: 25% granted | |
| | Control center | 0.582 [0.433, 0.734]; 0.506 [0.381, 0.640] | 0.009 | **leak** | |

The leak is in the shortest gap between cells of two links, in 10 s windows, where the AUC is 0.580 [0.492, 0.667].
The same feature was the strongest in three other one-core runs, so it is unlikely to be chance.

## Other schedules and controls

The first three rows override the watched relay's schedules in a patched benchmark.

| Variant | Blocks | Highest AUC | p |
|---|---|---|---|
| 250 µs periods, ingress; control center | 600 | 0.507; 0.530 | 0.837; 0.528 |
| 500 µs periods, one core, before decoys spanned periods | 600 | 0.559 | 0.230 |
| 12 cells a slot, sent with GSO on veth, one core | 500 | 0.574 [0.545, 0.609] | 0.041, in the spacing within a slot |
| A naive pacer (`--wait-strategy insecure_coalesce`), one core; own core | 480 | 0.853; 0.550 | **0.001; 0.006** |
| The relay of release 0.1.0 as control center | 60 of 60 s | 0.634 | 0.238 |
| The same as control center; as one-core ingress | 700 | | 0.813; 0.777 |

Release 0.1.0 leaked in its own benchmark, whose idle cores halted, but passes these runs. So the verdicts alone do
not show that the pacer has improved; [direct measurements](pacer-stalls.md) of its stalls do.

## Schedule

The goal is under 10 cells per million over 1 ms off, the same in calm and storm. It is **not met** on these hosts.

| Runs | Late cells per million | Largest error | Timer probe: late ticks per million; largest |
|---|---|---|---|
| Own core, 1,500 blocks, two valid runs (calm / storm) | 41 / 146; 112 / 151 | 10.8 ms | 265 to 782; 12.5 ms |
| Own core, an hour, two valid runs | 339 / 184; 16 / 27 | 22.3 ms | 237 to 771; 28.3 ms |
| `--halt-idle-cores`, 1,500 blocks; an hour | 265 / 128; 2,298 / 183 | 11.5 ms | 3,128 to 12,900; 22.8 ms |
| One core, five valid runs | 128 to 398 / 71 to 425 | 28.3 ms | 149 to 423; 33.9 ms |
| `bench relay --accuracy-only --standby --duration-s 10` at 200,000 cells a second on an idle 32-core host, 12 trials | 0 in ten; 27; 243 | 1.4 ms | 0; 0.4 ms, on another core |

Two of the void runs had 0.7% and 1.4% of their cells late, by up to 59 ms, and twice as many or more in storm as in calm. Stalls come in
bursts, and the test found none of these imbalances significant, but a longer capture could.
