# 20.10: a gateway ignored the versions of a home that ran release 0.12.0

- **Found by** a model tester, before the release. The fix of [11.2](11.2-gateway-runs-refused-version.md) had introduced it.
- **How it showed.** A gateway had one upgraded home, which stopped, or its only home went back to 0.12.0. `publish` moved a service to another device and exited 0. The old device got 10 of 10 commands.
- **Cause.** A relay of 0.12.0 states only the version's number. That counted as a version without a proof, which never replaces a committed one.
- **Fix.** Such a version gets the highest rank that the gateway knows, so the numbers decide as they did in 0.12.0. The console, which shares `may_replace`, follows it too.
- **Tests.** `home_that_states_only_a_number_is_compared_by_number`, and the last case of the console's `network_follows_the_digest_and_never_leaves_a_committed_version_for_an_unproven_one`.
- **Cost.** The fix of 11.2 protects a gateway only once all of its homes are upgraded.
