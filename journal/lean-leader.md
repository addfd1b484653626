# A leader that keeps up on 400 relays

## Problem

In a simulation of 400 relays, a setup and its close cost the leader 1.1 to 1.4 ms of CPU time: 0.4 to 0.7 in the search, 0.4 under the replica's lock and 0.15 in
the transport. A new leader computed for 110 ms before its first search. `bench admission` showed none of this, because its 10 relays have routes of two hops.
The targets were 0.25 ms, 10,000 setups a second on 8 cores, and a p99 of 150 ms through a leader crash.

## Method

400 relay processes do not fit beside three planners. `bench admission --relays 400` therefore runs real planners with their threads and disks, and only the control
layer of each relay. It counts every thread of the leader, with its wake-ups and syncs, which the simulation's figure left out. It repeats the scenario's 8,000 short-lived
flows, so only its first storm meets a cache that has seen none of them. `lab simulate --planner-cores 2.5` gives the latency through a crash.

Profiles came from a host with a load of 40 on 32 cores, where everything took about three times as long. Only their ratios are used here.

## The floor

A setup has 7.7 hops. The leader books and releases each on two ledgers, and each of those steps touches about 1.5 kB of cold tables: about 20 µs in all. It exchanges 8 to 18
datagrams at about 2 µs each, and its share of a log entry is small only at high rates. So about 60 µs would be possible at 10,000 a second. At 2,000 a second, the
125 entries a second cost even a follower 0.15 cores or more, which is 75 µs a setup.

## Reusing routes

[An earlier entry](route-search.md) rejected cached pairs because they go stale. Only the links are reused here. Budgets are fitted anew and the booking is tested, so a stale
entry costs time and never a bound. These figures are one thread's search, booking and release for the 8,000 setups of seed 61, and vary by a third between runs.

| Variant | Served from the cache | µs a setup | Refused of 32,000 that stay open |
|---|---|---|---|
| Always search | | 300 to 430 | 17,602 |
| Reuse unless a link is over 70% full, where a search compares prices | 40% | 405 | 17,581 |
| The same at 85% | 54% | 214 | 17,584 |
| Reuse whatever fits | 65% | 150 to 180 | 17,575 |
| The same, starting with the circuits' routes (chosen) | 78% | 160 to 220 | 17,594 |

My first guess was the 70% rule. A plan fills most links that far in some window, so it saved nothing, and it admitted no more. The study's 85% of hits was not reached: the storm
has 2,732 distinct pairs of homes. No variant refused a setup at one, three or five times the forecast number of open flows.

**The cost:** after the forecast storm, further trips filled the grid at 1,896 flows where searches left room for 1,902. After five times the forecast it was 1,723 against 1,751. Trips themselves always get a search.

That was with release 0.9.0's plan. This release's plan leaves less room, and these grids were not used for tuning:

| Refused setups, searching always / with the cache | Forecast load | Twice | Four times |
|---|---|---|---|
| 400 relays, seed 62, of 8,000 | 0 / 0 | 0 / 0 | 352 / **384** |
| 200 relays in rings, seed 63, of 4,000 | 1,402 / 1,402 | 1,573 / 1,569 | 1,929 / 1,913 |

Every replica fills its cache from the log, so a new leader needs no transfer. An entry remembers the outages under which it was found. Clearing the cache whenever a link
returns would be simpler, but on hosts that stall that happens several times a second.

## Other changes

| Change | Reason; what it gained in the profile |
|---|---|
| Followers compute the replacement reserves and the distance tables in the background | They took 130 to 160 ms and 70 to 100 ms on the loaded host, at a new leader's first searches |
| While no link is down, the scan after an election checks 256 flows every 4 ms | It checked all 18,000 at once, ahead of the election's backlog |
| A link's headroom is computed for one share, apart from its prices, in loops without branches | Each booking made the next search recompute five tables; that was 11% of the search threads |
| Blocking bytes are updated in place; a replica books a committed flow without the test, and then compares demand with supply | With the next row, 30% of a follower's time in the link tables |
| Due bytes are enumerated by record, up to 128 | Finding the staircase's steps is a chain of divisions, 16% of a setup on one thread |
| The proof of a ledger version is computed once for each entry | 43% of the leader's cryptography |
| A page of flows is an array with a bit mask; channels to planners keep their buffers | Under 2% each |
| A job of ordinary opens may last 16 ms if nothing more urgent waits; requests are coded outside the lock | No search ran between two jobs. With it and the new plan, three other seeds granted 98 to 100% of 10,000 a second; it was not timed alone |

## Results

One run of each on 32 quiet cores, seed 61, without the last row above. The changes were not timed apart on that host.

| Setups a second | Leader's µs a setup, before / after | Granted of those offered | p99, ms |
|---|---|---|---|
| 2,000 | 596 / 474 | all | 122 / 79 |
| 2,000 again | 649 / 531 | all | 63 / 80 |
| 5,000 | 490 / 347 | all | 155 / 100 |
| 10,000 | 488 / 251 for each grant | 58% / 91% | 1,054 / 698 |

Through a simulated leader crash on 2.5 cores, in a storm of 2 s, p50 / p99 fell from 77 / 272 to 68 / 213 ms. That is what earlier runs had with no CPU time at all.
The [final figures](results-0.11.0.md#setups-on-400-relays) are from other seeds.

The quiet host was twice as fast as the study's, so the search was a smaller part than expected. At 2,000 a second the rest is flat: the transport, the allocator,
the kernel's wake-ups and the link tables each take 10 to 15%, mostly in cache misses.

## What was not built

| Option | Assessment |
|---|---|
| Delegating capacity to sites | It would put durable state on the relays, and does not shorten a failover's round trips for flows between sites. |
| More batching for each relay | Requests are already batched for each log entry, which is why a setup takes 18 datagrams at 2,000 a second and 8 at 10,000. One end of most setups is one of 400 field relays, which sees five setups a second. |
| No acknowledgement for a reply that travels with that of its request | It would save up to a third of the datagrams, but changes loss recovery and the round-trip estimate that the failover's probes use. |
| Another allocator | `malloc` is 12% of the leader. The relay shares the executable, and its timing would have to be measured again. |
| A buffer of 192 bytes for each encoded message | Tried, and it was no faster: that path of the library copies byte by byte. |
| A campaign on the relay's hint alone; bookings in a new leader's first entry | Each would save about 30 ms of the p99, and the target needs both. The first lets one wrong hint depose a leader. The second needs searches on entries that are not committed. [The round trips](setup-latency.md#the-floor) are the limit now, and CPU time is not. |
