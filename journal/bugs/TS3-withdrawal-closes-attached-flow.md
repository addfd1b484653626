# TS3: the withdrawal of an open closed a flow on which another process was sending

- **Found by** a model tester, on real processes. It is a regression of the fix for [K9](K9-grant-starts-degraded.md).
- **How it showed.** A relay crashed during `flow open`. While the grant waited 3 s for a repair, an application attached and sent trips. The command then withdrew the flow.
- **Cause.** The leader keeps a flow that another request has seen, but a home answers an attach by itself.
- **Fix.** A home does not mark a grant as withdrawable if another connection has claimed the flow there.
- **Test.** `open_does_not_withdraw_a_flow_to_which_another_process_has_attached`.
- **Cost.** Such an open returns `degraded`, as before the fix for K9.
- **Remains.** A process whose claim follows the home's answer, or reaches only the other home, still sees the flow close. No fix was tried for that.
  The expected failure is `process_that_attaches_after_the_answer_to_an_open_keeps_its_flow`.
