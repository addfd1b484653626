# 11.5: a site's IP traffic left in the clear

**Found by** a model tester (a replaced or more specific route, an IPv6 route with a lower metric), and by two model reviews of 0.12.0 (a stopped or standby gateway).

**How it showed.** After `ip route replace` of the peer's prefix, 20 of 20 datagrams went to the other router, with no alarm. A stopped gateway's host forwarded them by its default route.

**Cause.** The routes were ordinary ones of the main table, which vanished with the TUN device. `restore_routes` took `EEXIST` for proof that its own route existed.

**Fix.** [A table and a policy rule of the gateway](../peer-prefixes.md), with `unreachable` routes that outlast the process, a file and a unit for the next boot, and one comparison with the kernel's state (`ip/routes.rs`, `ip/policy_rules.rs`).
The sibling in the other direction: a peer's packet for a local subnet whose route was gone also left by the default route. The tunnel now drops it with an alarm.

**Tests.** `test_ip_routes.py`: the first three tests, and `test_lost_address_holds_lan_down_and_its_return_restores_the_source`. All fail on 0.12.0.

**Cost.** One policy rule for each IP version on a host with an IP service. A more specific route no longer diverts a part of a peer's prefix, also where an administrator meant it to.

A model tester also found that a standby's static or blackhole route to the peer kept its service from starting after a takeover (19.3). The gateway's own table ends that.
