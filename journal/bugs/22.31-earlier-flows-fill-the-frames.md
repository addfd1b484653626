# 22.31: after an upgrade, 12 earlier trips left no room for another

- **Found by** a model tester, before release 0.14.0. With 12 default trips from 0.13.0 behind proxies, 43 more fitted before `upgrade finalize`, 2 after a sender had opened its flow again, and none after the relays' restart. With 20 trips, that restart also left some without a booking.
- **Cause.** Routes from before cluster version 5 leave almost nothing of their bound. When a relay installed them again, it derived a window of 1 or 2 ms from that, and a few such windows fill the frames.
- **Fix.** A flow that has had the longest window, or that a relay reads at its start, keeps that window unless its routes leave what the search now leaves at least.
- **Test.** `flows_from_before_cluster_version_5_leave_capacity_for_new_ones`.
- **Cost.** A grant does not show its cluster version. So a later flow on a route that leaves less also gets the longest window after its relay's restart, as in 0.13.0 ([X21](X21-frames-outside-the-bound.md)).
