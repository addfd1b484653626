# Tests and checks that were changed or removed since 0.8.0

**Problem.** A fault test that is wrong may be replaced only by one as strict, and someone who did not write the change must check that. The authors' own lists omitted some changes, and 0.9.0 and 0.10.0 had no list.
[Earlier verdicts](independent-check.md) cover releases up to 0.5.0.

**Method.** The reviewer is a model that wrote none of the code. A script compared the tokens of every Rust and Python test, test helper and test constant between the releases. The reviewer read each difference, and the diffs of `.ci`, the audit,
the report's verdicts, the leak test and the alert rules. **The verdicts come from reading.** Only the tests that the review restored were run, and the unit tests of `tests/promises`. New tests are not listed, and a replacement was judged by its name and its commit where the table says "covered by".

*WEAKER* means that a run can pass which failed before, or that a case is no longer run.

## Faults of the product that the review found

All were introduced after 0.11.0, and were found before its successor's release.

| Fault | State |
|---|---|
| A late reply to an earlier heartbeat confirmed a later read, so a deposed leader could answer an operator from its old ledger | Fixed: a read needs replies to heartbeats that follow it |
| With constant frames, an online flow that 0.11.0 had admitted behind a proxy lost its bursts after the upgrade, and stayed `protected` | [Fixed](constant-frames.md): the frames rise once, or the relay reports a fault |
| The fix of GU1 let a client that polls a fixed-port device shut out all others for good | [Bounded](bugs/GU1-udp-replies.md) to 1 s again. An event within 0.1 s of another client's reply still goes to that client, with an alarm |

It found none in the arrival times of a proxy's frames, the pre-votes, the flow identifiers, the gateways' handover, bulk records or the IP service's address checks.

## 0.11.0 to 0.12.0

| Test or check | Verdict | Reason |
|---|---|---|
| `check_age` | Was WEAKER; **restored** | It became a timing check, which CI ignores, beside `age_without_stall`, which excused errors of up to 5 ms. The failure behind that was [a bug](bugs/low-ages-after-a-correction.md), so nothing showed that the check was wrong |
| Audit `RoutesNotDisjoint` | WEAKER, narrowly; justified | A circuit that is attached as `rerouted` and not `protected` needs no recorded fault. P2 permits that, and a test plants the lack of each condition |
| Audit `DroppedFlow`, for an expiry | WEAKER by 3 ms; justified | The message is still an `OwedRejection`, so no run's verdict changes |
| The same, for a policed message, and its test `policing_is_no_evidence…` | Stricter | The burst is verified |
| `check_gateway_trips`, the rolling plans | Stricter | Only a takeover that involves 0.11.0 may lose trips. There are proxies, a second plan from version 1, and `check_admission_pauses` |
| GU1's expected failure | As strict | It passes, with a second case. The new one is a unit test, of the case that is left |
| K14's expected failure | Stricter | The same script must now pass. Its cost is [a reversed decision](bugs/K14-periodic-stalls.md) |
| `check_lan_alarms`, which is new | WEAKER than its first form; justified | That form failed, since it required a printed alarm after each loss, and a gateway prints one a second. The metric must now count one for each loss that prints none. In both forms, one later alarm covers any number of losses |
| `check_reported_outages` | Stricter | Only one fault permits deliveries while `down` |
| `test_freshly_planned_grid_has_no_alarm_and_no_alert` | Stricter | Its two exempt alerts need measured stalls, apart from 1% of late slots |
| 42 cases that moved into `tests/known_issues` | As strict | Their syntax trees equal the originals' but for renames and lint. The harnesses lost unused methods, and each keeps its timeouts |
| `only_a_burst_of_alarms_gets_further_frames_in_each_direction` | As strict for circuits | `burst_of_circuits_keeps_its_bound…` has the same burst and bound, and counts the frames. Such an online flow is now refused |
| `trip_overtakes_a_burst_of_its_own_client_on_a_slow_attachment` | As strict | Frames of 512 bytes, not 256. The burst still outlasts the trip's bound |
| The plan `proxies` | WEAKER workload | Default frames, not 560 bytes, so its bursts no longer fill them. Its assertion of further frames is inverted, with the design, and can fail only for a proxy of 0.11.0 |
| `a_quiet_relay_has_all_masking_and_sleeps…` | WEAKER in CPU time | 0.33 and 0.47 of a core, from 0.32 and 0.44, for twice the masking gap. 0.10.0 allowed 0.5 for the first |
| `masking_delays_are_bounded_and_differ_between_links` | Stricter | 100 µs again |
| `throttled_relays_refuse_no_setup…`, `identifiers_exceed_lost_ones_after_leaders_in_quick_succession` | Stricter | They were the expected failures of X16 and X17. The second replaces `…_to_a_ledger_of_250_ms_ago`, for every stored revision |
| `processes_that_start_from_one_ledger_assign_distinct_flows` | As strict | A range replaces an equality, since the gap is random, and a case is added |
| `routes_serve_their_class…`, `each_leader_of_a_process…`, `ledger_keeps_its_format…`, `replace_release`, `only_a_verified_expiry…` | Stricter | More cases or assertions |
| `upgrades.sh` | As strict for 0.11.0; WEAKER for 0.10.0 | No plan runs an executable of 0.10.0. Its formats and stored data are still tested |
| `promises.sh`, `gateway.sh`, `known-issues.sh` | Stricter | `udp-polls`, the IP service, and no outside directory |
| `benchmarks/grids.py leak` | Not comparable | Bursts of 400 alarms, and cells of 2,800 bytes with an MTU of 9,000, where it had 1,400 |
| `benchmarks/plans.py` | As strict | New seeds. It reports the limit of 4,000 slots again |
| The simulator with `--relay-input proxy` | Not comparable | Its ages are lower, since it now has the proxy's limits on the clock offset. The check `carried ages` is unchanged |
| About 40 others | As strict | Signatures, new fields, and the numbers of formats and versions |

