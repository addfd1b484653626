# E1: a planner with an empty disk never catches up during a storm

- **Found by** a model, from a tester's lead, with real planners in virtual time: 2,000 opens and closes a second, and a round trip of 100 ms.
- **Cause.** During each transfer the leader took another snapshot and cut the log that the follower needed next. openraft retains only entries that it is sending.
- **Wrong guess.** The first test waited for `is_trusted`, and passed: the second snapshot reaches the floor, although the follower is still seconds behind.
- **Fix.** While a follower acknowledges chunks, a snapshot is due only at 32 times the usual length of the log.
- **Test.** `planner_with_an_empty_disk_catches_up_although_snapshots_are_due_during_the_transfer`.
- **Cost.** A longer log on the leader, until 10 s after the last chunk.
