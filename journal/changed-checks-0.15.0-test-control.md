# Changed checks of the planner and the clients in 0.15.0

A model tester read each change.

| Check | As strict? | Was the old one wrong? |
|---|---|---|
| Fuzz target `link_cells` | Yes. It still decodes every cell down to its link messages. It allows another key only in the slot after a link's restart | Yes: its observer acted on acknowledgements that were meant for the input |
| `check_capacity_leak`, `check_capacity_excess` | Yes. They still demand equal counts, and each plan with a certificate records a reference with one | Yes: a certificate lowers the count by itself, which the expected failure of X18 now shows. New grids with one differ by a flow, so these can fail falsely, though not with `--safety-only` |
| `paused_client_does_not_fence_its_successor_at_a_rebooted_relay` | Stricter: an expected failure became eight passing cases | Yes: it set back the clock of a running relay, which no reboot does. The second disconnection in `has_successor_won` repeats the first for restarted relays |
| `flow_is_down_while_the_only_home_of_its_sender_is_out_of_service` | Stricter: it keeps the old assertion, and adds moved senders and a new leader | No; its bug is fixed |
| `rolling-upgrade` without a finalization | Yes. The run from 0.12.0 keeps every assertion | From 0.14.0 there is no version to finalize |
| The upgrade stage of `.ci/run` | Yes. 0.12.0 keeps its four plans, on fewer cores | No |
| `parallel_searches_fill_the_links_without_overbooking` | Yes; only a closure's parameter changed | No |

The new tests of the planner and the clients run in virtual time, with two exceptions. `revert_plan_accepts_the_versions_of_the_previous_release_and_names_its_unknown_keys` retries its command.
`only_failing_retries_of_other_classes_than_trips_yield_to_opens` has an executor without threads, whose time limit is simulated.
