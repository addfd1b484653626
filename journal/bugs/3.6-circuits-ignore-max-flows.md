# 3.6: circuits ignored `max_flows`

**Found by** two model testers, on release 0.5.0.

**How it showed.** With a quota of 1, a source ran three circuits, or one online flow and two circuits.

**Cause.** `configure` and the ledger checked each circuit against the policy with a count of 0.

**Fix.** `configure` counts the standing rows, those with a circuit first, and warns of the rest. The leader counts the source's open flows too,
and refuses the version without `--force`. It does so before the commit, so versions of earlier releases stay accepted on replay.

**Tests.** `row_past_max_flows_gets_no_circuit_and_displaces_none`, `circuits_count_toward_max_flows_with_the_online_flows`.

**Limit.** An open that commits between the check and the version can exceed the quota.
