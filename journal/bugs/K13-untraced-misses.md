# K13 and K23: misses and refusals that were never traced

**Open.** The original runs cannot be traced. A model reproduced most of K13's symptoms by starving a cluster, saw one more untraced miss, and reproduced none of K23's.
It ran the plans of `tests/promises` on four cores of a busy host, with seeds 7101 to 7107 and CI's seed 1.

## Failures

| Run | Violations | Cause |
|---|---|---|
| Ten plans on 0.6.0, two clusters at a time | Nine failed: `recovery`, `cell_rate`, `cell_counts`, `owed_delivery`, `capacity_leak`, `standby_expiry` | A cluster takes 2.7 cores. In the three runs examined, links were out of service as `HighLoss`. The others were not traced one by one |
| `power-loss`, alone | `recovery`, `cell_rate` | The lab denies real-time priority, but a restarted relay takes it. Restarted relays skipped at most 36 slots on a link, and the others up to 16,744, most on the lines that are 93% full |
| `clock-pauses`, `five-failover`, `slower-network`, `upgrade-storm` | `cell_rate` or `cell_counts`; in the first also [P1](P1-rate-rejection-after-clock-pause.md) | Relays without that priority. Since every relay has it, neither check has failed; `five-failover` and `slower-network` were not repeated |
| `power-loss` and `five-planners`, with real-time relays | `owed_delivery`; in the second also `result_delay` | The relays starved the clients. For the first miss of each second, a core was stalled for at least 98% of the bound |
| `abandoned-close`, on a candidate of 0.7.0 with seed 7105 | Six owed deliveries; the five printed ones were `not_delivered`, within 110 ms, with a bound of 400 ms | **Not traced:** the record was deleted by mistake. The run had a stall of 259 ms at an unknown time. Three more runs did not reproduce it |

## Runs without a violation

| Build | Plans |
|---|---|
| 0.6.0 | `late-restore`, `repaired-restore`, `circuits`, `restoration`, `transit`, `links`; `upgrade` and `upgrade-restore` from 0.5.0; with real-time relays `clock-pauses` and `short-power-loss` |
| Candidates of 0.7.0 | `edge`, `planners`, `disks`, `fenced`, `one-home`, `lost-fence`, `first-messages`, `full-links`, `circuit-changes`, `rolling`, `retries`; `upgrade-storm` from 0.3.0 with its client, which is K11's input; CI's ten plans on eight cores each |

Not run: `clients`, `circuit-disks`, `outdated-routes`, `short-stalls`, `double-failures`, `frozen-routes`, `weaker-network`, `replay`, `random`, `failover`,
`lossy-links`, `backlog`, `realtime`, `alarms`, `long-pause`, `long-partition` and `five-disks`.

## Injected stalls, on a candidate of 0.7.0

| Attempt | Result |
|---|---|
| 40 stalls of 4 to 550 ms of a random relay or planner, under the plans' load and flows that send once | No violation |
| 235 protected opens with no fault | All `protected`, on disjoint routes |
| 169 more, with a stall of 4 to 120 ms every 0.3 s | None refused or `down`, all on disjoint routes. Three were `degraded` when the open returned, as in K9 |
| 150 relay starts, half of them stalled for up to 200 ms at once | All answered within 1.9 s |

## The fault-free run over 8 hops

A model tester's run of 16 relays on four cores had 8 of about 24,600 outcomes `not_delivered` with no measured stall. Its script is gone, so a model rebuilt it: two routes of 8 hops, periods of 2 ms,
a protected and an unprotected trip flow with a bound of 42 ms, and a Python process that sends and receives. It also captured every cell, and ran two probes on each core.

| Run | Outcomes | Missed | Of those, with no stall over 10 ms |
|---|---|---|---|
| 60 s | 18,326 | 16 | 3, at messages 6,014 and 6,015 |
| 90 s | 27,200 | 3 | 3, at messages 6,010 and 6,011 |
| 45 s, with `gc.callbacks` | 13,662 | 2 | 2, at message 6,008 |
| 80 s, with `gc.disable()` | 24,442 | 0 | 0 |

**Cause.** The cells of those messages crossed the route in under 12 ms. In the third run, a full garbage collection of the Python process started 6 ms after the send, and held the interpreter's lock for 50 ms.
The application thus took no message within the bound, and `not_delivered` was true. A probe in another process cannot see that stall. The other 13 misses had stalls over 10 ms and late cells on every route.

The original run has the same symptom, but cannot be checked. **Wrong guess:** that the relays' small delays add up over 8 hops.

## New seeds and injected stalls, on a candidate of 0.8.0

Seven relays and three planners on four cores, with dual-homed endpoints. About once a second, a random process stopped for 4 to 550 ms, beside two protected flows and a loop of opens and closes.

| Seed | Stalls | Messages | Opens | Result |
|---|---|---|---|---|
| 8201 | 78 | 12,674 | 765 | One refusal that named a home which had stopped for 550 ms. Two opens were `degraded`, as in K9 |
| 8202, beside a compiler | 62 | 9,820 | 527 | Nothing |

Every message was confirmed and in order. No result was late, no open was `down` or `NoRoute`, all routes were disjoint, and no log named `HighLatency`.

The plan `short-stalls` with seed 8101 starved on four cores, and was stopped after 17 faults. Its record, with stalls of up to 1.7 s, passed the checks of duplicates, integrity, order, age, outcomes, disjoint routes
and owed deliveries; the last says little, since a core was stalled nearly throughout. The seven further plans of that series did not run.

## Recorded hosts, on release 0.11.0

`lab simulate --host-traces`, with both contended recordings, on generated grids of 18 relays with seeds 8301 and 8302 and no fault. The recorded links are slower than such a grid declares.
The control declares 1.9 ms more for each link, and 25 ms more for each deadline.

| Symptom, in four runs of each | As generated | Control |
|---|---|---|
| Opens that were not admitted, of 1,530 | 529 to 663; 70 to 122 of them found no routes in service | 0 |
| Flows that ended `down` | 0 to 174 | 0 |
| Opens that returned `down` | 0 to 68 | not counted |
| Retired routes still booked at the end, while the recording went on | in one run | none |
| Owed messages missed or rejected | 5 to 10 | 0 to 7; all 12 rejections had expired before the ingress |
| Late outcomes; overlapping paths; ages too low | 0 | 0 |

So one cause, hosts that exceed the declared latency, gives `NoRoute` without a fault, a new flow that is `down`, and missed deliveries. Those are true answers, and the control has only misses that the promise does not owe.
Two more of the original symptoms now have a known mechanism in later releases: [overlapping paths](X1-audit-findings.md) and [`capacity_leak`](X18-cached-routes.md). The route cache did not exist when K13 was recorded.
The late result and the hang at the start did not appear, so the row has no expected-failure test.
