# 1.6, D3 and D4: `publish` ignored failed links, `transit` and stopped planners

**Found by** model testers, on release 0.5.0 (1.6) and a later build.

**How it showed.** `publish` exited 0 and stopped a flow in four ways: it moved a circuit to a route that was out of service; it readdressed a
relay's only working link; it ended the transit of a relay that others depended on; it readdressed every link of a planner's relay.

**Cause.** The ledger switched a circuit without regard to outages, which are no part of its state. The check for isolated relays counted every
configured link and every relay as a path, and accepted a path from any planner, so a planner's relay always passed.

**Fix.** The leader commits `HoldCircuits` before the switch, for the circuits whose new routes are worse under its link state. They count as
displaced, and move when those routes work. The isolation check omits failed links, respects `transit`, and starts from the largest group of
planners that stay connected. The check of the planners' majority uses the same paths.

**Tests.** `circuit_keeps_its_routes_until_the_new_ones_are_in_service`, and the three tests of `list_isolated_relays`.

**Cost.** A refusal for isolation takes 2 s while any link is down, since a link of the previous version may still be starting.
