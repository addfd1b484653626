# TT1: a restore closed running flows within `max_flows` if one home had missed other closes

- **Found by** a model tester, as a remainder of [TO6](TO6-restore-closes-running-flows-under-quota.md). One of the source's two homes was cut off while two flows of another policy row were closed. The restore kept those, and closed the two that ran.
- **Cause.** Only a flow that no reporting home held was exempt from counting against a running one. The outdated home still held the closed flows.
- **Fix.** The reports rank each flow as held, disputed between the homes, or idle, and no flow counts against one of a higher rank.
  A disputed flow that all homes of a destination lack is idle. That also keeps a running flow whose open the same home has missed.
- **Tests.** `restore_counts_no_flow_whose_close_one_home_has_missed_against_a_running_flow` and `restore_keeps_a_running_flow_if_one_home_has_missed_its_open_and_another_close`.
- **Cost.** As for TO6: the reopened flows use the quota of later opens until they are closed again.
- **Limit.** If every home that saw the closes has restarted or is absent, the closed flows rank as held, and the oldest stay. That follows from the rule and was not run.
