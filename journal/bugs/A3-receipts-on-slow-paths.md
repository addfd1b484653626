# A3: receipts overflowed a slow reverse schedule

**Found by** a model tester, on release 0.5.0.

**How it showed.** 400 admitted alarm flows sent 8 messages a second each, and the reverse direction had 15 kB/s. All messages were delivered, and half ended `unconfirmed`.

**Cause.** An egress sent a batch every 100 ms, whether or not the earlier ones had left. A batch merges only the receipts within it, so the queue grew until they expired.

**Fix.** While a batch waits behind unacknowledged ones, the egress collects for up to 500 ms. A flow then needs one entry of 7 bytes for each such interval, whatever its rate.

**Tests.** `receipts_merge_while_earlier_ones_are_unacknowledged` and `a_backlog_of_peer_messages_is_reported_until_they_are_acknowledged`.

**Cost.** On a congested or lossy path, an outcome can come up to 400 ms later.

## Booking

Commit caaf543 was a first attempt. A model tester found that it was worse than the bug, so it was reverted before its release:

- **I7.** `configure` tested receipts but did not size slots for them, and refused 1,265 of 5,000 small circuits on idle 100 Mbit/s lines. After an upgrade, that grid admitted no new trip.
- **I2.** Telemetry's receipts took the 10% that is reserved for trips, and the search tried no other route.

The second sizes each direction for its receipts, and applies the reserve to them. It tests no link whose receipts fit in half its control share, no restored flow (I3), and no trip on a link that
is overbooked already. It books 24 B/s for a route, not 32. The scripts of I2 and I7 pass, and `tests/admission/receipts.rs` has a test for each of the three.

**How it showed.** With 600 flows and 7.7 kB/s of cells on each reverse link, 6,411 of 7,200 delivered alarms still ended `unconfirmed`.

**Fix.** The ledger books each route's receipts on the control route that the egress takes, with the router's own metric. The leader refuses a flow if receipts and peak rates exceed a link's supply,
and names that link. All messages of the admitted flows are confirmed. No replica applies the test, so stored logs and flows keep their outcomes.

**Tests.** `admitted_flows_get_their_receipts_over_a_slow_reverse_path`, which was the expected failure.

**Cost.** One shortest-path search for each egress and network version, and a walk of the control route for each booking. A protected flow between two single homes books twice what it sends.

**Rejected.** Booking the reverse of each route's own hops: receipts do not take that path. Booking within the control share alone would refuse flows on nearly idle links.

**Still open.** Detours are not booked, a version is not refused for its receipts, and guaranteed records precede all but the control share. Closing those needs receipts as guaranteed records
on routes of their own, which doubles every grant. `receipts_fit_the_reverse_path_that_remains_after_a_failure` is the expected failure.

## Second round

| Found by | Fault | Fix | Test |
|---|---|---|---|
| A model reviewer | 24 B/s was fitted to the test. Batching and transmission then take about 890 ms on a full path, against the 850 ms that a sender waits past the bound | 32 B/s, which gives 790 ms. The two routes of a protected leg between single homes share their receipts, and are booked once. The test keeps its 100 flows | `routes_with_the_same_ends_book_their_receipts_once` |
| A model reviewer | A flow whose own receipts did not fit was refused, although those from its other egress would | The search is repeated with each pair of homes whose receipts avoid that direction | `new_flow_ends_at_the_home_whose_receipts_fit` |
| A model reviewer | `publish` accepted circuits or smaller schedules that overbook receipts | The leader refuses that without `--force`. A direction that was overbooked before, or that a changed control route overbooks, refuses no version, so an upgraded grid and a drain are not blocked | `version_is_refused_if_it_overbooks_receipts` |
| A model tester | After an upgrade of 5,000 circuits, online alarms were refused | `configure` enlarges such directions, if that keeps the running bounds | `replanning_makes_room_for_online_alarms_beside_circuits_with_unbooked_receipts` |

**Wrong guess.** That `configure` already did so. Kept circuits skip the test of receipts, so the previous schedules counted as sufficient.

**Rejected.** Exempting alarms on an overbooked direction, as trips are: their receipts would then have no limit. Counting shared receipts by flow: a release names no flow.
The counts therefore follow the endpoints' present homes, and a version that changes those leaves an error of up to 16 B/s for each of that endpoint's routes, until the planner restarts.

**Cost.** A third more booked capacity for receipts, except between two single homes, where it is a third less.
