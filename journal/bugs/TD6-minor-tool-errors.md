# TD6: five errors of the engineer's tools

A model tester found them by following the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `doctor` ignored a 360 ms stall at the end of a 40 s run | Such a stall has no late cell, and cost under 1% of the rate | A silence counts as jitter | `stall_without_a_late_cell_fails_the_jitter_check` |
| A `messages.csv` in the inventory turned flows into circuits | Its presence selects a scenario's defaults | `configure` refuses a row that the two readings differ on. Ignoring the file would have closed such circuits | `deployment_refuses_a_flow_whose_meaning_depends_on_messages_csv` |
| Sorting `links.csv` made a new version; `cut_group` refused another letter case | The first spelling of a group won | `configure` keeps the previous version's spelling, and faults compare as links do | `order_of_two_spellings_of_a_group_causes_no_version` |
| P4 was `held` with a planner fault after the last message, or a mere disk copy | Any planner action counted | It needs a harmful fault and a later message | `only_a_planner_outage_before_a_message_exercises_p4` |
| `plan --dry-run` admits a flow that `configure` refuses | The inventory's `schedule.csv` fixes the schedules, and `plan` chooses new ones | None, since that is how schedules are resized. `plan` now says so | None; the tester's script still fails |

Cost: an inventory with a `messages.csv` must state `standing`.

The last row breaks no promise: FIL5 and `docs/planning.md` define a dry run against the plan's own schedules, and `configure` names the refused flow.

Failed attempt: letting the least spelling win. It gave unchanged inventories a new version, and failed two existing tests of the scenario reader.
