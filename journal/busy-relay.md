# Late cells of a busy relay

**Problem.** In six storms at 200,000 cells a second, the worst relay of release 0.4.0 had 431 to 4,404 late slots per million where its
probe had 0 to 177. I took that to mean that the product's own work overran its windows.

**Method.** A scratch build wrote one row for each window to prefaulted shared memory: the oversleep, the time for commands, cells, events, the fill,
send calls, timestamps and the event loop's wake-up, the overshoot of each spin, forced sleeps and page faults. An *episode* is a run of late windows.
Its cause is the phase with the largest excess over its median since the last punctual cut-off. The runs are `single-host.sh full-rate` with seed 901
on otherwise idle 32-core virtual machines, whose hypervisors have other tenants. Each has 677,000 slots.

## What the trace showed

The unchanged pacer, four runs:

| Cause | Episodes | Median length of the longest phase |
|---|---|---|
| Oversleep | 24; 120; 312; 25 | 0.82 to 0.92 ms |
| The call that wakes the event loop | 3; 14; 41; 0 | 0.7 to 1.1 ms |
| One long read, fill, send or spin | 9; 60; 98; 49 | 0.5 to 1.5 ms |
| Many slow phases | 0; 2; 3; 6 | 0.25 ms |
| Commands or events | 0; 0; 3; 0 | |

There was no page fault, and commands took at most 84 µs at p99.99. So **my guess was wrong**, and bounding the work would have gained nothing. A median
window has 51 µs of reading, 31 of filling and 48 of sending in a period of 500. The host takes the core for 0.8 to 0.9 ms, mostly when it leaves a halt.
The last call starts 0.3 ms after the slot time, so that makes a slot late, while a probe counts only what exceeds 1 ms.

## Keeping the core

| Attempt | Outcome |
|---|---|
| Sleep at most 80 µs, then spin | 347, 99 and 9 episodes, still two thirds of them oversleeps. Separate runs differ too much to show a gain. |
| Never sleep | The kernel stopped the pacer for 50 ms in every second: a tenth of all slots were late. Few other episodes remained. |
| An idle-priority spinner, and a waker on another core | Chosen. |

The next build switched variants every 500 ms, with a different phase on each core, so that all four met the same host. Six runs:

| Variant | Episodes | Sum | Late slots |
|---|---|---|---|
| Neither | 10; 22; 511; 366; 468; 88 | 1,465 | 10,100 |
| Waker | 4; 26; 475; 358; 460; 83 | 1,406 | 9,469 |
| Spinner | 5; 15; 138; 145; 129; 28 | 460 | 6,909 |
| Both | 5; 7; 34; 28; 40; 6 | 120 | 1,047 |

The waker gains nothing alone, and a factor of 4 beside the spinner, where the wake-up call had become the largest cause. On the two quiet runs nothing gained much.
Release 0.4.0 had deleted both threads ([fixed-window.md](fixed-window.md)), because a spinning core provokes stalls on two-core hosts. So they need four cores. They take
a busy relay from about 0.8 to 1.1 cores. A control center gets them too, because its planner makes a halted core wake later in a storm.

The spinner row's late slots come from a few long episodes on one relay with a captured link. That link's cells are segmented and captured on the pacer's core, which more
than doubles its send time. If the host then slows down, the relay barely catches up. Those episodes remain, and the probe cannot see them.

## Catching up

A late window now serves all missed slots of a link in one call, so that they share its gap and padding. Separate unpadded calls would be as quick, but a call's
duration depends on the load. The extra work is limited to 300 µs, because it delays the first slot further. With 33 to 50 cells a slot it would save a quarter at most, so those
keep a window each, and read only one slot's cells in it. Forced sleeps had begun 4 ms into a catch-up, and now begin after 100 ms.
These changes were not measured by themselves on a host. In virtual time, with four links of one cell a millisecond and 40 stalls of each length, a stall made this many slots of a link late:

| Stall, ms | 1.5 | 3 | 5 | 10 | 30 |
|---|---|---|---|---|---|
| A window for each slot | 0.6 | 2.7 | 5.6 | 12.6 | 40.3 |
| Shared windows | 0.6 | 2.1 | 4.2 | 9.6 | 33.5 |

That is a quarter less at best. The slots that fall within a stall are late whatever follows.

## The probe

It ticked every 997 µs on a core whose relay woke every 500, so it saw a stall up to 1 ms too short. It now ticks at the relay's period. A second count adds 250 µs to each tick,
which is less than the measured 0.3 ms. The probe still does no work. A relay whose late windows take the fraction *u* of the time needs 1 / (1 − *u*) times a stall's length
to catch up, and *u* is 0.5 to 0.7 here. So even with equal stalls, such a relay is late 2 to 3 times as often.

## A storm that fills the cells