## 0.10.0 to 0.11.0

A model reviewed this release at the time. These verdicts were checked against the diff, and agree with its own. The rows marked † are new.

| Test or check | Verdict | Reason |
|---|---|---|
| Audit `DroppedFlow` | WEAKER, narrowly | It left out any policed message that was offered a bound late. 0.12.0 narrows that |
| `masking_delays_are_bounded…` | WEAKER | 40 µs, from 100. Restored in 0.12.0 |
| `upgrades.sh`, `upgrade_grid` | Stricter for 0.10.0; WEAKER for earlier releases | `rolling-upgrade` replaces `upgrade`. No real client of an earlier release is refused; a unit test remains. The plans have 24 cores, not 8, and no longer run beside the fault plans |
| The fault plans' host † | Easier | Three clusters at a time, not four, after `clock-pauses` had failed |
| `no_restart_or_loss_of_control_messages_duplicates_a_trip…` † | As strict as 0.8.0 | 24 seeds for a sender that names no receiver; 0.10.0 had 32 |
| `benchmarks/plans.py +hosts` | WEAKER | No limit of 4,000 slots |
| The alert `LinkNearlyFull` | Removed | `FlowRefused` replaces it, and comes later |
| `check_healthy_cluster`, `check_ledger_contents` | As strict | They exempt only a new metric, which another test asserts, and the gateways' own flows |
| `control_keeps_its_share…`, `trip_is_overstated_as_little…`, `a_small_host_never_gives_a_whole_core`, `a_tunnel_limits_a_small_host…`, `padded_time_grows…`, `a_busy_relay_keeps_its_gaps…` | As strict | Exact values of changed designs |
| `a_quiet_relay_has_all_masking…` | Stricter in CPU time | With less masking |
| `unnamed_messages.rs`, `an_open_and_a_version…`, `migrated_logs…`, `oldest_segments_are_evicted`, `test_flow_page_drops_its_state…` | Stricter | More cases. Five tests of the leases are back |
| `rejected_probe_has_no_row…`, GU1's expected failure | As strict | Replaced |
| About 60 others | As strict | Signatures, new fields and format numbers |

