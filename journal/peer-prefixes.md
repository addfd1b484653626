# Keeping a peer's prefixes in the tunnel

**Problem.** Any route that outranked the TUN device's, or the lack of that route, sent a site's packets out in the clear ([11.5](bugs/11.5-peer-prefixes-leave-in-the-clear.md)).
The gateway can be stopped, and it learns its rows only from a relay, long after the host has begun to forward.

| Option | Result |
|---|---|
| An `unreachable` route with a high metric in the main table | Covers a stop, but not a more specific route or a lower metric. Not built |
| Delete foreign routes, or raise an alarm | Leaks until the next check, fights a routing daemon, and does nothing while the gateway is stopped. Not built |
| A firewall rule | Fails closed, but the traffic then stops instead of using the tunnel, and a gateway's host would need nftables. Not built |
| Two policy rules for each prefix | The kernel scans rules one by one, and a control center can have 60 peers of 64 prefixes. Not built |
| **One rule, and a table with an `unreachable` and a tunnel route for each prefix** | Chosen. With a replaced route 20 of 20 datagrams cross, against 0 of 20 |

Details that the first sketch lacked:

- systemd-networkd deletes foreign rules, and routes without an interface, unless their protocol is `kernel`. Both have it.
- `ip rule add` without a priority goes before the first rule. Priority 0 would be safe from that, but reverses the order of other programs' later rules. The rule has priority 100, and moves ahead of any foreign one.
- A summary such as 10.0.0.0/8 may contain the host's management LAN or its relay. Blocking those would lock the administrator out, and keep the gateway from learning of the corrected row, across reboots. The host's own packets to them are exempt.
- The main table keeps a copy of each tunnel route, since routing daemons and failover scripts read that table.
- The file has the table's number, so the boot unit does not parse `gateway.toml`, and an error in that leaks nothing.

**Checked** once in a Debian container that booted systemd with the packaged units, twice: at the second boot the block was in place before `network-pre.target` ended, and it outlasted a stop of the gateway and a restart of systemd-networkd.

**Not covered.** A gateway without `CAP_NET_ADMIN`, the time before a host's gateway first learns a row, a foreign rule of priority 0, and one that is added ahead while the gateway is stopped.