Real clients would need a relay core for every few tens of thousands of messages a second, and a history of 400 million messages for each watched relay. So four pacers without an edge send transit
records through the unchanged relay, beside the ordinary storm. The first run leaked within 100 blocks:

| Feature | z | Cause | Change |
|---|---|---|---|
| Time since another link's cell, p10 | 4.8 | With nine links, the gaps' range had shrunk to about 3 µs. | The gaps keep up to 24 µs. The common delay shrinks first, and the margin for slow calls fell from a half to a quarter. |
| Residual, p99.9 | 3.7 | I infer that full reads overran the lead. | A read before the lead. |
| Spacing within a slot, p90 | 3.2 | The kernel segments a call, so the relay cannot time its cells. | None. |

My first early read left a tenth of the period for sleep. The pacer then ran 91% to 93.5% of the time, and beside other real-time threads one run had eleven silences of about 50 ms.
It now leaves a fifth, and the first 20 µs of a sleep do not count as sleep.

**These changes did not close the leak.** Over 780 blocks all six links leak, with z of 12 to 20, which is no better than the first run scaled to that length. The gap is no longer the
strongest feature; the longest delays are. Full cells take half as much work again, so a slow phase of the host overruns the window more often in a storm, and the storm's other processes
share that host. I did not separate the two. `--watch idle` would, and so would a load generator on another host. The wider gaps also cost margin: the one `bench relay` run on a slow core was late by at most 0.2 ms.

## Result

| | Release 0.4.0, seeds 811 to 816 | Now, seeds 921 to 926 |
|---|---|---|
| Worst relay where the probe was under 0.03%, late slots per million | 1,559; 2,573; 605; 431 | 1,385; 817; 2,936 |
| Where it was 2% to 4%, all relays over their probes, with the release delay | No such run | 4.4; 5.5; 4.3 |
| `bench relay`, late full cells per million | 647; 216; 0 | 1,267; 0; 0 |
| Highest rate, thousand cells a second | 267; 356; 304 | 341; 326; 244 |

Three more pairs alternated the pacer before and after these changes on a quiet machine, with seeds 940 to 942. No trip was missed, and P2 to P4 held. They cannot show whether the
old pacer would have kept P3 on the stalling machine.

| | Before | After |
|---|---|---|
| Worst relay, late slots per million | 4,148; 106; 363 | 136; 590; 2,202 |
| Relays without a late slot, of 11 | 7; 6; 6 | 10; 9; 8 |
| P1 | violated; violated; `host_limited` | held; violated; violated |
| CPU time of the whole run, s | 255; 254; 257 | 313; 309; 307 |

The whole core removes most episodes on a contended host, but the worst relay of a quiet run is no better, and the target is missed. What remains needs cheaper cells, above all on a captured link.

## Only one whole core on a host

The six full-rate storms with a whole core for every relay:

| Seed | Timer probe, % | Missed trips, of about 30,970 | Trip p50 / p99.99, ms | Accepted alarms that failed or were unconfirmed | Late slots of the worst relay / its probe, per million | Relays without a late slot, of 11 | Violated |
|---|---|---|---|---|---|---|---|
| 921 | 1.9 | 0 | 4.7 / **28.8** | 206 | 48,752 / 6,572 | 0 | P1, **P3, P4** |
| 922 | 4.1 | 0 | 5.5 / **29.3** | 44 | 73,640 / 7,525 | 0 | P1, **P3** |
| 923 | 0.021 | 0 | 3.8 / 10.0 | 42 | 1,385 / 44 | 8 | P1 |
| 924 | 0.005 | 0 | 3.9 / 10.1 | 25 | 817 / 0 | 5 | P1 |
| 925 | 0.001 | 0 | 3.7 / 9.7 | 28 | 2,936 / 0 | 8 | P1 |
| 926 | 2.7 | **11** | 5.0 / **37.1** | 400 | 39,923 / 3,955 | 0 | P1, **P3** |

I first blamed the host for the three bad runs. Then the ordinary 24-relay storm, whose six control-center relays also took whole cores, missed 24, 130 and 99 trips.
Alternating with release 0.4.0 on seeds 721 to 723 showed the cause:

| Build | Missed trips, of about 5,165 | Timer probe, % | The same for 0.4.0, in alternation |
|---|---|---|---|
| Six whole cores | 7; 31; 336 | 3.2; 5.2; 10.4 | 0; 0; 7 and 0.26; 0.22; 1.6 |
| At most one (**chosen**) | 0; 0; 0 | 0.04; 0.01; 0.36 | 0; 0; 0 and 0.03; 0.03; 1.05 |

Cores that never halt made the hypervisor stall the whole machine, as on two cores. The first pacer that may take a whole core now claims that right for its host. A host with one relay is unchanged.
The cost shows on a quiet host: the worst relay of a full-rate storm has 950 to 9,500 late slots per million, against 800 to 2,900. A fairer rule would pass the claim to a relay that is busy.
