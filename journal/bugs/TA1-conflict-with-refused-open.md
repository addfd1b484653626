# TA1: an open conflicted with one that was then refused

- **Found by** a model tester, as a history that was not linearizable. Two processes opened one name while the first one's egress crashed, and both were refused.
- **Cause.** The leader answered `Conflict` from a flow that it could still abort.
- **Fix.** The second open waits until the first flow is granted or aborted, and then starts again. That includes the flows of an earlier leader.
- **Tests.** `open_does_not_conflict_with_a_concurrent_open_that_is_refused`, `open_conflicts_with_a_concurrent_open_only_once_that_is_granted`. The tester's script passes.
- **Cost.** Such an open waits up to 3 s longer, or as long as the first one stays pending.
- **Not changed.** A flow that is being installed holds its capacity and counts against `max_flows`. A refusal for those names a reservation that exists.
