# The last 4 ms of a trip's bound

**Problem.** In release 0.12.0, nothing was delivered over 8 hops after 36 or 37 ms, and the relays missed 7 times what the floor did. The leads were the declared least latency, and slow or starved spare copies.

**Result.** Neither lead gains much. The measured least latencies are *below* the 0.3 ms that the storm declares, and no limit on copies costs trips. The one gain is 0.6 to 2 ms after each stall of a relay with large slots.
What stands in the way is the true latency: 2.9 ms a hop on the backbone, and hosts whose load makes even their fastest cell slow.

## Where the overstatement is

| Release 0.14.0, p50 / p99, ms | At the ingress | At the egress | On delivery |
|---|---|---|---|
| Simulated ladder with proxies, `contended-a` | 0.4 / 0.7 | 3.0 / 3.8 | 2.9 / 3.5 |
| The same on the given recording | 0.4 / 0.8 | 3.7 / 5.0 | 3.6 / 4.3 |
| Simulated storm of 100 relays, all lengths, `contended-a` | 0.4 / 0.7 | 1.2 / 3.3 | 1.6 / 3.4 |
| The same on the given recording | 0.3 / 0.5 | 1.5 / 4.4 | 1.8 / 4.1 |

| Real hosts, trips on delivery, p50 / p99, ms | 1 hop | 4 hops | 8 hops | Alarms, 4 hops |
|---|---|---|---|---|
| 30 relays | 0.6 / 1.3 | 1.1 / 2.1 | 2.1 / 2.8 | 1.0 / 1.9 |
| 400 relays | 0.9 / 1.7 | 1.6 / 2.8 | 3.4 / 4.6 | 2.1 / 3.9 |

So the two clients add about 0.5 ms, and a link 0.2 to 0.35. At 400 relays a backbone relay's filtered round trips were 1.1 to 1.9 ms, and 2.7 at the busiest, against the declared 0.6.
Alarms have no timestamp, which may explain their 0.5 ms more. The missing credit for serialization is at most 0.07 ms a hop at 1 Gbit/s.

## Where the misses are

The storm is `lab generate --relays 100 --seed 12102 --crash-leader --duration-s 10 --flow-scale 2 --setups-per-second 2000`, bundled as in the manual, and simulated with `--relay-input proxy`.
`lab simulate` plans anew, with shorter periods than a bundle for small hosts has, so every run here passes the bundle's schedules with `--schedule`. Each entry is one deterministic run.

| Missed trips | No egress in time | Discarded by the egress | Read late | Discarded by the receiver |
|---|---|---|---|---|
| Ladder, `contended-a`, of 13,200 | 1 | 2 | 39 | 66 |
| Ladder, the given recording | 135 | 140 | 84 | 261 |
| Storm, `contended-a`, of 21,505 | 25 | 3 | 86 | 90 |

The two discarding columns are the product's own: 46 to 65%. [The patch](last-4-ms.patch) has a switch for each other suspect, in the variable `X`.

| Storm on the given recording | `X` | Trips | Alarms, of 15,807 |
|---|---|---|---|
| As shipped | | 630 | 157 |
| Without its crashes | | 237 | 134 |
| Without crashes, and with no other traffic | | 212 | |
| No limit on queued flooded copies, or on the copies of a slot | `queue` | 631 | 156 |
| No limit on the alarms that are flooded and opened | `alarm` | 630 | 159 |
| A flood with a detour of 4 hops, not 2 | `detour` | 632 | 155 |
| The egress repeats a copy that is 0.05 ms younger, not 2 ms | `better` | 629 | 157 |
| No copy expires while it waits for a lost predecessor, which is unsound | `nowait` | 622 | 157 |
| No timestamp, as for a lone trip | `nostamp` | 684 | 157 |
| Flooded copies precede control records | `first` | 601 | 157 |

- **Copies are not starved,** also while slots are full and hosts stall. Without them the storm on `contended-a` misses 494 trips, not 204.
- **Precedence over control records** was not kept. In three more runs it gave 635 → 609, 237 → 228 and 204 → 203, while setups took 1 to 3% longer, and one run missed 11% more control messages.
- **The crash** takes a plane from the 8-hop routes, next to one of their ends. The floor of `echo_floor.py` ignores it.
- **The wait for a lost predecessor** is small on real hosts too. At 400 relays, a trip 20 to 40 ms behind a missed one was missed in 35% of the cases, and one 40 to 80 ms behind, which cannot wait for it, in 30%.
- **Policing** rejected none of that run's trips or alarms. Its 129 rejected trips were too old at the ingress.

## Periods across planes

The simulator does not charge for packets, so these are upper limits of the gain.

