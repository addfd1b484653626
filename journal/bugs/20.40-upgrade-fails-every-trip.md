# 20.40: a rolling upgrade made every trip of an open flow fail

**Found by** a model tester, before the release. It is a regression from [11.1](11.1-stale-trips-on-policed-lines.md).

**How it showed.** Five lines of 2.048 Mbit/s serialized their cells, which had 300 bytes forward and 1,400 in reverse. Release 0.12.0 admitted a trip with a bound of 40 ms, and delivered it with an age of 20 ms.
Once the relays ran the new release, 100 of 100 trips were `not_delivered`, before any `finalize`, and the flow looked healthy.

**Cause.** Each hop added the reverse cell's 5.6 ms to the age from the relay's restart on. The stored grant has no room for that, and nothing checked it.

**Fix.** Below cluster version 4, ages keep the credit of 0.12.0. The version that raises the cluster version to 4 is refused, unless it is forced, if a flow would then miss its bound on idle links with punctual
relays (`check_idle_bound`). A stored grant has at least 1 ms of such slack for each hop, so only lines on which a cell takes longer can cause a refusal. The full test would refuse nearly every stored grant.

**Tests.** `serialization_adds_nothing_to_the_age_uncertainty_below_cluster_version_4`, `grant_without_room_for_the_reverse_cells_keeps_its_idle_bound_unless_those_are_large` and
`cluster_version_4_needs_force_if_reverse_cells_break_a_bound_on_idle_links`.

**Cost.** 11.1 is fixed only from cluster version 4 on.

**Open.** After `finalize`, a stored grant that passes can still lose a message near its worst-case delay, until it is opened again.
