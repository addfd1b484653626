# E4: no election ends on slow disks

- **Found by** a model tester: with syncs of 250 ms, three running planners elected no leader in 35 s. The second sync of K7's fix had halved the limit.
- **Cause.** A vote request timed out after 500 ms, before the voter's write ended. The next election also started before the winner had stored its victory.
- **Fix.** A vote request waits for 8 s. After the write of a vote, a planner refuses pre-votes for three times its duration.
- **Rejected.** Restarting Raft with longer timers: the return to short ones costs an election, which fails again.
- **Test.** `election_ends_although_a_write_takes_longer_than_the_election_timeout`.
- **Cost.** None on healthy disks. An election after a hint needs no pre-vote.
