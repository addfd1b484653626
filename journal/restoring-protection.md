# Restoring protection after a relay crash

The first version passed its tests on a ring of eight relays. A generated grid showed four faults
(`flatwire lab generate --relays 48 --seed 1`, simulated; times count from the crash, of which about
100 ms is detection).

| Observation | Cause | Change | Result |
|---|---|---|---|
| Three dual-homed trips were `down` for 16 to 28 ms although a route still worked | Both routes were replaced, joining each ingress to the other egress. The ingresses switched before they had keys. | Ingresses first install the version disabled and answer once they have keys | No trip is down; the median restoration rose from 137 to 148 ms |
| One trip took 1.2 s | It was rerouted when only one of the dead relay's links was reported down, and needed new routes again | Scan once the link state has been quiet for 15 ms | That trip no longer waits; the median rose to 155 ms |
| One open took 1.2 s | Its timer for the source's other home relay was set before that relay was known to be dead | Re-evaluate waiting flows on each link-state change | Slowest setup 289 ms |
| An open was refused after 3 s because an egress had just died | Only silence aborted a booking | Abort at once and search again | Granted on the other home relay in the cluster test |

The last three changes were measured together. A first guess for the second row, that confirmations
waited for dead relays, was a real defect, but fixing it did not move the figure.

One trip in that run still takes 1.8 s: the searches find no room for it until other flows close. Flows
are moved to make room for a new trip, but not for the second route of an admitted one.

## At 400 relays

One simulated run of a generated grid with three planes and 22,000 flows, in which the busiest relay
crashes in the storm. Times are virtual, exclude computation and include about 100 ms of detection.

| Class | Restored | Median | Maximum | Over 250 ms |
|---|---|---|---|---|
| Trips | about 300 | 159 ms | 492 ms | 7 |
| Alarms | 5,448 | 192 ms | 511 ms | 771 |
| Control | 1,572 | 196 ms | 458 ms | 11 |
| Telemetry | 1,358 | 231 ms | 315 ms | 205 |

A further 24 trips stayed degraded, which the percentiles hide. The first guess was capacity. But on an
empty ledger their least feasible deadline without that relay is 40.6 to 40.8 ms, against 40 ms, so moving
other flows would not help.

The slowest trips and alarms were repaired in two steps, and the second waited for the release of the old
budgets, 200 to 270 ms after the first. The release waits for the link's busy period, but the second step
only needs the flow's own old messages to be gone. A first fix waited one bound after the installation. On a
lightly loaded ring that was no faster than the release (251 against 245 ms), because the second step then
went through a staged switch. Now it waits `Repair::settle_ns`, and a route that keeps its links is not
staged. The table is from before that change.

A repair that needs the capacity of a retired route still waits for its hold time, which was about 9 s in one
random scenario.

## A leak in the leader only

After many restarts of home relays, an empty grid admitted 62 equal flows instead of 63. A repair that
replaces both routes can return one that the flow already has. The leader's speculative ledger booked it
again, while the replicated ledger saw no change and so never released it. The simulator's leak check
reads only the replicated ledger. A debug assertion now compares the two whenever no command is pending;
it failed on the first test that restarted each home relay of a dual-homed flow.

## Behind a storm of refusals

With 400 relays on 63 hosts and full links, the leader managed about 1,400 refusals a second, and trip
restoration had a median of 217 ms but a p99 of 4.4 s. A job of 512 opens then lasts about 370 ms, and
each step of a repair and each group of 8 retries waits for one. Release 0.1.0 sized jobs to 25 ms from the
measured cost. That cause was inferred from the code, and the gain was not measured.

A short simulation of 0.1.0 with 1,000 relays, no messages and no leader crash restored trips in 159 ms at the
median, but 1,040 ms at p99 and 1,291 ms at most; the slowest alarm took 1,551 ms. Seven slow alarms were
traced. All had failed their first search and fitted in a round of retries, and rounds were 250 to 470 ms apart.

`d07a066` changed four things. None was measured by itself.

| Problem | Change |
|---|---|
| Every link-state change made all unrepairable flows urgent again | Only a flow that has lost another route becomes urgent |
| Retries ran in one round for all flows, 8 to a job | Each flow has its own backoff, at most 250 ms for trips and 1 s for the rest |
| A new repair waited for a job whose size came from an estimate | A job reads the clock, and ends its repairs and its opens after 4 ms each |
| One scan of the whole ledger blocked the leader | Trips are checked at once, other flows 2,048 at a time |

Searches took no virtual time, so no simulation could show these delays. `--search-time-us` now gives them
a cost. With 1 ms a search, 1,000 unrepairable flows and 2,000 infeasible opens, a cluster test requires a
repair within 100 ms of the link-state change.

The simulated reference grid, where searches take no time, did not improve. From `6f1a581` to `09df1b0`, with
other schedules too, the median trip stayed at 165 ms, the slowest rose from 235 to 307 ms, and the slowest
other flow from 329 to 525 ms. The cause was not traced.

