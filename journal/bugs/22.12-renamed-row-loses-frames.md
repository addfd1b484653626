# 22.12: a renamed row lost frames without an alarm

- **Found by** a model tester, before release 0.14.0. Twelve versions renamed 40 GOOSE rows at 50 frames a second, on an overloaded host. About 51 frames a version had no alarm, and 20 on release 0.13.0.
- **Cause.** Only a row of the same name inherited a listener. With over 16 changes, all old rows stop before a new one starts, and nothing selected the frames in between.

**Fix.** `inheritance.rs` assigns the listeners in one step, before any service stops.

| The next row | Gets |
|---|---|
| Has the name and the selection of a previous one, or its selection and peers | That listener, with the packets that wait in it. This covers renamed and exchanged names |
| Is a GOOSE row of a group whose rows now select differently | A new queue on the same socket, while the old queues stop. Unread frames move to the row of the same name, or raise `message_rejected` |
| Is a multicast or `listen` row with the address of a previous one | That socket, once |
| Shares packets with a previous row and gets nothing: an IP row, a `connect` device, the second half of a split multicast row | `message_failed` |

| Rejected | Why |
|---|---|
| Open every new row's socket before the old rows stop | Thousands of system calls on the forwarding thread, which the batches exist to avoid |
| Pass a `connect` device's sockets to the renamed row | My first version. Their ports are reserved under the old name, so a later row of that name could never have bound its own |

- **Tests.** `test_renamed_rows_miss_no_frame_without_an_alarm`, `test_renamed_rows_miss_no_datagram` and `test_renamed_udp_row_reports_its_new_ports_and_frees_its_name`.
- **Cost.** A renamed IP or `connect` row raises one alarm even if it was idle. Frames still fail, with an alarm, while the two gateways have different names for a row.
