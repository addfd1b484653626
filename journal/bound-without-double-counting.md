# A bound without double counting

`docs/delay-bound.md` states the result. Unless a figure is given, an alternative below was judged on paper and not built.

## Problem

Release 0.3.0 charged a hop 2.03 ms beyond its latency, serialization and budget, a second serialization, twice the spread of its
latency, and 340 bytes of blocking. Eight hops of 2.048 Mbit/s needed 67 ms. Small virtual machines, whose cells take from 0.3 to
over 5 ms, either lost their links to `high_latency` or needed 85 ms with a limit of 1.5 ms.

## What each change gains

For one hop, from the formulas. The ladder tests print the totals: 36.5 ms and 36.8 ms for the two cases above.

| Change | 2.048 Mbit/s, 0.5 ms | 100 Mbit/s, 0.2 / 0.45 / 1.5 ms |
|---|---|---|
| No guard: a slot is filled within its 1 ms | 0.3 ms | 0.3 ms |
| Floor less least, at least 0.15 ms, twice, in place of two margins of 0.3 ms and twice the spread | 0.3 ms | 2.7 ms |
| No serialization in the age uncertainty | 0.5 ms | 0.05 ms |
| Blocking only by booked records | 2 slots, 2.5 ms | 1 slot of 512 bytes |

A 96-byte trip is a 152-byte record, and the smallest cell guarantees 153. So the envelope and the path did not have to shrink.
Doing so would have bought a shorter period only together with a smaller least cell, which the handshake does not allow.

The default GOOSE profile first needed 42.1 ms on 34 Mbit/s with 1 ms periods, although its 18 records fit two slots. The search
knew no spacing between 0 and 0.48 ms. With 0.06, 0.125 and 0.19 ms added it needs 36.2 ms.

## The default floor

An inventory without a floor promises only that the filter's minimum is under the limit, so the default is the limit. That costs
`2 × (limit − least)` a hop, as before, and `a_grant_that_kept_its_bound_still_does` checks that no stored grant gets slower. I tried
to reach 45 ms without a declared floor by also using the limit for the clock mapping. That charges the spread once on one route,
but two routes with opposite asymmetry look alike and still need it twice. Hence the column.

A floor of exactly the least latency cannot be kept: the hosts' stacks add tens of microseconds, and the filter rises 0.1 ms during
200 ms of late sends. Hence the 0.15 ms.

## Serialization once

Crediting the reverse cell's serialization outright makes a record look fresh on a policed line, whose port is faster than its
capacity. Never crediting it costs 8 ms on eight slow hops. The credit is therefore what the least round trip shows after the
forward direction's floor and serialization. A wrong credit needs a policed line and a violated floor together.

## Blocking

| Option | Verdict |
|---|---|
| Abort a record at a cell boundary and send it again | The wasted bytes fall in the windows of longer budgets, so the proof fails. |
| Preempt, with a stack of partial records | Needs a segment header for each resumption, an unbounded stack and new loss recovery. |
| Charge the largest booked record with a larger budget | No wire change. pyRTA's non-preemptive analysis agrees on all 500 sets. Chosen. |

I first thought that a record with an *equal* budget must count too, since it can arrive early and start first. It does block, but
its path then has nothing due in that window, and its demand was booked.

The price is that a window filled to the last byte shuts out every later flow with a larger budget, whatever its deadline. So flows
other than trips still leave 340 bytes, and trips do where their slack allows it.

A migrated log is applied again, and a network version that the old bound refused would pass the new one on the replicas whose
snapshot precedes it. `admission::version_1` keeps the old rules for files of format version 1 for that reason alone.

## Leaving service

The old rule compared the *filtered* round trip with the limit. The filter rises at 500 ppm, so a 300 ms carrier queue took 5 to 41 s
to show. Each cell's own offset plus the neighbor's report shows it at once.

That misses a step in one direction of a link that is faster than declared. Comparing the cell with the filter's minimum catches it,
but only until the filter has absorbed the step, and the link then returned after 2 s. So the limit is frozen while no cell keeps it.
A frozen limit can hold a good link out for ever, which led to three rules: it falls only with cells near the minimum (a clock pause
shorter than the round trip lowered it otherwise), a step of either end's filter resets it (the sweep found the far end's case), and it relaxes by 20 ppm.

Two faults showed only with real processes on an overloaded host:

- The send delay field ended at 2 ms, so a sender that stayed later than that looked like a slow link. It now has coarse steps up to 52 ms.
- The 500 ms ran from the first delayed cell, so one delayed cell on each side of a silence was enough. Only time with arrivals counts now.

## Clocks

`CLOCK_MONOTONIC_RAW` is not slewed but stops in suspend; `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC` supplies that time. No timer runs
on the raw clock, so all sleeps are relative.

A paused virtual machine already showed as a negative round trip, but only for cells sent during the pause. Records queued before it,
and the first cells of the backlog, looked fresh. The relay now voids the age of everything older than the detection.

Requiring every link to show the pause would fail when a neighbor on the same hypervisor is paused too. Accepting any negative round
trip lets one neighbor with a fast clock void the records of all links. So one link suffices, but its minimum must fall faster than 25%.
A neighbor whose clock steps forward still costs the records of about 50 ms. The first threshold for that fall was 0.3 ms, and the
sweep found a neighbor at +5,000 ppm whose send jitter crossed it. It is now the whole jitter allowance.

With real processes, a shifted clock and an overloaded host, an egress still delivered 4 trips after 1,029 to 1,059 ms in 6 pauses.
They had passed the pacer, and the receiver converted them with the offset that it measured after the pause. It now keeps the earlier
offset for instants before the step, also across a reconnection.
