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
each step of a repair and each group of 8 retries waits for one. Jobs are now sized to 25 ms from the
measured cost. That cause is inferred from the code, and the gain is not measured.
