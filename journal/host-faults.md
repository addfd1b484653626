# A relay on a host whose resources fail

## Problem

In 0.3.0 the host was set up once, by two commands before the relay started. One link without its address stopped
the relay. Setting an interface down deleted its static neighbor for good, a reload of `nftables.conf` removed the
firewall unnoticed, and the generated rules blocked a link with a NAT override. All four were seen in namespaces.

## Who restores the firewall

| Option | Outcome |
|---|---|
| udev rules, `PartOf=nftables.service`, networkd's `[Neighbor]` | Not built. Each covers one event under one network manager, and none knows the overrides or a published link. |
| A second, privileged service | Not built. It keeps the relay without capabilities, but a relay that is started by hand would need the same logic, and `status` a channel to the service. |
| A privileged child of the relay | Not built. After dropping the capability, the relay could not replace a child that died. |
| A thread of the relay, with `CAP_NET_ADMIN` | Chosen. The price is that a compromised relay can change its host's network settings. `systemd-analyze security` rates the unit 1.9; the suite allows 2.5. |

The interface and MAC address come from `neighbors.ip`, which every 0.3.0 host already has. A new table in
`relay.toml` would have left an upgraded host without a firewall until someone copied the file, and would have
needed a restart for each new link. The rules are derived again from the effective addresses, since loading
`firewall.nft` cannot follow an override.

The thread polls. Neighbor notifications also come from the site's LAN, so their rate would follow the load. A poll
is `getifaddrs`, three small files and one read of an nftables notification socket; `nft` runs only after a
notification. At 250 ms that took 1.8 ms of CPU time a second (two links, test profile, one 10 s run on a busy machine).

## Sockets

- `IP_FREEBIND` makes a missing address an ordinary failed send, so the link keeps its schedule and nothing is
  bound again. My first plan left such a link out of the pacer. But the link's health timers run with its slots, so a
  link that lost its socket in a new version would have stayed in service.
- For the same reason, a link whose port is taken gets a socket with port 0 at both ends.
- Any `EINVAL` from a send used to switch GSO off for good. Now that happens only if separate sends then succeed.
- While an interface is down its host route is gone, and the cells would follow the default route onto the station's
  LAN at the full cover rate. An `unreachable` route with a high metric stops them.
- Carrier was first read from `IFF_RUNNING`. On an interface that had just come up it was still clear, which delayed
  the static neighbor by a second. `IFF_LOWER_UP` is the carrier itself.

Not tried: kernels before 7.3, and a real systemd-networkd; the suite flushes the address and the neighbors itself.
