# Trips on two-core hosts

**Problem.** On the 27-host ladder, release 0.3.0 refused 40 ms or took links out of service, and with longer deadlines a tenth of its trips took over
40 ms. The new bound and the [fixed window](fixed-window.md) were meant to bring that to 1 miss in 10,000. These are all runs, in order. Other tests ran on up to 60
neighboring virtual machines at the same time, and may have added to the stalls.

| Run | Code | Missed | p50 / p99.9, ms | Timer probe over 1 ms | Note |
|---|---|---|---|---|---|
| A | Window without its wandering lead, no spare copies; limit 1.9 ms | 0 of 13,200 | 14.9 / not taken | 0.5% | The floor, a little earlier: 13.3 / 27.5 |
| B1 | With spare copies; limit 1.95 ms | 14 of 101,700 | 16.7 / 27.6 | 1.0% | |
| B2 | | 21 of 101,700 | 15.4 / 26.6 | 0.8% | One link was out of service for a moment |
| B3 | | 23 of 33,900, and 8 of the 12 flows refused | 15.6 / 31.1 | 1.1% | One transit host had been lost before the run, and a second was lost during it |
| C1 to C3 | 0623909, with two replacement hosts | 117, 0, 0 of 35,700 each | [Performance](results-0.11.0.md#trips-on-27-small-hosts) | | |

The two lost hosts took their journals of B1 to B3 with them, and `lab merge` refuses a run without every journal. Neither had a client, so I merged those runs with a copy
of another transit host's journal in their place. That leaves the trips' figures exact, and the probe's share approximate. The floor runs of that series could not be evaluated.
`lab merge` should accept a missing host that has no client.

## Where the misses are

They come in clusters at one end: all 14 of B1 were bound for one site, 19 of B2's 21 for the other, and 101 of C1's 117 for two receivers on one host. A client runs on the host of its
first home relay, so a stall of that host delays both routes and every spare copy. I infer that this is the main cause; I did not match each miss with a stall. The floor has no such
single point, because it ends at whichever of two hosts is first.

No trip was delivered later than 37.8 ms. Ages are overstated by 2 to 3 ms over 8 hops, so the last part of the bound is unused.

Next: put the clients on hosts of their own, to separate their stalls from the overlay's, and run the floor during the test instead of before it.

## The storm on 24 hosts

The first attempt started 25 s after its agreed time, by my mistake, so the flows were still opening in the storm: 1,394 trips were pending and 24 of the 43,422 accepted ones failed.
It also showed six 8-hop flows refused at 40 ms, because the hosts' limit of 1.95 ms applies to every link, those within a site too. The second attempt gave them 50 ms, and missed 322 of 51,621 on hosts
that were much noisier. That rehearsal failed, so 100 and 400 hosts were not tried. The 332 rejected alarms were not traced.

## 200,000 cells a second

The first leak run at that rate found no leak (p = 0.087), but 26% of its cells were late. After the window was shortened, 7% were, beside 0.5% of the probe's ticks. Two captured links cost the relay a
separate packet for each cell.

## Release 0.5.0

Clients moved to hosts of their own, and the pacer got [its own core](pacer-core.md). [Performance](../docs/performance.md) has the final runs; these are the others.

| Run | Build | Missed | Note |
|---|---|---|---|
| Ladder, clients on their own host | 0.4.0 | 0 of 35,700 | p50 16.9 ms |
| Ladder, clients on their homes | 0.4.0, traced | 1 of 35,700 | Stalls over 8 ms came while I copied files to the hosts |
| 100 hosts | Flooded copies | 302 of 129,004 | |
| 100 hosts, windows up to 70% of a core (as shipped) | Routed copies | 5 of 86,001 | |
| The same, 40% | | 47; 38 without the timer probe; 14 with a cap of 5,000 cells a second | |
| The same, 25% | | 0 | |
| 100 hosts | As the final run | 10,373 of 107,504 | Void: I started it 19 s after its agreed time |

**Stalls of over 8 ms are the hypervisor's quota.** They end at one phase of a 100 ms cycle. On 400 hosts with a cap of 9,000 cells a second, all 20 hosts with 20 or more such stalls had that phase.
They were backbone relays with 7 to 11 links. The earlier hosts' failure on 24 relays may have had the same cause, with the clients' load on top.

**A shorter window did not help.** I expected the pacer's spinning to be what fills the quota. Limiting it to 40% or 25% cut the relays' CPU time from 37.7 to 33.7 and 28.2 cores, but the worst host stalled for 6.5 and 5.9 s
of the run instead of 2.7. A halted virtual core polls for its next wake-up, and at 10,000 packets a second that comes in time, so the guest's idle time is not returned. The misses above vary more between runs than between limits,
so the limit stayed. Fewer packets did help: a cap of 9,000 cells instead of 20,000 took the 400-host run from 15,588 misses to 261. With a cap of 6,000 or 8,000, the plan refuses 36 or 4 trip flows, so those were not run.

Not traced: the 5 of 22 ladder misses that match no stall, which may be false pauses of a clock; and why setups take 0.5 to 5 s on 400 hosts, where the simulator gives 60 ms. The floor program ran only on the ladder.

**Next.** The plan has one cap for all relays. A cap for each relay, from its host, would move the backbone's cells to the large hosts of the control centers. And about 4 ms of each 40 are lost to overstated ages.

## The ladder's final runs on quiet hosts

These were the published figures until [the runs on contended hosts](missed-trips.md) replaced them. Each lasted 340 s, with flows opened online, and 16 to 21% of the cells exceeded the
limit of 1.95 ms. The floor has two routes and no clients.

| Run | Missed trips, of 101,700 | p50 / p99.9, ms | Floor | Links that left service | Late slots | Timer probe |
|---|---|---|---|---|---|---|
| 1 | **15** | 16.1 / 28.5 | 11.0 / 17.9 | 0 | 0.70% | 0.45% |
| 2 | 7 | 16.8 / 29.0 | 11.1 / 17.0 | 0 | 0.73% | 0.49% |
| 3 | 0 | 16.0 / 24.6 | 12.1 / 20.0 | **1**, briefly | 0.85% | 0.35% |
| Clients on their first home's host | 1 | 14.2 / 24.3 | | 0 | 0.81% | 0.39% |

**Run 1 misses the target of 1 in 10,000**; the three together have 0.7. The floor missed none. No trip was delivered later than 36.3 ms, because ages are
overstated by about 4 ms. The last two columns are means over all hosts. The median relay is late 2.5 to 2.7 times as often as the probe on its own core, and the worst
3.8 times, **against a target of 2**. A relay here takes at most 0.41 of a core.
