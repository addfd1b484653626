# The cost of 0.15.0

A model tester compared release 0.14.0 with commit 51e421a3, and later ran `bench relay` and a short `bench leak` on a quiet host with commit 7a7230ca.
**Admission, planning and the relay's punctuality are about the same. Leak tests of 20 s found no leak in either release, but they are too short to find even the known one, and that host hardly stalled. So the read after a stall has had no real leak test.**

## On a quiet host

Release builds ran alternately, three times each, on 32 cores. The grid is `lab generate --relays 400 --mtu 9000 --seed 23801`, and the two plans ran at the same time, on 8 cores each.

| Command | Figure | 0.14.0 | 0.15.0 |
|---|---|---|---|
| `bench admission --flows 50000 --storm-seconds 3 --overload-opens 2000` | Grants a second | 25,652; 24,871; 25,334 | 25,160; 26,267; 25,955 |
| | p99 at 2,000 setups a second, ms | 40.4; 40.1; 40.6 | 40.6; 40.4; 39.7 |
| | Planner's memory, MiB | 144; 141; 143 | 148; 145; 141 |
| | Restart of all planners, ms | 1,078; 979; 1,047 | 1,107; 1,030; 1,095 |
| `plan` | Seconds | 11.9; 12.6; 13.0 | 12.7; 13.6; 12.7 |
| | Cover between and within sites, Mbit/s | 10,207 and 16,530 | The same |
| `plan --size-hosts` | Seconds | 11.2; 11.4; 12.2 | 11.8; 12.8; 11.8 |
| | Cover | 13,165 and 12,048 | 12,850 and 12,384 |
| | Slots a second that nine relays in ten keep; the target is 4,000 | **4,250** | **4,750** |
| | Hosts that may stall | 13 | 14 |
| `bench relay` | | Did not start: the host lacked `ethtool`. Repeated below | The same |
| `bench leak --cells-per-second 48000 --host-traces` | | [Aborted](bugs/23.80-leak-benchmark-aborts-with-host-traces.md) | The same |

Every plan admitted all 34,000 flows. On two overbooked grids of 60 relays, `--size-hosts` now admits fewer: 2,191 in place of 2,196 on rings, and 3,147 in place of 3,150 on chains, with the same trips.
On these and four further grids, one of 400 relays, `--previous` with a plan of 0.14.0 admitted as many flows as before.

## `bench relay` and `bench leak` on a quiet host

Release builds of 0.14.0 and of commit 7a7230ca ran alternately, three times each, on 32 cores. These are all the runs, in order.

```sh
sudo timeout 40 flatwire bench relay --duration-s 3
sudo flatwire bench leak --network netns --snapshot-bytes 64 --watch transit,idle --blocks 20 --seed 15001
```

| Command | Figure | 0.14.0 | 0.15.0 |
|---|---|---|---|
| `bench relay` | Late cells at 200,000 a second, of 600,000 empty and 600,000 full | 0; 0; 0 | 0; 0; 0 |
| | Largest lateness with empty cells, µs | 885; 818; 844 | 831; 736; 825 |
| | With full cells | 963; 867; 932 | 934; 870; 838 |
| | Late full cells per million in the search's trial at that rate | 809; 0; 0 | 0; 0; 0 |
| | Highest sustained rate, thousand cells a second | Timeout, under 304; 281; 289 | 289; timeout, at least 304; 304 |
| `bench leak` | Corrected p | 0.625; **0.019**; 0.071 | 0.790; 0.833; 0.298 |
| | Largest z | 1.6; 3.3; 2.9 | 1.4; 1.3; 2.2 |
| | Smallest planted shift detected, µs | 32; 16; 32 | 32; 32; 32 |
| | Late cells, of about 80,800 | 0; 0; 0 | 0; 0; 0 |
| | Largest lateness of the timer probe, ms | 0.2; 0.8; 1.3 | 0.3; 0.8; 0.6 |

Every leak test reported no leak. The bold value was in `cell_spacing.min` of the relay without flows. The rates differ by about one step of the search, whose trials at one rate often disagreed, so they show no gain.

**What these runs cannot show.**

