# 21.63: in a setup storm, lists of flows kept `status` from reaching the leader

- **Found by** the fault plans `setup-storm` and `short-power-loss`, which failed now and then with "every planner trusted" unmet for 40 s, with no fault. It outlasted the fix of [14.2](../control-plane-limits.md).
- **How it showed.** Two pollers listed 125 flows at ten relays while setups filled the leader's link. At some point that link held 926 records and had dropped 5,652, and one relay's lists and `status` failed until the storm ended.
- **Cause.** From the code, and consistent with the counters. `Telemetry` gets an eighth of such a link, but its window was sized for the whole link. The queue then grew by over 0.5 s within one round trip, so the samples counted as outliers and the window kept growing.
  Probes moved the channel to an idle route, where the window doubled. Back on the first route, its losses did not count, since the route had changed.
- **Fix.** A `Telemetry` window holds an eighth of the queueing time, and shrinks for outliers and for every loss. A planner's status travels at `Restoration` priority, so no list can delay it.
- **Result.** In three runs of 22 s, all 187 `status` commands had every planner's answer. The link dropped 0, 133 and 0 records.
- **Test.** `telemetry_window_shrinks_behind_a_queue_that_has_grown_suddenly`, and the two plans.
- **Wrong guess.** That abandoned pages were the whole cause. A probe that polled once a second passed after that fix, because the collapse needs the pollers' pages to coincide.
- **Remains.** Other queries, such as a planner's release, can still wait 2 s beside many lists.
