# S5: a link stayed out of service after slow clocks

- **Found by** the simulator's sweep, seed 721029. Release 0.6.0 fails it too.
- **How it showed.** The clocks of a link's ends ran 0.5% slow in turn, for 397 and 66 ms. The link stayed `high_latency`.
- **Cause.** A slow clock lowers its own inbound offset at once, while the neighbor's report rises only by the slew. The limit of a timely cell followed that false
  round trip down. It rises only with timely cells, and after the second fault there were none.
- **Fix.** The limit falls only after two intervals in which the local minimum matched a cell and the report did not slew (`round_trip_limit.rs`).
- **Tests.** `link_returns_to_service_after_slow_clocks_at_both_ends`, which was the expected failure, and `link_without_jitter_is_in_service_after_any_two_clock_faults`.
- **Cost.** A link that gets faster is judged by its earlier round trip for a few hundred milliseconds.
- **Rejected.** Letting the limit follow each rise of the report leaves it short by the second fault. A flag in the status arrives after the limit has fallen.
- **On real processes,** a model tester then found it with a pause of 5 ms at each end (TC4). That script now passes.
- **Regression.** The first version let an outdated minimum set the first limit, which sweep seed 5041 found (`outdated_minimum_does_not_set_the_first_latency_limit`).
  A model tester found it too, with a version that follows a reroute of the line (TH2).
