# TW1: a list showed a flow that its open then replaced

- **Found by** `check_flow_identity` in the plan `setup-storm`, once among 12,090 grants, with stalls of up to 79 ms.
- **Showed as** a list with the flow `down` under one identifier, 350 ms before its open returned it `protected` under another.
- **Cause:** the withdrawal of [K9](K9-grant-starts-degraded.md)'s fix. A list that the leader answers first prevents a withdrawal, but one that it answered while the withdrawal's close committed still showed the flow.
- **Fix:** the leader omits a flow from lists from the moment it withdraws it. The check is unchanged.
- **Test:** `concurrent_list_shows_no_flow_that_is_withdrawn`, which failed before the fix. No tester has tried the fix.
- **Cost:** the leader keeps the identifiers of its uncommitted withdrawals.
