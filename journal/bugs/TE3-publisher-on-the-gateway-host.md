# TE3: frames of a publisher on the gateway's host were dropped with no alarm

- **Found by** a model tester on 0.7.0. None of 100 frames arrived, whether sent on the service's interface or on a macvlan of it.
- **Cause.** `PACKET_IGNORE_OUTGOING` hid every frame that the host sent.
- **Fix.** The option is gone. No loop forms, since a gateway never injects a frame that it selects. A local frame does not count as evidence that the LAN works.
- **Test.** `test_frame_of_a_publisher_on_the_interface_of_the_gateway_is_carried`.
- **Cost.** The kernel passes each outgoing frame of that interface through the socket's filter. It was not measured.

## On a bridge's port and on Linux 5.16

The fix of [TI1](TI1-goose-loops.md) ignored all outgoing frames there, because they can be bridged or injected copies.

- **Fix.** An outgoing frame whose source address belongs to an interface of the host is local in every set-up. Publishers normally use their interface's address.
- **Test.** `test_frame_with_an_address_of_the_host_is_sent_once`; three of its four cases failed before. A preloaded library refuses `SO_MARK` as Linux 5.16 does.
- **Open.** A local publisher with a foreign source address, such as a replayed capture, is still ignored there. So is one that sets `PACKET_QDISC_BYPASS` (TN8, found by a model tester), on any interface: the kernel gives its frames to no packet socket, so no gateway can see them.
  `test_frame_of_any_local_publisher_is_sent` is the expected failure of both.

| Not built | Why |
|---|---|
| A filter on the frame's ingress interface | Only eBPF can read it, which needs `CAP_BPF` |
| A lookup in the bridge's forwarding table | With VLAN filtering or without learning, bridged frames look local, which is TI1 again |
| A second socket that records the frames that other interfaces receive | It sees every packet of the host, and a local frame also arrives at a veth peer |

## Fixed in 0.13.0: a foreign source address on a bridge's port

- **Fix.** The third option above works if one socket sees arrivals and departures in their order. A bridged frame arrives at another interface before it leaves the port, and a local one reaches a veth peer only afterwards.
  The first sighting of a frame's bytes decides. For 1 s after that socket opens or overflows, a frame without an earlier arrival raises `message_rejected`.
- **Test.** `test_frame_of_any_local_publisher_is_sent[False]`, which was an expected failure. The tests of TI1 cover the bridged frames.
- **Cost.** A service with `groups` on the port of a bridge or bond passes every packet of the host through one more socket filter. It was not measured.
- **Not built.** The eBPF filter would give a daemon that parses LAN traffic `CAP_BPF`, and the order needs no further capability.
- **Open: `PACKET_QDISC_BYPASS`.** Of 10 such frames, a packet socket on the interface got none, and an nftables `egress` chain counted all 10. So the earlier claim that no gateway can see them was too strong.
  A rule in that chain could copy them, but needs `CAP_NET_ADMIN` and a device to copy them to. Linux 5.16 without that capability also still needs a host address.

## Attempts for `PACKET_QDISC_BYPASS`

Each was tried with 10 such frames on a veth pair.

| Attempt | Result |
|---|---|
| A packet socket on the interface | 0 frames |
| An nftables `egress` rule that copies them to a second veth pair | 10 frames. Without `CAP_NET_ADMIN` the kernel refuses the table, and the packaged gateway [must not have that](11.5-peer-prefixes-leave-in-the-clear.md#a-gateway-without-cap_net_admin). Not built into the gateway |
| An alarm for any socket with the option | `ss -0 -e` shows the same flags with and without it |
| An alarm from the interface's counter | It counts all 10, but names no group or protocol. Any other program that sets the option would raise the alarm of a failed trip, and the gateway would have to tap every packet that the host sends |

So the fix needs a privileged rule and a device for each interface. A publisher that leaves the option unset needs neither.
