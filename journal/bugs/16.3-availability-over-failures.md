# 16.3: `report availability` read 100% and `complete` over failures

Found by a model tester on 0.12.0, and by reading. [The design](../circuit-health.md) has the options.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A gateway's crash of 1 s, or a takeover, left no trace | Only a report that was 1.5 to 2.5 s overdue counted | A report on another connection ends an outage, unless it states a handover. So does one after more than 1 s | `restart_or_takeover_is_an_outage_however_short_and_a_handover_is_none`, `stall_of_the_gateway_that_ends_before_its_report_expires_is_an_outage` |
| A far gateway that stopped for 1 s had no outage | The alarm's three probes also decided the history | Failed probes over 0.4 s are recorded afterwards, without an alarm | `stop_of_the_peer_that_is_too_short_for_an_alarm_is_in_the_history` |
| A home's restart made a dead gateway's circuit healthy | Nothing told the new run of the gateway | It reads that from its event log | `restarted_relay_expects_the_gateway_of_its_earlier_run_until_an_application_sends` |
| A service's report forgot the outages of its earlier flow | Its name was mapped to the present flow | The homes record each flow that a service leaves | `each_flow_lasts_until_the_first_home_has_left_it`, `test_report_and_events_of_a_service_include_its_earlier_flow` |
| `complete` over a LAN fault or a flow that was not open, and an exact 0 on the console | Only `no_gateway` and gaps made a count a lower limit, and only in the report | `CircuitHealth::hides_failures` decides for both | `failures_are_incomplete_if_the_gateway_or_its_lan_was_absent` |
| An outage of both homes was a gap, which `available_percent` omits | The gateway reported only its present state | It repeats that outage to the first home that returns | `outage_of_both_homes_is_reported_once_one_has_returned` |
| A boot with the clock behind overwrote an outage | A row overrode all that followed its time | The record before a step back is final | `boot_with_a_clock_that_is_behind_overwrites_no_outage` |
| Rejected trips were undercounted across a rolling restart | The larger of two homes' counts held | GOOSE frames are merged by identity. Other counts are a lower limit unless one home heard the sender throughout | `rejections_during_a_rolling_restart_are_added_or_else_a_lower_limit` |
| A period's last failures counted in the next | A failure's row follows its trip by 1 to 2 s | The `accepted` row dates it | `failure_counts_in_the_period_in_which_its_trip_was_sent` |

**Cost.** A report by name has one more query for each relay, and a relay reads the last day of its `circuits` stream at its start. A handover to a gateway of an earlier release reads as an outage of about 0.5 s.

**Limits.** A flow that a service left before the upgrade is not on record. A home with a replaced disk knows of no earlier gateway; the report then prefers the other home.
A trip with a bound over 8 s, or without an `accepted` row, counts at the time of its failure.
