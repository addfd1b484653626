# 8.2, 8.4: frames were confirmed behind a pulled cable, and behind the host's own traffic

Found by a model tester on 0.8.0: 30 of 30 lost trips were `confirmed` behind a bridge, and trips that waited 128 ms in the port's queue were too.

- **Cause.** A successful send call on an interface with carrier confirmed the frame.
- **Rule.** A frame or datagram is confirmed when the kernel shows that it left the physical port's queue within its bound. It is sent with socket priority 6.
- **Result.** 0 of 30 are confirmed, with `lan_down`. Behind four bulk transfers at 10 Mbit/s, the median delay is 3 ms and the maximum 6 ms.
- **Tests.** `test_stacked_interfaces.py`, and the unit tests of `physical.rs`. The integration tests fail on 0.8.0. The test hosts have no bonding or VLAN driver, so the suite tests those as tables.
- **By hand,** on Linux 6.1 in QEMU with e1000 and with virtio-net, each in a bond in a bridge beside a veth: 20 of 20 frames and datagrams arrived with no alarm, also with the veth down.
  With the adapter down, all 40 raised `message_failed`, and after its return 20 of 20 arrived again.
- **CPU time** of the receiving gateway for each message, at 450 a second, in a build with `opt-level = 1` on a busy host, in three alternating runs: a frame took 146, 147 and 141 µs before,
  and 163, 152 and 174 µs after; a datagram 194, 186 and 201 µs before, and 220, 234 and 223 µs after. The departure is read after the send call. A release build and the latency were not measured.

## Seeing the departure

| Option | Verdict |
|---|---|
| Transmit timestamps | Kept for UDP, which needs no capability. The `SCHED` timestamp tells the datagram's number, since a failed call may use one |
| The same for GOOSE | Rejected from the kernel's source. A bridge floods clones, which have no socket, so only one port reports, and that may be a container's |
| A packet socket on each physical port, filtered by the sender's mark | Kept for GOOSE. It sees each copy after the queue, with every driver |
| Ask the driver whether it has timestamps | Not needed. Until a destination has given one, an empty send queue counts |

Both show the hand-over to the driver, not the wire. The time until the adapter reports a pulled cable therefore remains ([K4](K4-confirmed-before-the-device.md)).

## Which port is the LAN

Hardware ports, if the bridge has any. A guest's port may stop at any time, and a hardware port that never had carrier is a spare one. Inside a container all ports are
veths, and nothing tells the LAN from a guest; each then counts, and one that is deleted is forgotten.

- **Cost.** With two hardware ports, unplugging the one that leads to no device also raises `lan_down`, and leaves messages `unconfirmed`, until it returns or leaves the bridge.
  The bridge's forwarding table could decide that for datagrams, but not for multicast frames.
- **Deleted.** The hand-written netlink code, the list of bond members, and `getifaddrs`, which had reported an address's label as its interface (8.8).

## U10 stays open

A standby behind a failed switch still takes over; [the argument](U10-standby-behind-failed-switch.md) holds for any single active gateway. Two things changed. It raises `device_silent` for
its publishers and devices. And it now returns the role when its `connect` devices are silent although the kernel still has their addresses, which it had kept for as long as no data was sent
(`test_standby_that_reaches_no_device_returns_the_role`).

Resigning when the interface receives no packet at all was considered and not built: at a quiet site that only subscribes, it would hand the role back to a partner whose switch has failed.