## 0.8.0 to 0.10.0

### Weaker

| Test or check | What changed | Judgment |
|---|---|---|
| `site_loss_reroutes_flows_that_crossed_it_twice`, `paused_relay_costs_protected_flows_nothing…` | The second flow became `control`, since flooded alarms have no outage to assert | Alarms lost these faults without need. **Restored** beside `control` |
| Eleven tests of the withdrawal of an open, such as `open_is_refused_if_a_home_crashes_before_the_answer` | Removed, or kept only for a client with one home | **P2 is weaker than in 0.8.0:** an open can return `degraded` (K9). Withdrawing [closed other processes' flows](bugs/TS3-withdrawal-closes-attached-flow.md). Release 0.5.0 promised no more than today's |
| Eleven tests `restore_…` of `max_flows` | Removed; `restore_keeps_every_flow_and_admits_none_past_a_lowered_max_flows` has the new rule | Documented: a restore closes no flow for a lowered quota |
| [Tests of protocol 1 and of the leases](session-protocol.md#clients-of-earlier-releases) | 17 removed or renamed, with the expected failures of K2 and Y2 | Libraries before 0.10.0 are refused, where they kept working. The leases' tests returned in 0.11.0 |
| `plan_upgrade_after_storm`, `plan_backup_restore`, `plan_downgrade` | They no longer keep an old client through the upgrade | The same cause. The rolling upgrade does so again |
| `close_that_a_version_1_database_has_committed_is_recognized…` | Removed | The same cause: no client repeats a close across that upgrade |
| The cases `bought_rates_leave_a_trip_refused` and `plan_ignores_draining_state` | Left `cases.toml` | They [need status 0](bugs/scripts-that-cannot-pass.md) for a refused trip. Covered by `required_rates_suffice_for_a_running_network` and `plan_avoids_draining_links` |
| `flood_of_copies_changes_no_other_arrival` | With copies of trips, a record may be earlier; it was equal | None may be later or missing |
| `copy_that_looks_too_old_changes_no_state` | The copy looks 1 ms short of its bound, not 3 | Follows the last 2 ms, which a copy may now use |
| `provisional_copy_without_time_to_forward_it…` | Only for an application that forwards | The same cause |
| `stalled_reader_blocks_its_writer…` | Held data may be `unconfirmed` | It was wrongly `confirmed` (K4) |
| `test_outage_does_not_move_a_service_to_a_circuit…` | Replaced by a test of the opposite | Documented: a circuit replaces a flow after 5 s. So do the two tests `…runs_until_a_client…` |
| `each_home_handles_one_more_record…` | Four copies, not two | The flood. Deliveries and receipts are unchanged |
| `relay_cell_rate_is_capped` and two more | Replaced by tests of slot limits and `speed_percent` | The fixed cap of 200,000 cells is gone |
| `records_of_every_size_cross_eight_hops…` | 100 Mbit/s, not 30, for the new cell size alone | The earlier cases are as strict |
| The report's `host_limited` | It also counts steal time, the probe's waits and the time between two slow ticks | More excuses, of which [one is inferred](stall-attribution.md). Stricter too: a stall counts only from a cell's due time, and is used up. Tests plant delays of 1.5 ms |
| `benchmarks/grids.py ladder` | Links declare 1.95, 0.3 and 0.5 ms, not 0.05 | Not comparable. The least latency lowers ages; the limit tightens admission |
| `lab bundle`, and the test `multihost` | Proxies by default; that test passes `--no-proxies` | As before. `--long-trip-deadline-ms`, an easier workload, is gone |

### As strict, or stricter

| Test or check | Verdict | Reason |
|---|---|---|
| The expected failures of K1 (one case), K4 (a closed window), K20, TS2, TM2, TN1, TD4, V6 and 1.7 | Stricter | They are ordinary tests. TM2's wait is 0.1 s, not 1 s; TD4's capture is refused |
| The expected failures of A8, C10 and TE3 | As strict | They follow the narrowed issues. A8's bound is 2 s, not 4; TE3 sends 20 frames with the default bound |
| TE1's expected failure, and seven tests of the gateway's probe flow | As strict | Covered by the tests of `replace`, which keep the old flow throughout |
| `request_epoch_survives…`, `request_with_the_highest_epoch…`, `cancellations_of_a_nearer_process…` | As strict | Covered by the model check of revisions, and `requests_of_a_nearer_process_…` |
| `only_an_overtaken_message_of_the_same_peer_is_refused`, `later_session_outranks_the_highest_generation` | As strict | Covered by the receiver's order of a name, and the refusal of such a generation |
| `random_changes_between_faults…`, `restore_books_a_replaced_circuit…`, `every_replaced_circuit…` | As strict | They wait for the 5 s of a replacement, in place of a client's open |
| `changed_link_of_a_returning_relay_stays_down…` | As strict | Only a changed link stays down, which fixed V6. A new test covers two outdated relays |
| `test_service_keeps_a_flow_if_a_relay_crashes…`, the gateway testbed's contracts | As strict | Either flow may remain, and none may be unavailable. The contracts grew by the probes' tokens |
| `test_failed_port_names_the_frames…` | As strict | A real bridge replaces a mock bond |
| `tcp/timer`, `backpressure_ends_with_the_open_window…` | Stricter | They also assert each confirmation. Covered by `deadlines_apply_again…` |
| The pacer's `worker/tests.rs`, `only_an_active_waker…` | As strict | Rewritten for stages, with the same limits. The waker is gone |
| `adoption_has_the_old_supply…`, `the_default_goose_profile_crosses_eight_e3_lines…`, `profiles_supply…`, `flow_table_lists…` | As strict | New exact sizes; the second has 2.5 times the rate |
| `plan_agreement.rs` | As strict | `configure` must exit 1 exactly if it refuses a standing trip |
| The cipher's tests | As strict | The vectors of AES-GCM-SIV, and every changed byte. One implementation is left |
| `every_header_has_one_encoding`, `the_fragment_key_covers…` | As strict | They skip bytes that no longer decode |
| `stream_with_only_imprecise_ages…`, `message_that_is_confirmed_without_a_damaged_route…`, `send_trips_over_eight_hops`, `protocol_bugs_are_detected…`, `count_admitted`, `check_run`, `test_standby_that_reaches_no_device…`, `short_stall_explains_no_longer_delay…` | Stricter | More cases or assertions |
| The link harness's `verifies_ages` | As strict | Only a new test turns it off, and has limits of its own |
| The audit's intervals; the leak test's detectors | As strict | Restructured. The simulator gained `carried ages`, and the leak test the pooled test and the receivers' captures |
| `.ci` | Stricter | The proxy suite, stacked interfaces, the VM generation, and a required verdict for P4 |
| About 170 others | As strict | Signatures, the renames of epoch to revision, new fields and format numbers |

## Promises

Against 0.8.0, `docs/promises.md` is weaker only in P2, as above. It is stricter in P3's order, which now holds for a name, and in replacing a flow.
Outside that page, these are weaker, and the changelog states each: libraries before 0.10.0 are refused; the event log keeps 700,000 rows, not 800,000; the alert on full links is gone; a restore ignores a lowered `max_flows`; an online flow must fit its proxy's frames; and new flows can be routed over a host that stalls periodically.

The manual of 0.12.0 was compared with that of 0.11.0 sentence by sentence, by a script and then by reading. Nine statements had been lost from both the manual and the crates' pages, and are back. Two were false, and are corrected.
