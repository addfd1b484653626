# Changed checks of 0.13.0: clients' sessions and flow states

| Check | Change | Was the old one wrong? | As strict? |
|---|---|---|---|
| Edge `reuse_ends_the_earlier_sender_and_...`, `isolated_home_grants_no_flow_that_was_closed_through_the_other` | The scripted planner answers lists | Yes: a sender now ends only on that answer | Yes. The assertions are unchanged |
| Edge `sender_that_a_circuit_does_not_cover_runs_until_its_flow_is_closed`, `sender_follows_no_circuit_with_a_longer_bound_than_its_open_reported` | The same, and a wait of 100 ms | Yes, for the same reason | Yes for the reason of the end. `sender_ends_one_round_trip_after_a_close_by_another_process` asserts its time, 6 ms |
| Edge `claim_report_is_repeated_until_the_other_home_acknowledges_it` | Ran wholly at cluster version 3 | Only its last assertion, since the homes' comparison keeps a timer at version 4 | No: version 4 was untested. Restored: the report is repeated and acknowledged at version 4, and only the check of the timers uses version 3 |
| The same test, and `message_in_flight_is_confirmed_after_its_flow_closes` | `poll_work_timeout` replaces `poll_timeout` | Yes: each ping now restarts a timer | Yes. It covers every earlier timer |
| Planner `requests_of_a_nearer_process_for_the_same_name_starve_no_change` | One more delay, 1.5 s | No | Stricter |
| `tests/promises/versions.py` | Writes empty columns for the hosts' limits | Yes: `configure` now refuses a dropped column | Yes. It publishes the same values |

The new tests of these fixes run in virtual time, so a host stall cannot fail them.