## A failed route that blocks its replacement

A new route was booked beside the failed one. Where both need the same full link, nothing fitted and the
flow stayed down. Since `d07a066`, a failed search is repeated on a copy of the ledger without the failed
routes. If that succeeds, they are dropped, and the replacement follows their hold time. Otherwise they stay
booked, and deliver again when their links return.

**That version lost messages.** It treated a route that is out of service as useless, but a link that
leaves service for loss still passes cells. The [independent check](independent-check.md) found it on real
processes, on a busy machine: two links were out of service for 0.6 and 1.1 s, and a flow was left with no
route to either remote destination for about 0.5 s. Its plan `lossy-links` reproduces this with 40% loss on
three links.

| Version | Owed deliveries lost | Flow lists with a destination that has no route |
|---|---|---|
| 0.1.0 | 0 | 0 of 497 |
| `f22aab9` | 98 | 83 of 546 |
| `6f43107` | 131 | |

The change's own test only crashed a relay, so it could not show this.

The check suggested never dropping a destination's last route, or only after an outage longer than a stall.
The first would bring back the original defect for unprotected flows. `09df1b0` keeps such a route for 1 s
if it passes through an unreachable relay, and for 10 s otherwise; a flow whose route is really dead waits
that much longer. The cluster test now requires every route to survive the first second. It does not cover
the 10 s. On `09df1b0`, all 25 plans of the independent check passed at their first run, `lossy-links` included.

## Full links remain slow

One simulated run of `dd415a8`, before that fix, had 400 relays, trip deadlines raised to 60 ms (150 ms over
8 hops) and `--max-relay-cell-rate 4000 --search-time-us 300`. It admitted 6,868 of 24,400 flows and missed none
of 34,404 trips. Of 195 affected trip flows, 72 were restored within 250 ms, 1 within 500 ms and 28 after 1.5 to
21.8 s; 94 stayed degraded. 19 other flows ended down. That misses the target, and there is no run of 0.1.0 to compare.

In its last 3 s the slowest trip was searched every 0.25 to 0.7 s and nothing fitted, so it waited for capacity
and not for a search. Two causes are suspected and untested: the failed routes of other flows stay booked, and
lower classes take the capacity that a waiting trip needs.

## The hold time

Neither suspect was the main cause. The leader's log of a saturated run showed that most slow trips had dropped their failed route at
once, and then waited 3 to 5 s for its [hold time](admission-test.md#hold-times). Releasing every other flow's failed route as well
would repair only 97 more of 11,555 trips, summed over all relay failures, so that was not built.

The grid is `lab generate --relays 400 --seed 13 --duration-s 5` of release 0.2.0, run for 12 s with the deadlines above,
`--search-time-us 300` and that release's schedules for 4,000 cells a second. Each row is one run, and the admitted flows differ slightly.

| Version | Trips restored | Median / slowest | Failed searches | Other classes, medians |
|---|---|---|---|---|
| 0.2.0 | 135 of 167 | 0.21 / 12.3 s | 28,590 | 0.3 to 0.6 s |
| Shorter hold, reserve kept for waiting trips for 1 s (chosen) | 132 of 161 | 0.21 / 2.2 s | 15,127 | 1.3 to 2.2 s |
| The same for 250 ms | 131 of 161 | 0.21 / 3.4 s | 14,184 | 0.4 to 0.6 s |

The other classes pay for the reserve, but only while a trip lacks capacity. Searches fell because a flow without a route on idle links
now waits for a change of the link state, and because retries without a release end after 4 s and not 12; the two were measured together.
Two ways to avoid the hold were considered and not built. Booking only a route's long windows during the hold cannot help where the
summed rate is the limit, which is where holds are long. Reserving the replacement in advance would block other trips on shared links.

A last route is no longer dropped for links that are out of service. A simulation with 15 s of added latency on five links had rejected
one trip after the 10 s limit, although its route still delivered; it now misses none.

## Trips behind 7,000 other reroutes

On planned schedules, trips were searched first but took as long to install as the alarms behind them, which shared their log entries
and control links. The runs are of `lab generate --relays 400 --duration-s 2 --crash-leader`, on the same schedules.

| Change, each on top of the last | Trips: median / p99 / slowest, ms | Alarms: median / slowest |
|---|---|---|
| With the changes above | 192 / 328 / 331 | 223 / 511 |
| Other classes wait until the trips' reroutes are committed, for at most 60 ms | 165 / 262 / 290 | |
| A trip with ample slack leaves 1/16 of its bound unallocated | 165 / 233 / 260 | 226 / 693 |

The second change removed all six two-step repairs of trips, and costs 1% more cover. The goal of 250 ms is still missed by 10 ms;
the first search starts about 130 ms after the crash. A run with 1,000 relays was stopped before its crash for lack of time.
