# Tests and checks that changed in 0.13.0

Each section is the verdict of a model tester that wrote none of the changes it lists. [changed-checks.md](changed-checks.md) covers earlier releases.

## Clients' sessions and flow states

| Check | Change | Was the old one wrong? | As strict? |
|---|---|---|---|
| Edge `reuse_ends_the_earlier_sender_and_...`, `isolated_home_grants_no_flow_that_was_closed_through_the_other` | The scripted planner answers lists | Yes: a sender now ends only on that answer | Yes. The assertions are unchanged |
| Edge `sender_that_a_circuit_does_not_cover_runs_until_its_flow_is_closed`, `sender_follows_no_circuit_with_a_longer_bound_than_its_open_reported` | The same, and a wait of 100 ms | Yes, for the same reason | Yes for the reason of the end. `sender_ends_one_round_trip_after_a_close_by_another_process` asserts its time, 6 ms |
| Edge `claim_report_is_repeated_until_the_other_home_acknowledges_it` | Ran wholly at cluster version 3 | Only its last assertion, since the homes' comparison keeps a timer at version 4 | No: version 4 was untested. Restored: the report is repeated and acknowledged at version 4, and only the check of the timers uses version 3 |
| The same test, and `message_in_flight_is_confirmed_after_its_flow_closes` | `poll_work_timeout` replaces `poll_timeout` | Yes: each ping now restarts a timer | Yes. It covers every earlier timer |
| Planner `requests_of_a_nearer_process_for_the_same_name_starve_no_change` | One more delay, 1.5 s | No | Stricter |
| `tests/promises/versions.py` | Writes empty columns for the hosts' limits | Yes: `configure` now refuses a dropped column | Yes. It publishes the same values |

The new tests of these fixes run in virtual time, so a host stall cannot fail them.

## The gateway's last hop

