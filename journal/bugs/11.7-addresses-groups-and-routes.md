# 11.7: lost addresses, groups and route sources were neither reported nor repaired

**Found by** model testers of 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| An IP service raised `lan_up` when its address was removed, and its standby stayed idle. Devices behind a router and a second LAN were not watched | No address within the prefixes meant no interface to watch, which counted as working | `ip/local_subnets.rs` remembers each subnet within the prefixes that has had a route, and watches all |
| The routes lost their source address for good, which broke path MTU discovery | It was chosen once, with the device | The LAN monitor compares the routes, with their source, at each change of the kernel's state |
| After `mtu 9000` on the TUN device, larger packets were lost | Nothing checked the MTU, and a truncated packet raised no alarm | `ip/device.rs` restores it |
| Multicast trips left from 0.0.0.0, `confirmed` | Only the carrier was checked | An address of the group's IP version is required for `lan_up`, and for each datagram |
| An IPv6 group was not joined again after an MTU below 1,280 | Only the interface's index was compared | The monitor compares the kernel's memberships, of IPv4 too, and the service reopens its socket |

The first version opened the new socket while the old one was still closing on another thread. That close ended the new membership, so the repair repeated for 10 s or more. The service now waits for the close.

**Tests.** `test_lost_address_holds_lan_down_and_its_return_restores_the_source`, `test_lost_membership_is_renewed_and_a_missing_address_raises_lan_down`, and those of `ip/local_subnets.rs`.
The tester's script for the multicast address waits for `healthy` in its set-up, which the `lan_down` that it accepts rules out. It was run with a wait for the flow instead.

**Cost.** A local subnet that is removed for good holds `lan_down` until the gateway restarts or the row changes.

**Left.** If a gateway starts without its LAN address and has a default route, its devices look like routed ones, as for the other services.
