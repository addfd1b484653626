# Changed checks of 0.15.0

Model testers who had not written the changes compared each with its form in release 0.14.0.

## The planner and the clients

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

## The gateway, the console and the package

| Check | Change | Verdict |
|---|---|---|
| `udp-polls` | Ends with the expected failure of GU1 | Stricter. It waits for the same clients as before. A stall only starves more clients, so it cannot end the expected failure. It passes with `--safety-only` |
| `host_faults.sh`, `interface_stacks.sh` | The status line must have its suffix | Stricter. The deployment suite passes |
| `packaging.sh` | Also verifies the path unit | Stricter. The units' checks pass in a container with the package |
| `test_report_and_events_of_a_service_include_its_earlier_flow`, `frame_reaches_the_lan_of_its_row_or_none` | One more assertion each | Stricter |
| The console's synthetic overlay | Finds a scan's cursor by search | As strict. The old index was wrong for a circuit, whose identifier is no position in the list |

The new device tests gave their expected results in 4 of 4 runs, each on two cores of an overloaded host.

## The pacer, plans for small hosts and the lab

| Check | Change | Verdict |
|---|---|---|
| The pacer's tests, and `tests/admission/hosts.rs` | Only additions, in virtual time or deterministic | As strict as before |
| `HostsRun` in `tests/lab/multihost.rs` | The number of relay hosts is a parameter | As strict: the existing tests still have three |
| The lab's check "no planner leads" | It is skipped on a host with every relay but not every planner | The old check was wrong, since it asked only local planners. Other layouts keep it |
| `storm_host.py` | It declares measured least latencies by default | It changes the conditions of a storm, so a comparison with earlier runs needs `--measure-s 0` |

## Verdicts on 0.14.0 that were not recorded with it

A model reviewer found `udp-polls`, `host_faults.sh` and `interface_stacks.sh` weaker; they are restored above. These remain weaker than in 0.12.0:

- `docs/promises.md` has the exemption "A client that both homes lack changes no state".
- The shared-flow case of 21.72's test is an expected failure, and the test of a moved receiver's burst no longer asserts the frames' rate.
- The test of a departed endpoint, and from 0.13.0 `quotas.rs` and two admission tests.
