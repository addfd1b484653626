# 11.5: a site's IP traffic left in the clear

**Found by** a model tester (a replaced or more specific route, an IPv6 route with a lower metric), and by two model reviews of 0.12.0 (a stopped or standby gateway).

**How it showed.** After `ip route replace` of the peer's prefix, 20 of 20 datagrams went to the other router, with no alarm. A stopped gateway's host forwarded them by its default route.

**Cause.** The routes were ordinary ones of the main table, which vanished with the TUN device. `restore_routes` took `EEXIST` for proof that its own route existed.

**Fix.** [A table and a policy rule of the gateway](../peer-prefixes.md), with `unreachable` routes that outlast the process, a file and a unit for the next boot, and one comparison with the kernel's state (`ip/routes.rs`, `ip/policy_rules.rs`).
The sibling in the other direction: a peer's packet for a local subnet whose route was gone also left by the default route. The tunnel now drops it with an alarm.

**Tests.** `test_ip_routes.py`: the first three tests, and `test_lost_address_holds_lan_down_and_its_return_restores_the_source`. All fail on 0.12.0.

**Cost.** One policy rule for each IP version on a host with an IP service. A more specific route no longer diverts a part of a peer's prefix, also where an administrator meant it to.

A model tester also found that a standby's static or blackhole route to the peer kept its service from starting after a takeover (19.3). The gateway's own table ends that.

## A gateway without `CAP_NET_ADMIN`

The packaged unit lacks that capability until an administrator adds it. A published IP row then raised an alarm, and the host's default route carried its traffic until the next boot.

**Fix.** When the kernel denies a change, the gateway writes its list to `gateway.prefixes-request`. `flatwire-gateway-block.path` starts a unit that has only that capability, takes the file by renaming it, and applies it.
The previous request tells it which prefixes to free. A gateway that has the capability writes no request, so its host behaves as before.

| Rejected | Why |
|---|---|
| Give every gateway the capability | It parses LAN traffic, and could then change a relay's firewall on its host |
| `PathChanged` on `gateway.prefixes` | A change while the unit runs is missed, and the unit would delete the tunnel routes of a gateway that has the capability |
| Exit | It blocks nothing, and stops the gateway's trips |

**Test.** `test_packaged_unit_blocks_and_frees_the_prefixes_of_a_gateway_without_the_capability` takes the file's name and the command from the units, and stands in for systemd. `systemd-analyze verify` accepts the units; they were not run under systemd.

**Open.** Without the package, nothing runs that command. Linux requires the capability for every change of routes, rules, firewalls and forwarding, so no process without it can stop a forwarded packet.
`test_gateway_without_the_capability_or_the_unit_blocks_the_prefixes` is the expected failure.
