# 4.1: `status` is healthy while a hung disk stops admission

- **Found by** a model tester (`engineer/status_is_ready_while_planner_disk_hangs`): every open was pending for 60 s, and `status` exited 0.
- **Cause.** The diagnosis needed only a leader that a majority follows. Planners with hung disks still answer heartbeats.
- **Fix.** The leader reports when entries are in flight and none has been applied for 5 s. `status`, the console and its metrics take that as a stop.
- **Test.** `status_shows_that_the_disks_of_the_followers_stop_admission`.
- **Cost.** None.
- **Remains.** A disk that hangs while nothing is written shows only with the first request.
