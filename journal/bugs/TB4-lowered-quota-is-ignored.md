# TB4: a lowered `max_flows` was accepted and not applied

- **Found by** a model tester. A source had three online flows under `max_flows` 3, and three later circuits under another rule. A version with `max_flows` 1 passed, and closed nothing.
- **Cause.** The fix of [I5](I5-raised-max-flows.md) exempted each flow that was past the old limit too.
- **Fix.** The check compares the two limits that apply to the flow. A flow past the new one is exempt only if the limit did not fall.
- **Tests.** `lowered_max_flows_applies_although_it_was_already_exceeded`, `raised_max_flows_closes_no_flow_although_it_is_still_exceeded`. Both testers' scripts pass.
- **Cost.** Ledger format 5 has the command `PublishNetwork`, since a stored entry of 0.7.0 must keep its result.
