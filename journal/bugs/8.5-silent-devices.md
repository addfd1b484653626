# 8.5, 8.7: a service stopped carrying with no alarm, and the default GOOSE flow dropped repeats

Found by model testers on 0.8.0.

## Silence (8.5, TE3)

The gateway raised alarms only about messages that it had seen. Now whatever is configured or has been heard has a deadline, and missing it raises `device_silent`.

| Case | Carrying on | Alarm |
|---|---|---|
| A device has a new MAC address | A broadcast ARP request or neighbor solicitation, which the kernel's table follows. At one datagram a second, 1 was lost | `message_failed` counts the datagrams since the last answer |
| A restart changes the source port to which a device streams | The port is a hash of the endpoint, the service and the client | A `c37118` stream that pauses, as after a takeover by another host |
| A spare IED is not among `publishers` | No: the list is an allow-list | `message_rejected` for its frames while a listed publisher is overdue |
| A mistyped group; a local publisher that Linux hides (TE3) | No | Never heard within 10 s |
| Multicast reaches a wildcard listener while another program is in the group | The gateway joins the group | A `c37118` service that hears nothing |

- **Rejected.** An alarm for every unlisted publisher of a selected group, since `publishers` exists to exclude some. Deleting the kernel's neighbor entry, which needs `CAP_NET_ADMIN`.
- **Cost.** One broadcast for each `connect` device every 5 s, or every second while datagrams flow. A publisher whose MaxTime exceeds 10 s can raise one false alarm at the start,
  and one in each interval if its PDU is unreadable. A hidden local publisher is noticed only if it is in `publishers`, or alone in its group.
- **Tests.** `test_silence.py`, `test_udp_clients.py`, and the unit tests of `goose/publishers.rs` and `udp/streams.rs`.

## Repeats (8.7, C10)

Three states 20 ms apart with a MinTime of 2 ms are 15 frames in 56 ms. The default was a burst of 8 at 100 a second for each control block.

| Default for `n` control blocks | The tester's script | Cost |
|---|---|---|
| Burst `12n + 4`, rate `100n` | 95 of 95 frames | Tried first, and wrong: a test cluster whose schedules were sized for the old default refused a flow, because a 40 ms flow books mostly its burst. Three flows over eight hops need 2,048 Mbit/s of cover instead of 888 |
| Burst `8n`, rate `150n + 100` | Not run | In virtual time, 32 control blocks that change together lose repeats to the reserve for new states |
| Burst `8n`, rate `175n + 75` | 95 of 95 frames | Kept. The least bound over eight 34 Mbit/s lines rises from 36.2 to 36.4 ms, and those three flows need 959 Mbit/s |

C10 needs the number of control blocks, which only the operator knows. A required key would stop existing files, so `control_block_count` is optional, and
`flow_undersized` is raised as soon as the heartbeats show more control blocks than the burst holds, normally long before a trip is lost.
**Tests:** `default_profile_keeps_every_repeat_with_a_min_time_of_2_ms` and `each_control_block_has_a_burst_of_four_or_its_heartbeats_raise_an_alarm`.