| Missed trips, by the longest period within a site | As bundled | 2 ms | 1 ms |
|---|---|---|---|
| Ladder, the given recording; cells a second | 620; 75,000 | 446; 75,000 | 382; 102,000 |
| Ladder, `contended-a` | 108 | 99 | 106 |
| Storm, the given recording; cells a second | 630; 210,000 | 554; 260,000 | 513; 417,000 |
| Storm, `contended-a` | 204 | not run | 160 |

Periods of 4 ms cost about 1 ms at the median. Shorter ones pay only where they add no packet, as on the ladder, whose slots had two cells.

## Measured least latencies

**Question for 39 hosts.** What does the manual's procedure declare on these hosts, and do the ages then hold? `storm_host.py` runs `flatwire link measure` for 4 s on each path, with an asymmetry of 0.25 ms.
These are all the runs, in order, on one set of hosts, with 30 relays and seed 15031.

| Run | Least round trips of the 52 links, ms: least / median / largest | Under 0.6 ms | The rule's mean | Declared mean | 8 hops overstated, p50 / p99 | Missed of 6,458 |
|---|---|---|---|---|---|---|
| Measured | 0.47 / 0.65 / 0.95 | 13 | 0.20 | 0.26 | 1.8 / 2.3 | 0 |
| The bundle's 0.3 ms | | | | 0.30 | 1.6 / 2.1 | 0 |
| Measured | 0.59 / 0.74 / 1.17 | 1 | 0.24 | 0.30 | 1.9 / 2.4 | 3 |

**Wrong guess:** that the rule would gain 1.4 ms, as it would have on [the recordings c1 to c6](message-ages.md#the-physical-limit). On these hosts the 0.3 ms is already too high for some links: one relay measured a round trip of 0.58 ms during the first run.
So a path keeps the bundle's value unless the rule gives more, or its round trip disproves that value. That costs up to 0.3 ms here, and gains on slower paths. Its floor moves with it, so the plan stays valid.
A higher least latency also lowers, by as much, the step at which a link counts as delayed.

`age_check.py` held in all three. With both endpoints on one host, which needs no clock conversion, no age exceeded its latency by less than 0.11 ms. Between hosts, 5 of 24,226 were up to 0.02 ms lower, within the clocks' error of 2.5 ms.
The check can only disprove: one-way delay is not measured, and it samples each link's filtered round trip once a second.

## The read after a stall

The simulator reads a whole backlog at once. The real pacer of a relay with large slots read one slot in each of its first two late windows. Its budget was exactly that slot, so the socket never looked empty.
While every link has unread cells, the forwarder [holds all messages](bugs/K1-stale-after-clock-pause.md), and then waits for one further cell. At 400 relays, 12,687 reads ended at their budget, two thirds of them at three relays.

The first late read now takes up to 128 cells, and late slots add to the unused budget. It takes fewer cells than the socket holds, so that an overflow still shows as a backlog.

The test has three real relays in a line, and a trip each millisecond. The middle one is stopped 24 times for each length. Entries are the median of each stall's slowest trip, in ms, of three alternating runs.

| Slots of each millisecond | Build | 3 ms | 10 ms | 15 ms |
|---|---|---|---|---|
| One cell of 8,000 bytes | 0.14.0 | 6.1; 6.2; 6.5 | 13.3; 13.2; 13.4 | 18.4; 18.5; 18.6 |
| | **Now** | 5.2; 5.0; 5.6 | 12.7; 12.4; 12.6 | 17.1; 17.6; 17.7 |
| Six | 0.14.0 | 6.6; 7.0; 6.7 | 14.6; 14.6; 14.7 | 19.5; 19.6; 19.6 |
| | The whole read padded, two runs | 5.9; 5.9 | 14.6; 14.6 | 20.4; 20.6 |
| | **Now**, padded for three slots | 5.8; 6.2; 6.0 | 12.5; 13.2; 12.9 | 17.6; 18.2; 18.0 |

**Wrong guess:** that the hold lasted for the whole catch-up, so that a stall counted twice. Lateness counts from a slot's prepare time, which follows the present after the first late slot, so the third window had its usual budget.
I therefore first padded the whole read, which cost as much as the hold. Padding for three slots covers what the two limited windows and the third did; a longer backlog overran the read before too. I did not run a leak test.

`bench relay --accuracy-only --duration-s 2` ran alternately on four cores of a busy machine. At 340,000 cells a second, beyond its limit, the relay forwarded 154; 237; 130 thousand records a second, against 34; 61; 130 before.
At 200,000, its late full cells ranged from 1,836 to 184,599 in nine runs, against 135 to 78,543, and were more in six pairs. The machine's stalls reached 50 ms, so that neither shows nor excludes a cost. It needs a quiet host.

## K1 and TU2

The two fixes that were listed as left have been tried since: [falls within the tolerance](bugs/K1-stale-after-clock-pause.md#falls-within-the-tolerance), and TU2's case on real processes. VMClock's disruption marker remains untried, since no host here has that device.
