# Recovery on contended hosts

## Problem

On 400 hosts, release 0.12.0 needed up to 14 s to protect trips again, and over 23 s for its cold start. Opening the circuits took 22 s instead of 13.6, and 710 flows were `down` at the end. None of that was traced.
This page traces [one run of release 0.14.0](where-the-time-goes.md#release-0140-on-400-hosts) on quieter hosts, which had 20.6 s, 3.9 s, 18 s and 18 flows.

## What the run showed

Nearly all outages were on the links of five hosts: cc04-r0, sub44-r0, sub49-r2, sub05-r1 and sub52-r1. Such a host exceeds the declared latency for most of the run. A relay logs only 64 changes of state at once, so their neighbors' logs were used.

| Figure | Cause |
|---|---|
| Protection, up to 20.6 s | Of 2,515 losses of a trip's protection, **2,122 ended only when the link returned**. The 393 that a reroute ended took 240 ms at the median, and 620 at the 90th percentile. The others have no second route: see below |
| Protection after the crash, 1.2 s | The crashed relay was the leader's. Most of its trips were protected after 0.69 to 0.75 s. The table's median is 53 other trips, which lost a link from 0.85 to 1.15 s |
| Cold start, 3.9 s | A host is ready once all its links are in service together. The last link first entered service after 3.8 s, and left it 0.3 s later. A slightly slower host is never ready, which probably explains the three of release 0.12.0 |
| Opening the circuits, 18 s | [The lab's window](bugs/23.42-paced-opens-wait-for-a-window.md). No open took over 0.6 s |
| 18 flows `down` | One route crossed the crashed relay, and the other a slow host, from 0.8 s after the scenario's end. The audit's evidence explains 3,949 of the 3,963 changes to `down` in the run, so it was left as it is. The other 14 flows had been rerouted, and it knows only their first routes |
| 44,043 flows "lost their protection" | Mostly [a false state at each close](bugs/23.40-close-reported-as-degraded.md) |
| Late outcomes | None |

| Step, ms from the fault | The leader's process exits | Its relay crashes | Cold start |
|---|---|---|---|
| Hint; or a planner has read the network and its relay has started | 30 | 130 | 450 |
| Campaign, after the probes or the boot rule | 140 | 300 | 1,150 |
| Vote, which after a relay's crash follows a poll of all relays | 170 | 410 | 1,230 |
| First commit and first turn | 450 | 560 | 1,490 |
| First searches of opens; trips protected; half of the relays have read their flows | 650 | 690 | 1,820 |

The round trip between two planners was 50 to 130 ms, and a failover needs about five. On 30 hosts, the setups of a failover took 190 to 240 ms. A relay starts in 0.26 s, with no function above 4% besides the pacer's wait, and a planner has booked 18,000 circuits after 0.5 s.

## A leader whose relay stalls

The simulation has 100 relays, 2,000 setups a second for 4.8 s and `contended-a`. All links of five relays, two of them planners', have [episodes of high latency](control-on-contended-hosts.md#links-that-flap). Each column is one run.

| | 0.14.0 | [Another planner's link state](bugs/23.41-isolated-leader-refuses-opens.md), and spaced retries |
|---|---|---|
| Refused setups, of 9,600 | 2,751 | 737 |
| Those that name a relay which "did not confirm" | 2,212 | 33 |
| Trips protected again, p50 / maximum, ms | 422 / 4,664 | 311 / 5,081 |
| Failed searches for repairs | 64,111 | 28,564 |

The two changes were not run apart here. Of the remaining refusals, 594 need a home relay that is out of service.

## Retries

Each returning link repeated every failed search, and a control center's relay leaves 5,000 alarms without a repair. Those retries are now spaced by the length of their queue.
In the next simulation, a build with that change and the [leader's other changes](leader-under-flapping-links.md) failed 54,000 searches for alarms where 0.14.0 failed 64,000. The gain is small, since the backoff of 1 s alone repeats up to 50,000.

## Trips without a second route

This simulation has 400 relays for 10 s. Each link of the three slowest hosts above is too slow for 0.55 s plus an exponential 0.9, and then timely for an exponential 1 s. It gives the real run's picture.
Three in four of the trips' failed searches lacked capacity, and the others any route within the deadline. The plan provides for one failure, and the repairs of other classes may take that room. Each row is one run.

| A flow of another class that has a working route ([patch](repair-reserve.patch)) | Trips protected again, p50 / p90 / p99, s | Unprotected time of all trips; of all alarms, s | Missed trips; alarms |
|---|---|---|---|
| May use every reserve (chosen) | 0.84 / 2.5 / 9.1 | 1,241; 29,436 | 281; 216 |
| Leaves the reserves | 0.43 / 2.5 / 9.0 | 888; 30,514 | 280; 217 |
| Leaves them if its failed link flaps | 0.82 / 2.5 / 9.1 | 1,244 | 281; 216 |
| Gets no repair, as a limit | 0.42 / 2.5 / 9.0 | 862 | 292; 467 |

**No rule moves the tail**, which is the links' own outages. The second halves the median, but after a single crash it would leave circuits `degraded` that are repaired today. The third fails because each link's first failure already fills the reserve.
Evicting such circuits only when a trip needs their room would avoid both faults. It costs a hold time and thousands of reroutes, for at most the last row's gain, and was not built.

Repairs also cause refusals like those of known issue PL1: 88 of 8,000 setups lacked capacity, and 16 without them. They stay, since they halve the missed alarms.

## A crash while the leader's relay is isolated

Two runs followed each other on the same 100 hosts. Release 0.14.0 had a median failover of 0.39 s, and protected trips 0.43 s after the crash. Commit 6943e883, with the changes above, took **1.5 and 2.9 s**, and refused 6,939 setups for overload.

In that run, cc04-r0 lost 2.0 to 2.7 of its four cores for eight seconds, and its echoes took 26 to 71 ms. The failover made its planner the leader, whose own host lost up to 3.2 cores. After the crash, commits nearly stopped for 1.75 s:
one follower was still catching up, and the other got no heartbeats. The links of cc04-r0 were mostly out of service, so I infer that it learned of the crash late, and kept routing through that relay. One pair of runs does not exclude a regression.

**Withdrawn: advertisements on links that are only slow** ([patch](advertisements-on-slow-links.patch)). The simulation has 100 relays and 2,400 setups. The links of the leader's relay have 8 ms for 2 s, and a relay on its route crashes meanwhile. Each cell is one run.

| Admitted setups; p50 / p99, ms | Without | With |
|---|---|---|
| All planners run, so another is elected | 2,252; 229 / 675 | 2,252; 206 / 644 |
| One follower is stopped | 1,379; 812 / 1,335 | 1,808; **965 / 2,108** |

With a stopped follower, release 0.14.0 admitted no setup at all with this seed and with a second one, for which this release admitted 1,192. With a third, the leader's relay was not the slow one, and both admitted 2,367.

The patch doubles the grants in the 0.75 s after the crash, but they stay at a fifth of the requests, probably because the detour is narrow. The backlog then lasted 1.5 s longer, and the check of flow states failed: for 2 s, one sender saw `protected` where the ledger's routes were `degraded`.
That was not traced. A handover that counts interrupted isolation, and so leaves such a relay earlier, remains to be tried.

## Considered and not built

| Idea | Why not |
|---|---|
| A shorter hold-down after high latency | Flapping links spend about half of their outages in it, but need only one timely cell in 500 ms meanwhile. It would report `protected` for routes that mostly break their bound |
| Counting a host as ready once each link has been in service | A weaker check. The report already names the link |
| Polling the relays during the probe of the leader | It saves 75 ms after a relay's crash, but a planner that resumes from a snapshot could then vote on an old poll |
| Ending that probe after one heartbeat interval of silence | It saves 55 ms, and replaces the leader after shorter stalls |
| Retrying a planner's handshakes when its relay attaches | About 0.1 s of the cold start |

## Wrong guesses

- **That a timer held the repairs for 1.2 s.** It was a second failure.
- **That the audit blames the relays for a slow host.** It does for 14 changes in 3,963.
- **That reading and verifying the circuits delays the cold start.** It is a seventh of the median.

## What stands in the way

The maximum time to protect a trip is the longest outage of a link that it cannot avoid. It meets 1 s only if no host exceeds its declared latency for longer.
Detection alone takes 100 to 150 ms, and a commit and an installation 130 more, so the goal of 0.3 s is out of reach whenever an election comes between.
