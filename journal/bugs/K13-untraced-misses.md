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
