# 13.6: a changed table stalled the gateway, or swapped the roles of a pair

**Found by** model testers of 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| Removing 40 GOOSE rows stopped the forwarding thread for 2.9 s | Closing a raw socket waits for an RCU grace period, and only two of the places that drop one moved that to another thread | The `Drop` of `DeviceSocket` and of `Taps` does it |
| A pair's gateway with 800 GOOSE rows took 42 s to exit (found while measuring) | The kernel closes the sockets of an exiting process one after the other | It closes them concurrently first, and exits after 1.3 s |
| A third of the versions that added a row without a route caused a takeover | The gateways compared fault weights of different tables | A heartbeat names its table's version, and weights of different versions are not compared for 5 s |

**Tests.** `test_removed_goose_rows_stall_no_other_trip`, and `row_without_a_lan_at_either_gateway_changes_no_role`.

**Cost.** The heartbeat's version needs cluster version 4. A LAN that fails while a version spreads causes its takeover only once both gateways have that version, usually within 0.5 s.

## The rest, in 0.14.0

| How it showed | Cause | Fix |
|---|---|---|
| 150 rows of one address missed 107 to 144 of their simultaneous states | Each row had a receiving socket and a tap, and each injected frame was compared with every row's filter | [Shared sockets](../shared-goose-sockets.md), and an index of the filters |
| A version with hundreds of GOOSE rows stalled the forwarding thread | Rows with trips were exempt from the batches | More than 16 of them are batched too, in a queue of their own. A row whose selection stays the same runs until its successor starts |
| Many flows that waited for retired rows (found by reading) | Each flow's starter spent whole batches on waiting | A starter stops the retired rows itself |
| A new row whose circuit was refused cost the running one 463 of 500 datagrams | Each row was policed only by its own contract | `configure` lists a flow's earlier rows first. `booking.rs` books the longest prefix that fits, and the others get only the tokens above its bursts. The check is in `Uplink::send_holdable_message`, so it covers GOOSE, UDP, multicast and IP |

**Why the order of the table.** A seniority in the gateway's memory would be lost in a restart, and would differ at a standby. A new field would need a format. The order is already signed.
A row that has grown competes with the new ones for its old share, since the table no longer states that.

**Tests.** `test_raw_sockets_do_not_grow_with_the_goose_rows` (formerly an expected failure), `test_rows_that_share_a_socket_keep_their_frames_while_all_of_them_change`, `candidates_are_the_matching_filters_among_thousands`,
`rows_that_do_not_fit_take_no_token_of_those_that_do` and `earlier_rows_of_a_flow_precede_its_grown_and_its_new_ones`. `measure_goose_rows.py` is the benchmark.
