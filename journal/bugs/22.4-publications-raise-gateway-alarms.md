# 22.4: adding or removing a flow raises a gateway's alarms (partly fixed)

Found by a model tester, before release 0.14.0. Release 0.12.0 does the same.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Removing a flow's last service raised `flow_unavailable` for a minute | The relay closes the circuit up to 0.5 s before the gateway's poll finds the version | A closed circuit raises it only after 3 s; `flow_down` and the metric do not wait | `test_removed_circuit_is_not_unavailable` |
| Both gateways of a pair raised `device_silent` for one device | The console merged the two only if they came in different polls | One alarm, which ends when both have | `device_that_both_gateways_of_a_pair_miss_has_one_alarm_until_both_find_it` |
| After a handover, the alarm for a partner's failed frame named a wrong group | It read the row's header as the first five bytes of the group | The row supplies them. An unknown row names no device | `frame_reaches_the_lan_of_its_row_or_none` |

**Open.** A frame raises `message_rejected` between the relay's and the gateway's change of version, and before a new row's circuit is attached. The tester's script went from 5 `flow_unavailable` and 3 `message_rejected` to 0 and 4.
`test_frame_of_a_row_that_is_being_removed_raises_no_alarm` is the expected failure.

| Not built | Why |
|---|---|
| Hold that alarm until the gateway has the version | It delays the alarm of a real failed trip by seconds. A row that moves to another flow looks the same, and there the frame is lost |
| Poll at once when a circuit closes | It shortens the interval, but a frame can still fall into it |
