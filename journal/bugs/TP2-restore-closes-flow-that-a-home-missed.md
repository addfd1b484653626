# TP2: a restore closed a running flow whose open one home had missed

- **Found by** a model tester, in the fix of [I5](I5-raised-max-flows.md). No release has that. The flow's other home and its egress were cut off from the planners.
- **Cause.** A home of the source that had not restarted and lacked the flow was taken for proof of a close.
- **Fix.** The witnesses are now all homes of one destination: no flow is granted before an egress has it.
- **Test.** `restore_takes_no_flow_for_closed_whose_open_the_reporting_home_has_missed`.
- **Cost.** The excess stays open while a home of the source and one of each destination have not reported.
