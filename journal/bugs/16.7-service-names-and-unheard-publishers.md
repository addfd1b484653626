# 16.7: smaller wrong answers about a circuit

Found by a model tester on 0.12.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `events trips --flow SERVICE` printed nothing | Rows name flows | The command finds the service's flows as the report does. With `--state-directory` it says that it cannot | The case `events_ignore_service_name` |
| `events` printed a device's escape characters | Cells were escaped only for spreadsheets | CSV cells, tables and JSON escape control characters, in `output.rs` | `control_characters_of_a_device_are_escaped` |
| One silent IED held its flow's only outage alarm | A state had one cause | The cause has a part for the flow and one for a service, so the console can raise an alarm for each | `cut_does_not_hide_the_fault_of_a_service` |
| A dead publisher's circuit read healthy for 10 s after a restart | A publisher that was not overdue counted as heard | The circuit is `unknown` until its first frame or its deadline, which then decides that time. GOOSE, multicast and synchrophasor services share this | `time_before_a_publisher_is_heard_is_unknown_until_it_is_heard_or_overdue` |

The gateway's own metric `healthy` stays 1 in that time. It has no value for unknown, and a 0 would fire the packaged alert for each slow publisher after a start.
