# 14.2: planners with a round trip over 500 ms never started

- **Found by** a model tester, on release 0.12.0. With five links of 55 ms between two planners, no leader was elected, and `status` advised `init` or `restore`.
- **Cause.** Only the heartbeat interval followed the declared latencies. Every request between planners had 500 ms, and the boot rule needs an answer from each.
- **Fix.** One base timeout, the longer of 500 ms and four heartbeat intervals. The other fixed times are now multiples of it: a vote's 8 s, a pipelined request's 8 s, the 1 s for a reordered request, and the 3 s that count as an outage.
  They are unchanged up to a round trip of 83 ms.
- **Test.** `distant_planners_start_replace_their_leader_and_catch_up`, with round trips of 0.2 to 1 s and three or five planners. It fails with the fixed base.
- **Cost.** On distant planners, a lost request is repeated later.