- **The cost of the new read.** It needs a wake-up over 1 ms late. No cell of the accuracy runs was that late, and the leak tests' probe was in one run, of 0.14.0. So they show that the usual path is no worse, and say next to nothing about stalls.
- **A small leak.** Ten storm blocks and ten calm ones exclude only shifts of about 32 µs. With 190 blocks, earlier releases showed [the host's leak](bugs/K19-send-times-show-a-storm.md#the-spacing-within-a-slot-is-the-hosts) in every run; here it went unseen. The higher p-values of 0.15.0 are no evidence that it leaks less.
- **Other relays.** The four captured directions carried about 1,000 cells a second each. No ingress or control center was watched, and no relay with further links of full cells.
- **Rare late cells.** Each release had 18 s of accuracy runs.

## `bench relay` on a shared machine

Release builds of 0.14.0 and of commit 6943e883, which has the new read, ran alternately on four cores. No other real-time thread used those at the start, and the load average fell from 43 to 15.

| | 0.14.0 | 0.15.0 |
|---|---|---|
| Late empty cells, of 400,000 in 2 s | 189; 0; 0; 0; 0; 0; 0; 0; 1,431; 0. Sum **1,620** | 1,269; 27; 378; 1,404; 0; 0; 297; 0; 0; 0. Sum **3,375** |
| Late full cells | 27; 243; 81; 0; 1,539; 1,296; 3,753; 864; 3,645; 5,400. Sum **16,848** | 1,404; 270; 567; 189; 27; 81; 702; 594; 540; 243. Sum **4,617** |
| Thousand records forwarded a second, of 561 | 532 to 550 | 507 to 553 |
| Highest rate, thousand cells a second | 215; no result, with a timeout of 60 s; 215 | 230; 230; 252 |

The new build had more late cells in four of the ten pairs, and fewer in the others. The neighbors shared two cores, which may have limited the highest rate.

## The read after a stall

**In virtual time.** The relay of the pacer's `backlog` tests had each stall ten times, with a charge for each KiB that it read. Entries are the late slots of a link for each stall, before and after [the change](last-4-ms.md#the-read-after-a-stall).
Slots of 1.08 ms with 27 cells on eight links are 200,000 cells a second.

| Links × cells × bytes | Read of a KiB and fill of a cell, µs | 1.2 ms | 2 ms | 3 ms | 5 ms | 10 ms | 30 ms |
|---|---|---|---|---|---|---|---|
| 8 × 27 × 512 | 0.7; 0.3 | 1.0, 1.0 | 2.9, 3.0 | 5.0, 5.0 | 9.1, 9.1 | 20.0, 19.5 | 63.2, 60.1 |
|  | 1.5; 0.6 | 1.0, 1.0 | 2.9, 3.0 | 5.0, 5.2 | 9.2, 10.0 | 20.1, 21.3 | 63.6, 67.5 |
|  | 2.5; 1.5 | 4.0, 4.0 | 10.2, 10.6 | 15.1, 16.8 | 33.5, 32.7 | 75.7, 70.0 | 180.0, 179.9 |
| 8 × 1 × 8,000 | 0.7; 0.3 | 1.0, 1.0 | 2.7, 3.0 | 4.8, 5.0 | 8.8, 9.0 | 19.9, 19.0 | 63.6, 58.3 |
|  | 1.5; 0.6 | 1.0, 1.0 | 2.7, 3.0 | 4.8, 5.0 | 8.8, 9.0 | 19.9, 19.1 | 62.9, 62.5 |
|  | 2.5; 1.5 | 1.0, 1.0 | 2.8, 3.0 | 5.0, 5.0 | 9.2, 9.6 | 20.5, 20.2 | 67.7, 65.1 |
| 4 × 1 × 8,000 | 0.7; 0.3 | 0.0, 0.0 | 1.5, 1.8 | 3.0, 3.0 | 6.0, 6.0 | 13.0, 13.0 | 41.5, 41.3 |
|  | 1.5; 0.6 | 0.0, 0.0 | 1.5, 1.8 | 3.0, 3.0 | 6.0, 6.0 | 13.1, 13.0 | 42.5, 42.4 |
|  | 2.5; 1.5 | 0.0, 0.0 | 1.5, 1.8 | 3.0, 3.0 | 6.0, 6.0 | 13.3, 13.6 | 43.7, 43.5 |
| 6 × 3 × 8,000 | 0.7; 0.3 | 1.0, 1.0 | 3.0, 3.3 | 5.0, 5.4 | 9.0, 9.9 | 20.1, 21.0 | 63.2, 67.0 |
|  | 1.5; 0.6 | 1.0, 1.0 | 3.0, 3.3 | 5.5, 6.0 | 10.6, 10.8 | 22.9, 24.1 | 72.0, 77.3 |
|  | 2.5; 1.5 | 2.0, 2.0 | 4.0, 4.0 | 6.5, 7.9 | 11.8, 13.5 | 26.5, 30.0 | 85.3, 94.3 |

At 200,000 cells a second, a stall makes between 8% fewer and 11% more slots late, and with three jumbo cells a slot up to 22% more. In return, a stall of 10 ms at that rate leaves a backlog on every link for 3 windows in place of 19, so the change stays.
The count now depends more on the load: 19.5 against 21.3 after 10 ms, from 20.0 against 20.1. I infer that this is the unpadded part of the first read, which an observer cannot tell from a longer stall.

**Send times on real processes.** The middle one of three relays was stopped in random blocks of calm and of 10 MB/s for four cells a slot, or 2.4 MB/s for one. Each gap between its first cells after the stall, and the time to the first, got a rank test.
The machine was busy, and 0.15.0 was a development build of commit 4569a087, whose reads are slower.

| Cells of 8,000 bytes a millisecond | Stalls, ms | Stalls in each rank test | Tests | Largest z, 0.14.0 | 0.15.0 |
|---|---|---|---|---|---|
| 4 | 3 and 10 | 160 | 12 | 2.5 | **3.4** |
| 4 | 4 and 15 | 120 | 64 | 2.7; **3.5** | 2.7; 3.2 |
| 1 | 4 and 15 | 120 | 64 | Under 2.5 | Under 2.5 |

The bold values are significant for their runs, but no gap stood out twice. This excludes only differences of about 100 µs, and is no substitute for the leak test.

**Clock pauses.** Each release had 77 stops of 90 to 900 ms, with the relay's clock paused for half to nearly all of each. They covered six schedules, the transit and the egress, and receive buffers of 416 KiB, set by a preloaded library, and 8 MiB.
None of about 45,000 deliveries of either release was over 5 ms older than its bound of 60 ms, which was the check's allowance for the client.

## Invalid runs of `bench relay`

All are `--accuracy-only --duration-s 2`, alternately on four cores of a machine with a load average near 100. The entries are thousands.

| Series | Figure | 0.14.0 | 0.15.0 |
|---|---|---|---|
| A release build against a development build, by mistake | Late empty cells | 33; 19; 13; 31; 35; 19; 4; 3; 11; 13; 6; 9; 13; 7; 0; 0 | 40; 35; 41; 19; 24; 56; 1; 6; 5; 10; 18; 9; 9; 12; 0; 3 |
| | Late full cells | 57; 30; 20; 76; 41; 42; 26; 8; 9; 10; 4; 5; 14; 33; 0; 0 | 26; 68; 82; 57; 75; 191; 20; 18; 19; 14; 7; 16; 9; 26; 0; 13 |
| | Records forwarded a second | 337; 214; 296; 258; 231; 214; 534; 323; 447; 342; 391; 374; 441; 333; 548; 555 | 196; 186; 199; 208; 168; 243; 450; 187; 197; 264; 200; 225; 120; 207; 423; 541 |
| Release builds, of commit 6943e883, while other real-time threads took over half of the cores | Late empty cells | 520; 502; 584; 469; 446; 499; 524; 452; 452; 513 | 449; 437; 492; 635; 466; 475; 518; 469; 678; 454 |
| | Late full cells | 551; 614; 591; 612; 617; 506; 569; 546; 645; 636 | 610; 669; 507; 527; 573; 583; 546; 634; 490; 549 |

In the second series, neither release forwarded a record.
