# 21.75: a version could break the bound of a claimed route

- **Found by** a model tester of 0.13.0. While a home was down, `publish` accepted longer latencies for its lines, and a protected flow stayed `degraded` after its return.
- **Cause.** The leader tested the supply of claimed routes, and the bound only of present ones.
- **Fix.** `find_delayed_claim` applies the test of present routes to the claimed ones that the version does not remove. Only the leader runs it, so no replica's outcome changes. `--force` skips it, like the test of their supply.
- **Test.** `version_that_takes_claimed_routes_needs_force`.
- **Cost.** None.
