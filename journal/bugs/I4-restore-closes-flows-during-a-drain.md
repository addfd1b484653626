# I4: a restore closed protected flows because a relay was drained

- **Found by** a model tester, also on 0.6.0. Four of 8 flows were closed.
- **Cause.** A displaced flow needed routes that a new open would get, with both homes active and its full protection.
- **Fix.** It may use a draining home, and takes one route if no pair exists. The ordinary repair adds the second.
- **Test.** `restore_closes_no_flow_that_a_drain_leaves_one_route`.
- **Cost.** Such a flow is `degraded`, and holds capacity that a lower class could have had.
