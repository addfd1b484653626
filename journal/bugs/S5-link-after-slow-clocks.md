# S5: a link stayed out of service after slow clocks (open)

- **Found by** the simulator's sweep, seed 721029. Release 0.6.0 fails it too.
- **How it showed.** The clocks of a link's ends ran 0.5% slow in turn, for 397 and 66 ms. The link was still out of service at the end of the run.
- **Cause.** Not traced, and no fix was tried, for lack of time.
- **Test.** `link_returns_to_service_after_slow_clocks_at_both_ends`, an expected failure.
