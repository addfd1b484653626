# Leaks with bursts

**Problem.** Release 0.11.0 passed [its leak test](short-window.md#the-final-run) narrowly, without any burst of alarms. It had shortened the gaps between two links' cells from a range of 40 µs to 8, and that gap was the test's strongest feature.
One-core relays, and clients on a relay's host, leaked plainly.

## Questions for the cluster

One machine cannot answer these, since relays that share it leak each other's load.

1. Do two-core relays behind [constant frames](constant-frames.md) hide a storm with bursts, and which range of the gaps does that need?
2. One-core relays, and relays with local clients only, do not pad their ticks. Is that their channel?
3. Does a real gateway on the relay's host leak as the lab's endpoints do?

## Pilots

Each row is one grid of `benchmarks/grids.py leak`, with 10 relay hosts and 200 blocks. A storm block has 2,000 messages, 500 setups and one burst of 400 alarms, and trips have a bound of 60 ms.
Environment variables selected the variants ([patch](leaks-with-bursts.patch), on commit 42b6c03c). Letters name the same hosts. The z-scores are those of the summed feature, the summed detectors and the strongest capture.
The first run on each set of hosts had gaps of 8 µs, unless the row says otherwise, and later ones had 16. The hosts were contended: 3 to 22% of the ticks behind proxies overran, mostly by stalls.

| Hosts | Layout | z | p | Missed trips, of 19,092 | Setups granted |
|---|---|---|---|---|---|
| A | Two cores, behind proxies | −2.5, 0.3, 2.6 | 0.87 | 66 | All |
| B | The same with gaps of 16 µs | −2.7, 0.5, 2.8 | 0.53 | 12 | All |
| C | One core, padded as two cores are; 42 of 52 captures | 3.1, 0.0, 2.9 | 0.44 | **6,339** | **12%** |
| C | One core, not padded (the default) | −7.8, 18.5, 14.7 | **0.001** | 1,023 | 94% |
| C | One core, padded to 80 µs | 7.0, 13.0, 13.5 | **0.001** | 417 | 95% |
| D | Real gateways on four relays' hosts | −3.8, 9.4, 12.4 | **0.002** | | |
| D | The same with a padded tick of 1 ms | 3.1, 4.3, 6.7 | **0.004** | | |
| E | The lab's endpoints on the relays' hosts, all ticks padded | 9.1, 21.0, 14.9 | **0.001** | 251 | 96% |
| E | **Positive control:** no proxies | 8.7, 20.7, 19.8 | **0.001** | 7 | All |
| E | The lab's endpoints on the relays' hosts, defaults | −10.2, 22.8, 15.7 | **0.001** | 10 | All |

In the gateways' grid, a device on another host sent 100 UDP datagrams a second in calm and 2,000 in storm through two pairs of gateways, with no setups and no burst. Two hosts of the first one-core run had not reduced their captures when I fetched the results.

- **One core: the channel is the event loop's unpadded work, and closing it costs the trips.** The strongest captures were at the far ends of the busiest relays' links, so the interface's process probably waits for the one core.
  Full padding showed no leak, but missed a third of the trips, and its storm lost most setups. Padding of 80 µs overran in 14 to 66% of the ticks and leaked. I left one-core relays unpadded.
- **Local clients: the channel is their own work and packets.** Padding the tick changed nothing for the lab's endpoints. For a real gateway it halved z, in one run each, and the leak stayed plain: the host still gets 1,600 more packets a second, and the gateway wakes for each.
  A relay cannot pad another process, so that padding was left out too. **My wrong guess** was that a gateway, which does far less than the lab's driver, might pass with it.
- **The event log still follows the load** on the relay's disk: 300 kB a second against 120, and 1.4 ms of CPU time. No capture showed it.

## The gaps

Release 0.11.0 had lowered the limit of `masking_delays_are_bounded_and_differ_between_links` from 100 µs to 40. A range of 16 µs meets the former limit, for 0.005 cores a link; the 40 µs of release 0.10.0 would cost 0.02.
Beyond eight links the gaps share 112 µs, so no relay pays more than 0.034 cores. The planned busy fraction with four links rose from 0.311 to 0.325, so its test's limits rose too.

## The final run

Chosen after the pilot, and before it ran: two grids with default settings and gaps of 16 µs, so 20 two-core hosts, with seeds 311 and 312 and 1,500 blocks. One pooled test at 1% over both ends of all links decides.
The positive control is a further grid with `--no-proxies`, seed 304 and 200 blocks.

It ran commit 42b6c03c with the gaps set by the patch. Other grids came and went in the same cluster meanwhile.

| Grids | z | p | Setups granted | Missed trips, of 143,184 each | Missed alarms, of 1.7 million each |
|---|---|---|---|---|---|
| **Both: 20 hosts, 104 captures** | 6.4, 5.3, 9.8 | **0.002** | | | |
| Seed 311 | 5.7, 4.8, 9.8 | **0.002** | 99.9% | 2,757 | 2,512 |
| Seed 312 | 3.5, 3.1, 4.6 | 0.021 | 99.8% | 548 | 559 |

**The test found a leak, so the target is missed.** It would have detected a shift of 1 µs, or 0.2 further stalls a second. The storm was heavier than in the run of release 0.11.0, which had no burst and granted 72% of its setups,
so the two runs do not show that either release leaks more.

- **Where.** The nine strongest captures (z 3.3 to 9.8) are all of cells that arrive at the hosts of site 1, which has three quarters of the senders, and all have one feature: the entropy of the arrival times at 4 µs.
  No capture at a sender exceeded 3.0. That repeats the lead of the former run, the far end of the busiest ingress.
- **The probable channel is the length of that relay's ticks.** An arriving cell waits for the interface's process, which waits for the tick. At the strongest host the event loop took 258 ms a second in storm and 253 in calm,
  and skipped 2% more ticks, so its storm overran by more than later ticks repaid. I did not test that cause. These captures are taken behind that wait, inside the receiving host, so a tap on the line itself may see less.
- **The gaps.** Their feature was not significant in the pooled test, but was still the strongest sum of the second grid (z 3.5, p 0.18).
- **The setups.** Earlier grids granted as few as 45%. These did not, with twice the links' capacity, which suggests that the links were full.

**Next,** in this order: end each tick at a secret, wandering time, as the pacer's windows do; let a backlog of setups wait for longer than 10 ms before it takes the whole core; and `work_us = 400`, which showed no such feature in an earlier pilot.
Each needs a run of 1,500 blocks, since 200 blocks found nothing on the same hosts. None is released, because the first and the last delay trips for a gain that no run has shown.

## Not changed

Late slots and the pacer's CPU time were not improved, and the gaps add 0.014 cores with four links and about 0.02 with ten, by the plan of the window. [What stands in the way](short-window.md#the-final-run) is as before.
