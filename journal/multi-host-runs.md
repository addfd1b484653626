# Runs on several hosts

The hosts were virtual machines joined by user-space tunnels, with a least round trip of 1.1 to
3.4 ms. [Scale](results-0.3.0/scale.md) has the figures of release 0.3.0.

## Measuring latency without a common clock

Half a message's round trip would measure the receipt's path too, and receipts are batched. The
relays' own age field is what is being checked. So the lab relates the clocks itself, by echo
exchanges outside the overlay, and states half the round trip as the error. That is 2.4 to 7.3 ms
between two endpoints, and was 17 ms once when a host stalled. For the fault runs every endpoint is
on one load host instead: the error is zero, and the history survives each power loss.

## Partitions and power loss, 12 hosts

36 relays and 3 planners on 11 hosts, 90 s, 88,493 messages, with a storm from 36 to 72 s. A power
loss killed a host's processes and dropped the unsynced writes of its planner. Deadlines of 40 ms were
raised to 100 ms before the first run, because the links had to be declared with 2.5 ms.

| Run | Outside faults | Result |
|---|---|---|
| 1 | 4 partitions, 5 power losses (2 on a planner's host) | Failed: 73 owed misses, 22 owed rejections |
| 2 | The same | Passed |
| 3 | 3 partitions; a planner's host, then all three at once, lose power in the setup storm | Failed: 1 owed rejection; P2 and P4 held |
| 4 | The same plan, which by mistake began 14 s later, so all three lost power just after the storm | Passed |
| 5 | The same plan on 11 other hosts and a later commit; all three lost power in the storm | Failed: 24 owed misses; P2 and P4 held |

No run had a duplicate, reordering, corruption, silent loss or dropped flow.

Run 1: a partition also cut the load host off from the relays' API, which the history did not
record, so the audit demanded deliveries from disconnected clients. `lab merge` now records such
disconnects from the echo exchanges. They do not excuse a late outcome. In exchange, a host that is
merely down no longer yields loss rows, which excused more than its crash rows do.

Run 3: the load driver offered a burst 11.1 ms late and the next message on time, which exceeds the
10 ms that policing tolerates. The library was right to reject it. The audit rightly does not excuse
a late driver, so the driver now holds such a message back.

Run 5: the misses that the report lists were offered between 54.8 and 55.6 s, before the first power
loss. In that second the echo round trip to one control center's host rose to 87 ms from all its
neighbors, against a declared 5 ms, and both routes of those flows cross that host. The promise does
not cover such a link, but the audit excuses only outages of a second or more. It was not repeated.

## The storm before 0.1.0, and what missed its trips

| Hosts | Change | Missed trips | Traced to |
|---|---|---|---|
| 12 | 4 cores, up to 18,000 packets a second per host | 75 of 7,743 | Echo round trips outside the overlay reached 74 ms |
| 12 | 8 cores, at most 8,000 packets a second | 651 | 649 refused: the script raised the deadlines of the wrong flows |
| 12 | Script corrected | 7 | All 7 crossed one host during a slow echo exchange or a stall |
| 63 | | 3,663 of 86,005 | 1,893 on 21 refused flows, 19 of them requested before every host was up. Of the rest, 1,365 crossed one host whose cores were stalled 40% of the time |
| 63 | An agreed time for opening flows; that host replaced; route search at nice 10 | 3,378 | None refused. 1,023 crossed another host, stalled 55% of the time; 2,093 crossed two control-center hosts |
| 400 | One relay per host | 3,405 | 3,167 on 38 flows refused for capacity; 238 failed or were rejected |
| 400 | Trips opened before all other flows, since hosts do not share a file order | 1,281 | 548 on 8 flows still refused for capacity; 733 failed or were rejected, on hosts that stalled three times as much |

Lowering the priority of the route search was meant to protect the relays of a control center. Misses
on those hosts rose and the median setup went from 2.7 to 7.2 s. The hosts also stalled twice as much
in that run, so it proves no harm, but it showed no gain and was reverted.

A wrong guess on the way: that the generated 400-relay load could run unthinned. Its schedules put
22 Gbit/s between the 63 hosts, and planning it under a cap of 4,000 cells a second had not finished
after 10 CPU-minutes. The schedules are therefore planned for the trips and one in 25 other flows.

## Tracing the dropped flows

The audit reported `DroppedFlow` after the leader crash, which suggested lost or wedged grants. We listed all
150 flows, by repeating the audit without its limit on examples, and compared their histories with the
relays' link logs, the timer probes and the echo exchanges.

**37 flows ended `down` on 63 hosts, all for one reason.** Each was granted one route through cc04-r1, which
crashed at 12 s, and one over the link between sub03-r2 and sub37-r2. That link was out of service for high
latency from 6.7 to 13.5 s, from 13.9 to 20.3 s and from 20.9 s on. Its round trip limit was about 3.3 ms,
and its two hosts had median echo round trips to their neighbors of 19 and 12 ms. All 37 flows returned to
`degraded` both times that the link returned, so their grants were intact. The audit does not take the relays'
word for link state, and the lab records only echo outages of 1 s or more, so it considered that route intact.

Why they got no replacement is inferred, since failed searches are logged only at debug level. We admitted
the run's long-lived flows in their order to a ledger with the run's schedules (5,529 of 5,613 fitted, 34 of
the 37 among them), applied both outages and ran the repair search. None of the 34 regained protection, and 8
stayed down for lack of capacity into or inside cc04. So full links explain a part. The replay has other routes
than the run and an instant planner. In the run, the planners reached term 4, searches ran at low priority
during the setup storm, and the build predated the fix of a capacity leak in the leader's ledger.
The priority and the leak have been corrected since, but the run was not repeated.

The replay also showed a limit of the design: a flow that is down keeps its failed routes booked, and they
can block other repairs. With all failed routes released, 6 of the 8 found a route. The same bookings let a
flow resume without the planner when a link returns.

**105 and 8 flows "accepted no further message".** The audit reports this when a flow's last answered message
is an owed rejection. For 71 flows that was one message, and for none more than 5. Every one was rejected as
older than the bound at the ingress, which is checked only after the flow is found open. No such rejection
came sooner than the bound after the offer, so nothing points to a wrong clock offset. The flows ended
`protected` (87) or `degraded` (26), and for 103 a later message of another flow with the same home relays was
accepted. On 63 hosts the sources were on three hosts: those of cc07 (72 flows), cc04 (28) and sub50 (5).
The probe of sub50's host was stalled for 88% of the storm. Those of the two control centers were stalled
for 11%, against a median of 8%, which does not account for answers after up to 1 s. Sources homed on all 26 relays
on those hosts were affected, which suggests the shared processors or load driver, but a share of the
product is not excluded. On 400 hosts, the five source hosts were stalled for 9 to 32%, against a median of 1.6%.

## Correcting the check for dropped flows

An ingress tests a message's age only for an open flow, so such a rejection is no sign of a lost grant. The
audit now leaves it out of `DroppedFlow`, but only if the sender did wait for the bound. It still breaks P3.

For the flows that ended `down`, the audit lacked an input. **First attempt, withdrawn:** `lab merge` wrote
`set_latency_ms` when every echo exchange for 1 s exceeded the declared round trip. On 12 hosts that cut the
owed trips to 7,169 of 15,276, and the owed misses to 1. The rows are now `high_latency_ms`, which only explains a
flow that went `down`. The rule for rejected messages does not use them, and still counted one such flow on 63 hosts.

## A shared open order

Hosts could share the window of outstanding requests through the echo service, at 64 rounds of up to half a
second. Instead each spreads the whole file order over one agreed interval, which needs no messages. On 63
hosts all 1,000 trip flows were then admitted without editing the scenario.

## Rehearsals on small hosts

18 hosts with 2 cores and a relay each, 2 ms slots, one run per row, before the event loop had real-time priority.

| Flows | Wait strategy | Missed trips | Echo round trips over 10 ms |
|---|---|---|---|
| 6 times the reference | `keep_awake` | 3,008 of 11,622 | 9.8% |
| | `sleep` | 2,554 | 9.3% |
| | `insecure_coalesce` | 518 | 0.6% |
| Reference | `sleep` | 11 of 1,950 | 0.4% |
| | `insecure_coalesce` | 0 | 0.3% |

`sleep` spins for 60% of a core, and the tunnel takes another half. Both cores then stalled for 3 to 13 ms
every 100 ms, the pattern of a CPU quota. So hosts with 2 cores do not spin, and captured relays get larger hosts. On 6 hosts with 8
cores, running the lab at nice 10 changed little (95 against 122 of 23,223); the tunnel already had priority.

**Late cells without a stall.** We listed 30 from the rehearsals. Seven came from one stall that began before
the probe's threads ran, so the probe now starts 100 ms before the captures. One followed a stall whose start the probe's
487 µs tick had missed. The others were 1.1 to 3.3 ms late, mostly among stalls near the probe's threshold of 250 µs. They
may be the pacer's, so they still violate P1.

## The storm after 0.1.0

| Hosts | Before: missed, deadline | After: missed, flows with 40 ms | In the main storm |
|---|---|---|---|
| 12 | 7 of 7,743, 40 ms | 107 of 15,276, 80 of 90 | 90 of 3,585 |
| 63 | 3,378 of 86,005, 60 ms | 3,204 of 169,061, 576 of 1,000 | 1,560 of 39,837 |
| 400 | 1,281 of 86,005, 100 ms | 5,805 of 169,061, 301 of 1,000 | 1,305 of 39,824 |

The columns are not comparable: deadlines are shorter, cell rates higher, the main storm half as long, and the
hosts are others. They show no gain. Three of the 12 hosts stalled 3 to 36 times as long as the rest, which is why the
larger runs ranked their hosts first.

The trace first began a route at its ingress. That left 105 misses on 400 hosts to the product, of which 94 had
a long delay at one end of one route. An endpoint's host is on both routes, so we added that hop, after seeing the
data. It left 12, and doubled the delivered trips that the rule would blame on the hosts, to 2,328. The other runs
keep a site on one host and did not change.

One relay of the 400 [hung at its start](hang-at-start.md). 31 trip flows were refused while it was missing and another
relay had not started, which accounts for 5,499 of that run's misses. P2 failed there on a flow that had the hung relay as one home.

| Trips: not delivered / over 20 ms | 12 hosts | 63 hosts | 400 hosts |
|---|---|---|---|
| Flow refused | 0 | 0 | 5,499 |
| Propagation and slot waits alone exceed the limit | 0 / 31 | 0 / 12,409 | 0 / 16,482 |
| The hosts took all the remaining time, on every route | 106 / 1,840 | 988 / 9,835 | 274 / 10,736 |
| They took at least half of it | 1 / 19 | 470 / 1,243 | 20 / 1,201 |
| Left to the product | 0 / 3 | 1,740 / 2,005 | 12 / 1,696 |

## Trips rejected for lack of a route

Of the 1,740 misses on 63 hosts that were left to the product, 406 had been rejected for lack of a route, while links of
one control center's host kept leaving service for high latency.

**Wrong guess:** the ingress rejects a message whose routes are out of service. It does not; it sends on any route that it has.

The hosts' journals hold 660 such rejections of trips, on 26 flows. In the 25 flows that we listed, the first rejection
followed a reroute that left the flow `down`. The planner had dropped the failed routes to make room for a replacement,
although those routes still delivered. The replacement often did not follow: one flow's rejections span 12.6 s. So a
link that was too slow for a second cost a flow both its routes.

That build predates the rule that kept a last route for 10 s. Two simulations of 100 relays on full links tested
release 0.2.0, with 1.5 ms added to links of one control center. Outages of 1 to 2 s cost no trip. One of 15 s still cost one of
21,509. The planner now [never drops a last route for a link outage](restoring-protection.md).

Taking such a link out of service is right: the bound does not hold on it, and `down` tells the sender so. Its
messages are still sent, and are delivered if they arrive in time.

## The storm after 0.2.0

| Hosts | Missed trips before | After | In the main storm, before | After |
|---|---|---|---|---|
| 12 | 107 | 147; 29 on other hosts | 90 | 6; 1 |
| 63 | 3,204 | 6,423 | 1,560 | 937 |

The totals show no gain. On 63 hosts they are not comparable either: 51 hosts had 6 cores instead of 8, and none was
ranked or left out by a probe. Only 2 trips were rejected for lack of a route, in the 60 ms after a flow that was down got
a new one, and P4 held. The 15 s simulation above now misses no trip. Seven trip flows were refused for capacity on one control
center's links although the plan admits them; links were leaving service while they opened, but that was not traced.

**Spinning costs trips on these hosts.** The second 12 hosts ran the same bundle again with `insecure_coalesce`, which frees three of
each host's 8 cores. Missed trips fell from 29 to 0, and echo round trips over 10 ms, which do not pass through a relay, from 17% to 6%. The
timer probe hardly changed. That is one pair of runs. The default stays, since that wait strategy reveals the load.
