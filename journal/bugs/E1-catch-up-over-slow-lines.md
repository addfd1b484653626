# E1: a planner never catches up over slow lines

- **Found by** a model tester: behind lines of 64 kbit/s, a planner with an empty disk had none of 100 flows after 120 s.
- **Cause.** A request's timeout assumed 10 kB/s, and each retry had the same size and the same timeout.
- **Fix.** The assumed rate is halved after each timeout, for each peer and priority, and doubled again after a fast transfer.
- **Rejected.** A constant low rate: a lost request would then delay every follower's replication for up to a minute.
- **Test.** `planner_with_an_empty_disk_catches_up_over_a_line_of_6_kb_per_second`.
- **Cost.** The first version also took an outage for a slow line; see H4.
