# 21.71: adding a subscriber to a row stopped its running service

- **Found by** a model tester of 0.13.0. If the new circuit did not fit, `configure` and `publish` exited 0, and the earlier subscriber got nothing from then on. If it fitted, that subscriber got no trip until the new site had the version, 5 s in the test.
- **Cause.** A derived flow name contains the destinations, the class and the protection. `configure`, the leader and the gateway keep a running circuit only for a successor with its name.
- **Fix.** Both parts are in `configure`, so no format changes. Rows that gain destinations keep their flow's name, unless other rows stay on it (`keep_flow_names`). A row that moves to a flow without a circuit, also by its `class`,
  `protection` or `flow`, stays as it was, and the version is planned again (`list_stranded_rows`). The guard for a missing `flow` column knows the kept names.
- **Option that lost.** Letting the leader match circuits by their source. The gateway leaves a flow as soon as the table has no row for it, so the old circuit would carry nothing.
- **Tests.** `row_that_gains_a_subscriber_keeps_its_flow_name`, `changed_row_without_a_circuit_keeps_its_previous_one`.
- **Cost.** A flow's name can list fewer destinations than the flow has. [21.77](21.77-row-leaves-shared-flow.md) remains.
