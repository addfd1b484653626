# A guard at the end of each tick

**Problem.** Behind proxies, [1,500 blocks revealed a storm](leaks-with-bursts.md#the-final-run) in the cells that arrive at the busiest ingress relays. An arriving cell waits for the tick, and the suspect was the tick's length.

**Result.** The ticks' lengths did follow the load, and a guard made them equal on one machine. **But 20 hosts still revealed the storm with it (z 6.3), so it is not released.** It is kept as a [patch](tick-guard.patch).

## The ticks' lengths

A scratch build recorded every tick of an ingress relay on two cores of a busy host, behind a proxy. A storm had 1,500 messages, 375 setups and a burst of 300 alarms a second. One run each; lengths are in µs, calm / storm.

| Tick | Blocks | p10 | p50 | p97 | p99 | Overruns, % | Ticks with the whole core, in storm |
|---|---|---|---|---|---|---|---|
| As released; development build | 24 | 238 / 227 | 250 / 244 | 262 / 321 | 295 / 383 | 1.0 / 17.4 | 17 of 11,999 |
| Guard; release build | 24 | 407 / 409 | 416 / 418 | 460 / 463 | 493 / 495 | 0.07 / 0.20 | 0 |
| The same with IP transfers | 16 | 416 / 409 | 430 / 422 | 455 / 459 | 490 / 496 | 0.01 / 0.05 | 0 |
| Guard, 2,000 setups a second | 12 | 414 / 411 | 423 / 427 | 469 / 879 | 506 / 1,155 | 1.2 / 11.5 | 265 of 5,997 |
| The same, and no backlog gets the whole core | 12 | 405 / 407 | 411 / 414 | 453 / 579 | 499 / 768 | 1.9 / 8.0 | 0 |

The first row has slower code than the others, and counts the overruns of a phase, where they count those of the guard. In the second row's run, too, the work of a storm outlasted the first phase in 3 to 10% of the ticks.

- **The released tick has equal means, 250 µs, and unequal distributions.** Work that starts near a phase's end outlasts it, and the feedback that repays that shortens all other ticks of a storm.
- **The guard** replaces the feedback: a second phase of at least 40 µs, then 90 µs in which no work starts, 8 µs for each KB of further frames, and the pacer's wandering delay with a range of 48 µs. It takes 0.17 cores more.
- **Denying a backlog the core did not make the ticks equal,** probably because single items of a large round outlast the guard. It raised the setups' p99 from 241 to 371 ms. Acknowledgements and Raft's heartbeats are in the same rounds, so the patch keeps the limit of 10 ms.
- **Not built:** admitting only the messages that fit a tick, or a term of the bound for their wait.

## Questions for the cluster

One machine shows the ticks' lengths, but not what an observer sees, since relays that share it leak each other's load.

1. Do 20 two-core hosts with the guard pass 1,500 blocks with bursts, setups and IP transfers?
2. Does the longer tick cost trips, alarms or setups?

The runs were chosen before the first. There are four sets of hosts, A to D, each with 10 two-core relay hosts and 4 four-core load hosts. Each grid is `benchmarks/grids.py leak --transfer-bytes-per-second 3000000`.
The two builds differ only in the guard.

| Run | Blocks | A | B | C | D |
|---|---|---|---|---|---|
| 1 | 300 | **Positive control:** guard, `--no-proxies`; seed 401 | No guard; 402 | Guard; 403 | Guard; 404 |
| 2 | 1,500 | Guard; 411 | Guard; 412 | No guard; 413 | No guard; 414 |

One pooled test at 1% over both ends of all links of A and B in run 2 decides. C and D show whether the former tick leaks on that day, and how many trips it misses. Run 1 swaps the builds, since hosts differ more than builds.

## The runs

Both builds are commit f182becb, one with the guard, without link-time optimization. That has the attachment's scheduler, but not yet the frames' term of the bound. The z-scores are those of the summed feature, the summed detectors and the strongest capture.
The hosts were contended: in run 1, single hosts lost 1 to 27% of their time to the hypervisor. All runs took 84 core-hours.

| Run | Hosts | Tick | z | p | Missed trips | Missed alarms | Flows refused | Setups, p50, ms |
|---|---|---|---|---|---|---|---|---|
| 1 | A | Positive control | 10.4, 21.6, 13.7 | **0.001** | 11 of 28,644 | 0 | 0 of 75,534 | 86 |
| | B | Released | 2.9, 2.6, 5.0 | 0.042 | 1 | 0 | 321 | 63 |
| | C | Guard | 4.6, 2.4, 4.1 | **0.004** | 41 | 0 | 140 | 75 |
| | D | Guard | 2.7, 2.3, 4.2 | 0.093 | 74 | 0 | 1,136 | 109 |
| 2 | **A and B** | **Guard** | 8.6, 6.3, 4.5 | **0.003** | 87; 56, of 143,184 each | 43; 92 | 390; 337, of 375,534 each | 98; 75 |
| | C and D | Released | 5.0, 6.8, 7.2 | **0.002** | 402; 998 | 474; 2,166 | 2,533; 1,336 | 75; 81 |

Both long tests detect a shift of 1 µs. Each of the four grids also leaks alone, with p from 0.002 to 0.004.

- **The guard changed the leak, and did not end it.** With the released tick, the strongest feature was again the entropy of the arrival times, and the strongest capture was at site 1. With the guard, no single capture is significant (p 0.26).
  The sum over all receivers is, in the least residual of a window. So a small effect remains on many hosts. I did not find its cause, and the two builds ran on different hosts.
- **The runs show no cost in trips, and exclude none.** Of each 100,000 trips, B missed 3 without the guard and 39 with it; C missed 281 and 143, and D 697 and 258.
- **My wrong guess** was that equal lengths would suffice.

**Why it is not released.** It takes a sixth of a core from every small host, and the test still fails. `load_beyond_the_padded_time_moves_no_system_call` is the expected failure of the released tick.

**Next.** Run the patch with `--count-activity`, and compare the threads' counters at the receivers; the event log's writes and the pacer's reads still follow the load. Capture outside the receiving host too, since these captures lie behind its own queues.
