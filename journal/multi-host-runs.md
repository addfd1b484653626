# Runs on several hosts

The hosts were virtual machines joined by user-space tunnels, with a least round trip of 1.1 to
3.4 ms. `docs/performance/scale.md` has the current figures.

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

## The storm, and what missed its trips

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
relays' link logs, the timer probes and the echo exchanges. The audit is unchanged.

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
