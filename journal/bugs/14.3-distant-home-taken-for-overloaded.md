# 14.3: an idle leader refuses a distant home's setups as overloaded

- **Found by** a model tester, on release 0.12.0. At a round trip of 520 ms, 36 to 51% of 400 telemetry opens a second were refused.
- **Cause.** The leader took 128 instructions, the oldest unanswered for 500 ms, for a queue. Its window of 16 requests and the transport's first window also added up to a round trip each.
- **Fix.** Every delay counts beyond the path's round trip: a relay's congestion, both stages of the backlog, and the waits for a silent egress, a stage and a slow relay. The windows follow the path. See [the design entry](../control-plane-limits.md).
- **Tests.** `idle_leader_refuses_no_setup_of_a_distant_home`, at a round trip of 1 s, and the case `14.3`.
- **Cost.** The round trip is the declared one, so a latency that is declared far too high delays the refusals of a real overload.
