# 13.6: a changed table stalled the gateway, or swapped the roles of a pair

**Found by** model testers of 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| Removing 40 GOOSE rows stopped the forwarding thread for 2.9 s | Closing a raw socket waits for an RCU grace period, and only two of the places that drop one moved that to another thread | The `Drop` of `DeviceSocket` and of `Taps` does it |
| A pair's gateway with 800 GOOSE rows took 42 s to exit (found while measuring) | The kernel closes the sockets of an exiting process one after the other | It closes them concurrently first, and exits after 1.3 s |
| A third of the versions that added a row without a route caused a takeover | The gateways compared fault weights of different tables | A heartbeat names its table's version, and weights of different versions are not compared for 5 s |

**Tests.** `test_removed_goose_rows_stall_no_other_trip`, and `row_without_a_lan_at_either_gateway_changes_no_role`.

**Cost.** The heartbeat's version needs cluster version 4. A LAN that fails while a version spreads causes its takeover only once both gateways have that version, usually within 0.5 s.
