# 2.8: a leader on degraded or slow links stays leader

- **Found by** a model tester (`planner/leader_on_degraded_links`, `planner/leader_behind_detour`): admission and repair stopped.
- **Cause.** Heartbeats still arrived, so nobody campaigned. On links out of service, the leader took every relay for failed. Behind a detour,
  openraft discarded the late replies and rejected each write.
- **Fix.** A leader that cannot reach a planner over links in service compares how many relays each reaches, and asks a better one to campaign.
  A leader with late replies measures the round trip, and restarts Raft with an interval that covers it. A faster planner then wins the election; if
  all are slow, each adapts in turn.
- **Rejected.** An interval for the worst detour would slow every failover. Stepping down alone never ends if all planners are behind the detour.
- **Tests.** `leader_whose_links_are_out_of_service_but_pass_records_is_replaced`, `admission_continues_when_round_trips_exceed_the_heartbeat_interval`.
- **Cost.** About 2 s without admission, and at most one more election when the detour ends.
