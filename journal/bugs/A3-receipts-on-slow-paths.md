# A3: receipts overflowed a slow reverse schedule

**Found by** a model tester, on release 0.5.0.

**How it showed.** 400 admitted alarm flows sent 8 messages a second each, and the reverse direction had 15 kB/s. All messages were delivered, and half ended `unconfirmed`.

**Cause.** An egress sent a batch every 100 ms, whether or not the earlier ones had left. A batch merges only the receipts within it, so the queue grew until they expired.

**Fix.** While a batch waits behind unacknowledged ones, the egress collects for up to 500 ms. A flow then needs one entry of 7 bytes for each such interval, whatever its rate.

**Tests.** `receipts_merge_while_earlier_ones_are_unacknowledged` and `a_backlog_of_peer_messages_is_reported_until_they_are_acknowledged`.

**Cost.** On a congested or lossy path, an outcome can come up to 400 ms later.

**Still open.** Receipts have no booking. A reverse path with less than about 20 B/s for each active flow still leaves messages `unconfirmed`; `plan` gives each direction far more.
A booking would need receipts on fixed routes, and would refuse flows that stored ledgers hold.
`admitted_flows_get_their_receipts_over_a_slow_reverse_path` is the expected failure: with 600 flows and 7.7 kB/s of cells on each reverse link, 6,411 of 7,200 delivered alarms end `unconfirmed`.
