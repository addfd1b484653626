# A guard at the end of each tick

**Problem.** Behind proxies, [1,500 blocks revealed a storm](leaks-with-bursts.md#the-final-run) in the cells that arrive at the busiest ingress relays. An arriving cell waits for the tick, and the suspect was the tick's length.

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
