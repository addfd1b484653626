# TO6: a restore closed running flows that were within a lowered `max_flows`

- **Found by** a model tester, in the fix of [I5](I5-raised-max-flows.md). No release has that. Two flows of another policy row were closed after the backup, and only the running flows' row was lowered.
- **Cause.** The reopened flows had no mark, since their own limit had not fallen, so they counted first. The recovery took the excess for closes that the home had missed.
- **Fix.** A flow that no reporting home holds never counts against one that a home holds.
- **Test.** `restore_counts_no_closed_flow_of_another_rule_against_a_running_flow`, and the tester's script.
- **Cost.** The reopened flows use the quota of later opens until they are closed again.
