# 1.1: a reused flow identifier silenced a home, or duplicated a message

**Found by** a model reviewer, who read the fix that binds flows to their names. No release has the bug.

**How it showed.** In virtual time only. After one home had announced another flow under the same identifier, the receiver dropped every message from the other
home. If the first home then announced the earlier flow again, a message could be delivered twice.

**Cause.** The receiver kept one description and one duplicate filter for each identifier, and the latest announcement of either home replaced both.

**Fix.** It keeps a filter for each description, until that has expired. A message belongs to the description that its own home announced last.

**Tests.** `home_that_announces_another_flow_does_not_silence_the_other_home` and `home_that_announces_another_flow_for_a_while_causes_no_duplicate`.

**Cost.** 16 bytes for each incoming flow.
