# The baseline

Commit `3ff246844c9cb519a3496bf7926c8eaa1a54bd40`, tagged `baseline`, is the first on which the main
job ran end to end without a missed trip.

```sh
flatwire lab generate --relays 24 --seed S --output-directory grid
flatwire lab run grid --network netns --output-directory result
flatwire demo    # as an unprivileged user
```

The host was a 32-core AMD EPYC virtual machine that was compiling at the same time (load average 44
to 81), and the binary was a release build without link-time optimization. Each column is the first
and only run of that commit. The counts are results; the timings show only the order of magnitude.
[Scale](results-0.3.0/scale.md) compares it with a later commit.

| | Seed 1 | Seed 2 | Seed 3 | Demo |
|---|---|---|---|---|
| Relays | 24 | 24 | 24 | 18 |
| Trip flows with full protection | 60 of 60 | 60 of 60 | 60 of 60 | 45 of 45 |
| Missed trips | 0 of 5,170 | 0 of 5,162 | 0 of 5,164 | 0 of 2,922 |
| Duplicates, reorderings, silent losses | 0 | 0 | 0 | 0 |
| Foreign packets, cells of another size | 0 | 0 | 0 | 0 |
| Storm against calm cell rate | 0.000% | 0.004% | 0.040% | 0.014% |
| Trip latency p50 / max, ms (bound 40) | 4.4 / 21.0 | 5.0 / 23.7 | 4.9 / 18.2 | 4.7 / 19.1 |
| 8-hop trip latency p50, ms | 12.8 | 12.9 | 13.5 | 13.8 |
| Setup latency p50 / p99, ms | 75 / 125 | 57 / 113 | 69 / 96 | 73 / 219 |
| Cells over 1 ms off schedule | 2 of 260,000 | 16 of 144,003 | 31 of 182,002 | 1,669 of 64,505 |
| Longest stall of the timer probe, ms | 17.5 | 22.9 | 4.8 | 19.2 |
| Cold start, s | 0.74 | 0.72 | 0.66 | 0.62 |
| CPU of all relays, cores | 5.1 | 4.5 | 4.7 | 2.7 |
| Largest relay, MiB | 23 | 24 | 24 | 23 |
| P1 | host_limited | host_limited | host_limited | host_limited |
| P2, P3, P4 | held | held | held | held |

The demo took 21 s.

What the baseline does not show:

- The pacers did not spin, so it says nothing about leaks below 1 ms.
- Almost no trip regained its protection after the crash. These grids are ladders, in which a crash
  leaves no second route past that site. The 9 that did, with seed 1, took up to 1.4 s.
- Between 59 and 179 alarms were missed per run, nearly all rejected at sources whose only relay had
  crashed.

Earlier commits failed the same runs:

| Symptom | Cause | Repair |
|---|---|---|
| "No routes" refusals; links left service about 250 times in a demo | The coalescing pacer stamped a cell with its planned release time but sent it later, so the round trip read up to 340 µs too long. The same emulator with a spinning pacer showed at most 10 µs. | That mode fills at the wake-up, without noise |
| 1 or 2 of 45 trips refused for capacity | Schedules fitted the forecast in exact file order, and opens are pipelined | Links are planned at most 70% full |
| Trips refused in the run although the plan admitted them | The lab lowered `min_latency_ns` after planning, which added 1.6 ms to an 8-hop bound | It is declared before planning, and the emulator is never early |
| Up to 4,221 of 5,170 trips missed | The lab's core layout; see [lab-core-layout.md](lab-core-layout.md) | |

## A comparison that showed only noise

Three alternating 24-relay runs of `baseline` and 355bf91 missed 22, 7 and 15 against 0, 0 and 35 of 2,596 trips.
The virtual cores waited 76, 39 and 62 against 4, 30 and 93 s for the hypervisor, and every figure followed that wait.

## Was release 0.2.0 worse?

On a host whose hypervisor was busy, `d8a0385` missed 0, 0 and 38 trips against the baseline's 0, 1 and 0, and its relays
took 7.7 to 8.9 cores against 4.3 to 5.3. The timer probe was late more often in its runs, too. To separate the shares,
we exchanged one part at a time, with `--schedule` and `--node-executable`: three alternating runs of each on a steady 32-core
host, shortly after 0.2.0. None of the 12 missed a trip.

| Lab | Relays and planners | Schedules | CPU of all relays, cores | Trip p50, ms | Max, ms |
|---|---|---|---|---|---|
| baseline | baseline | baseline: 88,000 slots a second | 3.65 to 3.91 | 4.4 to 4.5 | 23 to 28 |
| new | baseline | baseline | 3.75 to 3.96 | 4.4 to 4.5 | 14 |
| new | new | baseline | 3.89 to 4.16 | 4.6 to 4.7 | 14 |
| new | new | new: 96,500 | 4.30 to 4.72 | 4.3 to 4.4 | 14 to 16 |

By the medians the schedules cost 10% more CPU, the relays 5% and the lab 1%. The doubling did not recur, so it probably was time
that the hypervisor took. The lower maximum is the lab's gain, not the relays'.
