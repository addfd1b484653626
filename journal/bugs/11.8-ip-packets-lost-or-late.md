# 11.8 and 11.9: IP packets were lost or late without an alarm

**Found by** model testers of 0.12.0, and by the independent check (a booked packet took 1.23 s against a bound of 1 s).

| How it showed | Cause | Fix |
|---|---|---|
| 9 to 14 of 100 sparse packets were lost beside 200 busy connections | Connections shared 1,024 hashed entries | An exact map of up to 65,536 connections, whose key also has the protocol |
| Later fragments behind AH or IPv6 options vanished | Their data was parsed as a header, and what did not parse was dropped silently | Only the IP header must be valid |
| A packet that waited in the TUN device or for a token arrived late, `confirmed` | It was sent with an age of zero (also 19.2) | Its age counts from the last time that the device was seen empty |

The other silent exits of the tunnel now count too (`ip/drops.rs`): a full sparse queue, a sparse packet that has to use the padding, the device's own queue, a packet that the kernel refuses, and one that was routed into the wrong tunnel.

A TUN device has no timestamps. A packet socket on it would give them, but would copy every packet of a transfer a second time. Sampling needs 16 wake-ups in each deadline.

**Tests.** `busy_connections_make_no_other_one_busy`, `later_fragment_is_parsed_whatever_its_data`, `test_packet_that_waits_in_the_device_past_its_bound_is_rejected`.

**Cost.** A packet counts as up to a sixteenth of its deadline too old, 63 ms by default. Many new connections at once raise the warning `message_throttled`.
