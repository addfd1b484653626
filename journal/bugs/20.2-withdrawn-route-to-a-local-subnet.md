# 20.2: a withdrawn route stopped a local subnet that another route still reached

**Found by** a model tester, in the fix of [11.7](11.7-addresses-groups-and-routes.md) before its release.

**How it showed.** The local prefix 10.1.0.0/16 had a route through one router, and 10.1.2.0/24 one through another. After the latter was withdrawn, the gateway dropped all packets for that subnet
until its restart. A route that was replaced by its two halves held `lan_down` likewise. Both worked in 0.12.0.

**Cause.** `ip/local_subnets.rs` treated every less specific route through another interface like a default route, and never forgot a subnet.

**Fix.** For a subnet behind a router, any route within the local prefixes will do. A subnet whose parts all have routes is watched through those.
A subnet on a link of the host still needs its own route, and no default route or wider summary replaces a lost one.

**Tests.** `route_within_the_prefixes_replaces_only_that_of_a_routed_subnet`, `halves_of_a_subnet_replace_its_route`.

**Cost.** If the router of the wider route cannot reach the subnet either, the gateway raises no alarm, as for any loss beyond its port.
