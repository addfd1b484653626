# 21.74: `configure` kept circuits that exceed the larger bound, and then always failed

- **Found by** a model tester of 0.13.0. After an upgrade from 0.12.0, `configure` wrote the unchanged version, exited 1, and claimed that `publish` would refuse it.
- **Cause.** Both shortcuts of `plan_network` for an unchanged topology tested only a circuit's protection, while the exit status also tested its bound.
- **Fix.** `keeps_guarantees` tests both, in all three places. The warnings use the leader's test, so they no longer predict a refusal or `--force` for routes whose delay does not grow.
- **Test.** `circuit_that_exceeds_its_bound_on_unchanged_links_is_planned_again`.
- **Cost.** While such a circuit cannot be planned again, each `configure` runs the planner.
