# 9.2: plaintext crossed a watched line below the link's interface

**Found by** a model tester, on release 0.8.0.

**How it showed.** The link's interface was a bridge with the line's adapter and a guest as ports. All 20 broadcasts of the guest reached the line, with no fault.

**Cause.** The firewall hooked only the listed interface. A bridge forwards between its ports without passing its own hooks, and the parent of a macvlan sends on its
own. `getifaddrs` gives no index for an interface without a link-layer address, so PPP and TUN counted as missing and got no chain.

**Fix.** The relay reads interfaces through rtnetlink, and filters the listed one and everything below it, down to a tunnel. A port stays filtered after it
leaves its bridge, because the cable does not leave with it. Each physical port's transmit counter is compared with the cells sent.

**Tests.** `check_interface_stacks` of the deployment suite; `interfaces::counters` and `interfaces::ports`.

**Cost.** A trunk port that carries the line on one VLAN and the LAN on another loses the LAN. The kernel of the test host has no VLAN, bond or PPP driver,
so those are tested only on recorded tables, and PPP as TUN.

## Which ports to filter

| Option | Verdict |
|---|---|
| Only the port on which the bridge has learned the neighbor's MAC address | Rejected: before it learns, and after the entry expires, the bridge floods |
| Let other VLANs of the parent pass | Rejected: the host cannot know whether a switch removes them before the line |
| Every port and parent | Chosen |

## Comparing counters without false alarms

The excess is the port's packets less the relay's. The relay counts before each send and reads its count after the port's, so a race only lowers the excess.

| Option | Verdict |
|---|---|
| Alarm if the excess is above its initial value | One outage loses thousands of cells, which then hide as many foreign packets for good |
| Alarm if it rises between two readings | A driver that updates its counters once a second, or a queue that drains, gives a false alarm |
| Check that bytes equal packets times the frame size | Independent of timing, but the two counters are not read atomically, and header sizes differ by driver |
| Alarm above the least of all 2 s windows' peak plus falls | Chosen. Foreign packets never make the excess fall, so the falls measure only the port's own noise |

A virtual device counts a GSO batch as one packet, and hardware counts its segments. The mean packet size tells which. A shaper splits only large batches,
so below one the relay compares with cells, which is safe but misses a leak smaller than the difference. Lowering the delay of a `netem` on the port itself,
or switching off its segmentation offload, raises the fault once.

## A veth whose peer is in a bridge (X3)

A model tester found that the other ports of the peer's bridge reached the line with no fault. The relay took the peer for the line.

| Option | Verdict |
|---|---|
| Filter the peer's bridge too | Rejected: it usually belongs to a container's host, in another namespace, and the filter would cut off that host's other guests |
| Look for foreign frames that arrive on the veth | Rejected: a bridge sends unicast frames only to the line's port |
| Read the peer's namespace with `IFLA_TARGET_NETNSID`, and raise a fault | Chosen. A third port, or any frame of the bridge's own host, is another sender. A namespace that the relay may not read is a fault too |

The tests are `veth_is_a_fault_while_the_bridge_of_its_peer_has_other_senders`, and `check_interface_stacks` across namespaces.
A host that routes between the peer and the line looks like the neighbor itself, so the relay cannot know what else that host sends.

**Still open (15.4).** `line_in_the_bridge_of_a_veth_peer_is_filtered` is the expected failure. The paths were reviewed again, and none was closed:

| Path | Where it lies |
|---|---|
| The peer's bridge is in another namespace, or a host routes in between | Outside the relay's network namespace. The frames pass no device that its firewall or counters can reach |
| The peer's bridge is in the relay's own namespace | On its host. The relay cannot tell which port is the line, and filtering all of them would cut off the bridge's other guests, which work today. It raises the fault |
| A small leak below a shaper | It must first bypass the firewall, by `tc` or XDP, which needs the administrator |
| VLAN, bond and PPP | Still tested only on recorded tables |
