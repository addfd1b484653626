# 21.70: a repair dropped a protected flow's only working route

- **Found by** a model tester of 0.13.0. On a full link, the leader replaced the working route by one from a home that had just restarted, or that the client did not reach. Up to 100 messages were lost in a single fault.
- **Cause.** To make room for a pair, a repair runs the flow on one route for a hold time. Its test of the clients' homes was that for a pair, was skipped unless the homes had been asked, and ignored that a restarted ingress rejects messages for one bound.
- **Fix.** One rule, `allows_reduction`, for `drop_live_route` and both forms in `find_claimed_repair`: the single route keeps the ends of every working route, unless the homes show that no client depends on the other ends.
  The leader asks them only after a search has withheld such a repair, and once the source's homes have kept their incarnations for one bound. The search tries the other candidates meanwhile, and does not fall back on `find_interrupting_repair`.
- **Options that lost.** Never changing the ends would leave such a flow `degraded` for as long as a cut lasts. The link state does not tell a new leader when a relay restarted. Asking the homes at every retry costs queries for thousands of flows that nothing can help.
- **Test.** `only_working_route_is_dropped_only_for_homes_that_serve_the_clients`.
- **Cost.** Such a repair starts later by the flow's bound, rounded up to a second. A flow whose client reaches only the working route's home stays `degraded`.
