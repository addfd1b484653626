# 4.6: `plan`'s promises did not hold

Found by a model tester with random inventories. Five of them are fixtures of `crates/tools/flatwire/tests/plan_agreement.rs`.

| It showed as | Cause | Fix |
|---|---|---|
| The plan's own schedules refused a planned trip; `--previous` dropped admitted trips | The search is a heuristic, and started from elsewhere | If a plan with previous or fixed parts refuses flows, the plan of a new network is tried too (`plan/fresh.rs`) |
| The bought rates refused a trip | They were tried only without running circuits | Each set of rates is also tried on a network that runs the present plan |
| The headroom rates lacked replacement routes | Only suspected lines were upgraded | A second pass upgrades every line |
| A kept schedule filled 99.7% of a line | Kept schedules were compared with the whole capacity | They have the same limit of 95% |
| `plan` used a draining link | Only `configure` read `state` | The shared reader does |
| A dry run answered for the first of two flows of one name | It stopped at the first match | It explains each; `--previous` matches them in order |

The first fix alone did not help the bought rates: those lines are too full to hold the old and the new routes together.

Cost: a replan with refusals, and the search for rates, take about twice as long.
