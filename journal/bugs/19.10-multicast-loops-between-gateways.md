# 19.10: multicast datagrams circulated between gateways

**Found by** a model reviewer of 0.12.0, and shown by a model tester.

**How it showed.** One datagram kept circulating if each site had two gateways on its LAN, or one gateway with two ports and an IPv6 group.

**Cause.** A listener ignored the gateways' source ports only for 2 s after a takeover, because a device may choose such a port by chance. In those 2 s it lost that device's datagrams without an alarm.

**Fix.** A gateway also sets the ECN codepoint ECT(1). A listener without `publisher` never selects a datagram with both marks, and always selects one with only the port.
If the sender cannot be its partner, it raises `message_unexpected`.

**Rejected.** The port alone would silence one in 2,000 devices with a high ephemeral port. A record of recent bytes, as for GOOSE, cannot stop the first return at a second gateway, and drops a device's equal datagrams. A switch may clear a DSCP value.

**Test.** `test_no_gateway_selects_the_datagrams_of_another_but_each_selects_a_device_on_their_port`.

**Cost.** A row that is meant to pass on another gateway's datagrams must name it as `publisher`. Gateways of 0.12.0 set no mark, so the old rule also holds until cluster version 4.