| Check | Was the old one wrong? | As strict? |
|---|---|---|
| The tester's script for a multicast gateway without an address | Yes. Its set-up waits for `healthy` at a gateway that can deliver nothing, which the `lan_down` that it accepts rules out. Only a false `healthy` or an invented source address would pass it | The copy's control had stopped waiting for `healthy`, and a failed `events` command counted as no confirmation. Both are restored, so it is stricter: it also needs `lan_down`, no confirmed trip, and both gateways unhealthy. It fails on 0.12.0 |
| `udp-polls` waits for one client of a fixed-port or `connect`-less device, not three | No. The product no longer serves the others ([GU1](bugs/GU1-udp-replies.md#one-client-at-a-time)) | Weaker in liveness, which cannot be restored. The safety check is unchanged |
| Three tests of `test_udp_clients.py` in which two clients took turns | No, as above. Of two masters that each poll once a second, the second got 30 of 30 replies in 0.12.0 and gets none now | Weaker in liveness. Restored: the parts of a reply reach the client that asked, and the next client's reply does not reach the previous one |
| The set-up of the restart test, and the shorter drain of `exchange_datagram` | The set-up needed turns | Yes. The assertions are unchanged |
| The timer tests of `udp/requests.rs` | No. Their timers are deleted | Stricter in safety: random replies of up to two datagrams, at any delay below 10 s |
| `test_collector_without_connect_gets_the_datagrams_of_two_senders`, which timed out once under load | Probably. It sent each datagram once, and a host stall can take the flow down. The timeout was not reproduced | It repeats each datagram, and fails if the collector's gateway refuses any. It no longer notices a duplicate |

## The link protocol and ages

A model tester compared each change with `C`, the serialization of one reverse cell, which the bound now has for each hop.

| Check | Change | Size of the term | Verdict |
|---|---|---|---|
| proto `Harness::send_record` | Adds `C` for each hop | The same function | Exact |
| proto `serialization_adds_one_reverse_cell_...` | Allows `C` on both kinds of line | 1 ms if the line serializes, and none if it is policed | Too loose for the policed line; restored. The old assertion also runs at cluster version 3 |
| ladder.rs, eight E1 lines | 40 to 45 and 48 ms | 8.1 and 9.5 ms | Stricter than before |
| ladder.rs, tight trip | 38 to 46 ms | 8.1 ms | Exact |
| ladder.rs, jittery line | Limit 1.95 to 1.85 ms | 0.093 ms for each hop | Exact within 0.01 ms |
| scarcity.rs, eight lines | 3 Mbit/s in place of E1 | 8.1 ms or more | No plan for E1 lines was tested any more; restored at 48 ms |
| scarcity.rs, tight trips | 1.5 ms more | 1.0 to 1.5 ms for cells of 192 to 320 bytes | At most one step of the sweep too loose, and its steps still cover the same range; kept |
| sim, eight E1 lines | 3 Mbit/s, and another period | 8.1 ms | No trip crossed E1 lines any more; restored at 45 ms |
| sim recorded_hosts.rs | 0.49 ms more | 8 × 0.0613 ms | Exact |
| Two session tests; `pause_within_twice_the_jitter_...` | 3.5 s in place of 61 s; no expected failure | | Stricter |
| gateway arrival.rs | First sample 3 ms earlier, not 5 | | As strict: 5 ms are now a stall |
| planner claims.rs | Waits for the routes to leave, and shrinks the link further | | The test is new in this release. It asserts the same cause, but for a larger overbooking; kept |

The old assertions were right for the old bound. The new link tests run in virtual time.

## The gateway pair and late commands

| Check | As strict? | Was the old one wrong? |
|---|---|---|
| Three tests of `handover/gate.rs`, now in `position.rs` | Stricter: equal inputs and expectations, and a count of the alarms | No; the code moved |
| The tests of `redundancy.rs`, now in `role.rs` | Identical | No; the code moved |
| `replaced_key_is_valid_only_during_the_overlap` | Stricter: 1 s, not 60 s | Yes; it allowed a revoked client's key |
| `only_the_two_homes_derive_the_key_of_an_endpoint` | Yes: the same three assertions | No; a signature changed |
| The tests of `arrival.rs` | Yes: equal ages, and their lower limits. The first tick moved by 2 ms, since 5 ms is now a stall | No |
| `retransmission_is_late_unless_the_answer_shows_a_duplicate` | Stricter about late data. It no longer requires silence for a connection's first delayed acknowledgement, which is one case of [20.52](bugs/20.51-short-timeout-and-delayed-acknowledgements.md) | In part; that case cannot be told from a loss |
| `stream_behind_a_slow_line_is_reset_before_any_data_is_late`, `test_frame_of_any_local_publisher_is_sent[False]` | Stricter: expected failures became regression tests | No |
| The other timer tests, now with class `other` | Weaker: they left the class of most profiles. The two that decide on delayed acknowledgements and retransmissions now run with four classes | Those on slow lines and closed windows state rules that only `other` keeps |
| The in-memory TCP tests, now with class `other` | Weaker for `control`, and left so: a host's stall would expire a command. The device tests of `iec104` and `dnp3` cover that class | No |

## The proxy's attachment

A model tester compared each with its version in release 0.12.0.

| Check | Change | As strict? | Was the old one wrong? |
|---|---|---|---|
| `frame_load.rs`: `rate_is_the_largest_of_each_window...` | Expected rates of the reply direction | Yes: exact values | Yes: it booked no outcome reports or bursts of replies |
| `frame_admission.rs`: `concurrent_puts_share_the_limit_and_leave_a_reserve_for_trips` | The trip's burst is 49, not 50 | Nearly: it no longer tests an exact fit | No. The trips' lead now costs that message |
| `flatwire-attachment/tests/streams.rs`: `trip_leaves_in_the_next_frame...` | The trip is a real `send` | Only against unbooked traffic. The competing bursts were no messages, which hid [20.60](bugs/20.60-burst-delays-trips-without-contracts.md); that bug's test covers them | No. Its interface is gone |

## Route repair

| Check | Change | Was the old one wrong? | As strict as before? |
|---|---|---|---|
| `route_that_may_still_deliver_is_dropped_late` | The only route of an unprotected flow behind a failed link is dropped after 2 s, not never | For a cut line, yes: it asserted bug 12.1. For a lossy link it stated a real benefit, whose loss the changelog lists as a cost | Yes, all four times are exact |
| `leader_reports_a_flow_as_down_while_its_client_reaches_only_a_home_without_a_route` | Ran only at cluster version 3 | Only its stimulus: from version 4 on, a request for a move is no report | It was not, since no test showed `down` at version 4. Restored: it runs at both versions, with the home's report at version 4 |
| The simulator's final check | Without operator actions, every flow must end `protected` | No | Stricter |

The new tests in `claims.rs`, `flapping.rs` and `client_homes.rs` run in virtual time with fixed seeds, so a host's stall cannot fail them.

## Network versions, access and the operator's tools

A model tester compared each with its form in release 0.12.0.

| Check | Change | Verdict |
|---|---|---|
| Planner `quotas.rs`: `restore_keeps_every_flow_and_admits_none_past_a_lowered_max_flows` | Became four tests | The old one asserted the bug: three flows under a quota of one. All four of its fault cases remain, and still require the running flow and the refusal of a further one. Stricter |
| Planner `quotas.rs`: `list_online_names` | Omits stopping flows | Needed while a home is down. It no longer shows that a closed flow's booking ends, but the restore tests also count the ingress's flows. Slightly weaker, and accepted |
| Gateway `outdated_home_alone_takes_no_service_away` | Identities instead of numbers | All six cases remain, with one more. As strict. It no longer covered homes that state only a number ([20.10](bugs/20.10-gateway-ignores-home-of-previous-release.md)); a new test does |
| Config `files.rs`, planner `migration.rs` | One more fixture each | The earlier fixtures keep their assertions. Stricter |
| Planner `epochs.rs` | The expected failure of TT2 became a test | It also opens a flow and requires convergence. Stricter |
| `cluster_version.rs`, `stored_format.rs`, `handshake_suites.rs`, the console's metric, `tests/promises` | The next version numbers, and further cases | As strict |
| `.ci/suites/upgrades.sh` | Upgrades from 0.12.0 instead of 0.11.0 | Right for adjacent releases. No suite runs the programs of 0.11.0 any longer; its stored data is still tested |

## Tests that failed in CI

These verdicts come from reading.

| Check | Change | Verdict |
|---|---|---|
| Gateway `test_no_gateway_selects_...` | Waits for a health of 2, not 1 | The old value was transient, and passed with one flow unhealthy. Stricter |
| Gateway `test_flood_leaves_trips_...` | Sends each batch of 20 datagrams in one system call | The old generator was too slow to cause the drops that the test waits for, also with release 0.12.0. As strict, and burstier |
| Tutorial `stop_job` | Waits for the process's exit, not for an empty command line | The old one could restart a relay while the killed one held its lock. Stricter |
| Fuzz target `link_cells` | The observer's clock is far ahead | The old observer took the relay's acknowledgements for a rollback, and dropped its keys. The assertion is unchanged. Two versions that excused a restarted link were rejected as weaker; the final one is the second without that excuse |

`link_cells` can still fail falsely, on an input that acknowledges a cell which the relay has not sent, or that announces a timeline with a huge index. A run of 20 s on a grown corpus found neither. [23.60](bugs/23.60-fuzz-observer-acts-on-statuses.md) fixed both.

The flood's rates, in datagrams a second, from one run each. Those of the two failures in CI were not recorded.

| Generator | Release | Cores | Offered | Received |
|---|---|---|---|---|
| Old | 0.13.0 | 16 | 6,900 | 6,300 |
| Old | 0.13.0 | 8 | 1,950 | Nearly all |
| Old | 0.12.0 | 8 | 3,600 | Nearly all |
| New | 0.13.0 | 8 | 4,700 | 3,600 |

**Open.** The old generator shared its cores with the cluster, and was slower beside 0.13.0. That may be noise, or more CPU time for each routed packet, which the new test would not show.
The drops on 8 cores may come from the bursts or the busy cores, and not from the padding's rate.

The plan `rolling-upgrade` failed once, with pauses of admission of up to 1.1 s, at a load average over 100. It passed unchanged on the idle host.
