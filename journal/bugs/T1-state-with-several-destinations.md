# T1, T2: a cut-off home falsified the state of a flow with several destinations

- **Found by** a model tester. A repaired flow stayed `down` (T1). A flow with no route to one destination stayed `degraded` (T2).
- **Cause.** A route inside the cut-off home kept its outdated view in the sender's result.
- **Fix.** The flow is `down` if neither home has a route of its own to some destination. Otherwise `down` from an older grant version is ignored.
- **Test.** `outdated_grant_of_an_isolated_home_does_not_make_a_repaired_flow_down` and `flow_is_down_if_each_home_counts_only_on_the_route_of_the_other`.
- **Cost.** None.
