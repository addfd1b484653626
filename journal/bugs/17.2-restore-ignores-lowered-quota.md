# 17.2: a restore ignored a lowered `max_flows` (partly open as I5)

- **Found by** a model that read the journal of release 0.12.0. [7.5](7.5-changes-of-a-flow.md) had removed the rule of [I5](I5-raised-max-flows.md), after three bugs in which it closed running flows.
- **Cause of those.** The rule counted flows that might be running against each other.
- **Fix.** The recovery closes a flow only with evidence that the lost entries had closed it: no home of its source holds it, and all homes of one of its endpoints have kept their memory and lack it.
  Such flows count last, so no count can select a running one. The ledger stores no mark.
- **Tests.** `restore_keeps_the_running_flow_and_reopens_none_past_a_lowered_max_flows`, which replaces the test of the ignored quota, and three more in `quotas.rs`.
- **Cost.** One pass over the flows for each report after a restore, if the policy has a `max_flows`.
- **Remains.** If a home of each end has restarted or is down, nothing shows which flows ran, and all stay. Limiting the senders at the ingress would meet the quota there; it is not built.
