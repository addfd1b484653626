# 1.14: the gateway loses data with no alarm

Found by model testers (`gateway/*`, and `udp_multicast_listen_is_deaf`). The tests are in `test_lan_faults.py`, unless another file is named.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 0 of 30 tagged trips on virtio-net | Joining a group leaves the VLAN filter on | A socket with groups makes the interface promiscuous | `test_service_with_256_groups_…` |
| 100 datagrams went to the default router | Any route to `connect` counted | A route through another interface counts only if it is as specific as every earlier one, and as every local subnet | `test_less_specific_route_…` |
| A wildcard `listen` raised no `lan_down` | It names no interface | The port watches the routes to its devices | `test_wildcard_listen_…` |
| A new standby fenced a healthy gateway | It waited after a LAN fault only if it had once heard its partner | It always waits | `test_standby_that_started_without_carrier_…` |
| A multicast `listen` received nothing | No group was joined | The file is refused; the docs always required unicast | `config.rs` |

- **Cost.** A promiscuous adapter passes flooded unicast to the kernel.
- **Rejected.** Refusing every default route would stop services whose device is behind a router. One case therefore remains: if the LAN's address is
  absent from the start, nothing tells the device from a routed one.
