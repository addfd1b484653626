# K25: wrong failure hints (partly open)

- **Found** in the journal: a crash within 10 s of a wrong hint cost the election timeout, and a hint during a stall deposes a live leader.
- **Fix of the first.** A follower acts on four hints in a row (`leader_exit_soon_after_a_reconnect_needs_no_election_timeout`).
- **Cause of the second.** The followers see a closed socket or an unreachable relay, and then silence, exactly as after a crash. Admission must resume
  within 150 ms of a crash, so they must decide before a longer stall ends.
- **Attempt.** Probes of 350 ms kept the stalled leader, and failed the four tests of that limit.
- **Rejected.** A check by the relay that the planner's process has ended. A planner closes its socket only to exit or to restart in the same process,
  and it no longer leads after either.
- **Test.** `wrong_hint_during_a_stall_does_not_replace_the_leader`, an expected failure. It also shows that admission continues.
- **Why no fix exists.** Until the stall ends, every follower has the same inputs as after a crash. So the 150 ms limit requires the election.
  `stalled_leader_that_a_hint_has_deposed_delays_no_open_and_causes_no_second_election` bounds its effect.
- **Nor can the relay suppress the hint.** A running leader loses its socket when its relay ends. Then no relay is left to vouch for it, and PLN7 requires an election within 100 ms of the link state.
  PLN9 holds on its own condition, that a majority reaches the leader (`wrong_hints_do_not_replace_a_leader_that_a_majority_reaches`).
