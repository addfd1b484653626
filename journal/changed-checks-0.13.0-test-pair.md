# Changed checks of 0.13.0: the gateway pair and late commands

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
