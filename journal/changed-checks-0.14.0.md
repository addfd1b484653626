# Changed checks of release 0.14.0

Each verdict is that of a model tester who did not write the change.

## Circuit health, alarms and the console

A model tester compared each with its earlier form.

| Check | As strict? | Was the old one wrong? |
|---|---|---|
| `long_outage_has_few_rows_and_the_console_counts_its_state_once` | Yes. The count is exact, the assertions on rows are unchanged, and one on the counter is new | Yes. It counted 100 frames of one GOOSE state as 100 trips |
| `state_ends_with_its_counterpart_...` | Yes. The same alarms and states, in the new order | The order that it fixed let old alarms hide a new one |
| `alarm_past_the_limit_is_listed_once_there_is_room` | Yes. The omitted alarm is now the oldest, and must still appear. The limit of 64 is the same | As above |
| `missing_and_failed_probes_are_lost_and_have_no_latency` | Yes, with the same expected values. A new test counts a restart as a loss | Yes. It let a restart of the sender pass |
| `trip_that_both_homes_have_recorded_counts_once`, `alarm_clears_while_its_fault_holds.py` | Yes. Only signatures and a docstring changed | No |

### The promises since 0.12.0

| Sentence | Verdict |
|---|---|
| promises.md, a route that ends at a home that the receiver does not reach | Stronger: "without protection" is gone |
| promises.md, "A client that both homes lack changes no state" | A new exception to the sentence before it, so weaker in wording: a flow whose receiver reaches neither home stays `protected`. Release 0.12.0 behaves the same, with and without protection |
| faults.md, GU1 | The exception is narrower. Two other cases of GU1 are only in known-issues.md |
| alarms.md, a line "can then arrive twice" | Weaker than "one `raised` and one `cleared`", in exchange for no longer losing the line |
| alarms.md, "A gateway's alarm stays while that gateway is stopped" | Weaker for an alarm about a message: the table ends it a minute after the last one, and it now stays until that gateway returns, even if its partner works |
| alarms.md, a clear after a restart "takes 14 s" or more | A new bound, near the earlier 15 s. It grows with the longest `max_time_ms` |
| alarms.md, a gateway that goes back to an earlier release | A new exception: its alarms stay until the console restarts |
| alarms.md, the other changes | Stronger |

## The gateway

A model tester compared each with its form in 0.13.0.

| Check | Verdict |
|---|---|
| `test_raw_sockets_do_not_grow_with_the_goose_rows`, `partner_opens_the_same_ports_in_any_order` | Stricter: expected failures became assertions. The first keeps its limit. The second now exchanges the pair's pages, which is the fix |
| `udp-polls` | Stricter: the three earlier devices are checked as before, and two Modbus devices must answer all clients |
| `test_collector_without_connect_gets_the_datagrams_of_two_senders` | Stricter: the old one repeated each datagram until it arrived. A loss now needs an alarm, and a duplicate or reordering fails |
| In-memory TCP tests | As strict: the two assertions on held messages still run with the class `other`, and the rest run with `control` |
| `test_rows_of_services_csv_join_subnets_and_carry_a_group_without_a_further_policy_rule` | Stricter: it only gained a step |
| Unit tests of `udp/requests.rs`, `udp/clients.rs` and `handover/` | As strict: new arguments only |
| `build_poll` in `test_udp_clients.py` | Changed by the tester: a DNP3 reply no longer has the master's direction bit. No assertion changed |

## The control plane

| Check | Change | Verdict |
|---|---|---|
| `cases.toml`, 14.2 and 14.3 | Expected failures became timed regression cases | Stricter; the scripts are unchanged |
| `virtual_time/grid.rs` | Records management requests, on which it panicked | As strict: only the new tests of transfers send any |
| The edge's harness, `recovery/tests.rs`, the unit test of `congestion.rs` | A counter and new fields | As strict: no assertion changed |
| `cluster/capacity.rs`, `admission/setups.rs` | Helpers gained a function and a parameter | As strict: no assertion changed |

## The proxy's frames

| Check | Verdict | Reason |
|---|---|---|
| `admitted_burst_crosses_within_the_allowance_of_its_bound` | Right | It was an expected failure, and now checks both ends for each admitted slack. Its old body remains as the circuits' expected failure |
| `frames_do_not_limit_a_departed_endpoint_that_used_no_flow` | Weaker, by design | The old one was not wrong: the open that it expected is now refused if the small proxy is the only one. With the second proxy it still fails if the departed endpoint counts at the small one |
| attachment `bounds/property.rs` | Stricter | No tolerance, shorter windows, and two more kinds of interference |
| `frames_stay_constant_and_report_a_fault_if_a_receiver_brings_too_large_a_flow` (new) | Replaced | It required an admitted flow to lose its bound ([22.30](bugs/22.30-admitted-flow-loses-its-frames.md)). `admitted_flow_keeps_its_bound_if_its_receiver_moves_to_smaller_frames` requires a whole confirmed burst. The test of circuits beyond the frames still checks the fault |

## Repairs and the operator's tools

| Check | Change | Verdict |
|---|---|---|
| `version_that_takes_claimed_routes_needs_force` | Renamed, with a second case | Stricter. The first case is unchanged |
| `last_route_home_or_majority_blocks_its_relays` | The stopped planner's own relay is no longer blocked. The degraded flow states that it lacks a home | As strict. The old expectation was wrong, since that relay's restart stops no further planner. The two others stay blocked |
| `publish_fails_and_names_a_changed_link_that_stays_down` | A completed `publish` leaves an empty record, and no longer none | As strict. A missing record now means that every link is checked |
| `undoing_a_drain_returns_the_relay_to_route_search` | Also checks the record of changed links | Stricter |

## Leaking layouts and CPU quotas

| Check | Change | Verdict |
|---|---|---|
| `routine_changes.rs`, `nodes_with_a_rotated_key_and_an_empty_disk_catch_up` | Expects the suffix `its links can reveal its load` | Stricter. The local planner causes the suffix on any host, and a fault would still break the match |
| `.ci/deployment/host_faults.sh`, `interface_stacks.sh` | `ready$` permits that suffix | As strict: the text for faults precedes the suffix. Whether it appears depends on the host's cores and priority |
| `ports.rs` | The veth test's table moved into a helper | Unchanged assertions |
| `cpu_budget.rs`, `cpu_quota.rs` | Their four tests are deleted | They went with [their code](bugs/22.50-quota-pause-loses-trips.md), which no release had |
