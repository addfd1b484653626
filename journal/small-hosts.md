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
| C1 to C3 | 0623909, with two replacement hosts | 117, 0, 0 of 35,700 each | [Performance](../docs/performance.md#trips-on-27-small-hosts) | | |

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
