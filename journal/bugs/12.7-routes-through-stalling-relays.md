# 12.7: new routes crossed a relay that stalls periodically (partly open)

**Found by** a model's survey of release 0.12.0, in the journal of [K14](K14-periodic-stalls.md).

**Cause.** A link returns to service 100 ms after a stall, however often that repeats. The leader then placed new flows on it. Protected ones were `degraded` at the next stall, and unprotected ones lost messages.

**Fix.** The leader remembers the links that fail again within 5 s of their return. If the result for an open or a repair crosses one, it searches again without them, and prefers that result. Cached routes get the same check.
Relays and existing routes keep the short hold-down.

**Rejected.** The long hold-down for all admission. For a stalling home that is K14 again: nearly every protected open is refused. A cost for such links in the search ([patch](../flap-avoidance.patch)) weakens the estimate of its A* search, and can hide a route that keeps the bound.

**Open.** Protection is still granted across a stalling home, and across a stalling transit relay if no other route fits. The flow is `degraded` during each stall, and its sender is told.

**Tests.** `flapping.rs` in the planner's cluster tests. The expected failure is `protection_is_not_granted_across_a_stalling_transit_relay` (K29).

**Cost.** A second search for each such open, which also skips the route cache. A new leader knows the history of its own relay's reports, since followers get them too.
