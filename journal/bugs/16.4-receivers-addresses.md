# Notifications did not reach a receiver that moved, had two addresses or had rebooted

- **Found by** a model tester and a model's review. Traps kept going to a name's old address. Syslog never got past a dropped IPv6 address. A dead connection lost what was written to it.
- **Cause.** The SNMP client resolved once. One timeout covered all addresses, and datagrams took the first. A write counted as delivery.
- **Fix.** One `DatagramSender` serves traps and syslog: it resolves again after 2 s and follows refusals. TCP races the addresses, and keeps each line until the kernel has its acknowledgement, with a user timeout of 10 s.
- **Test.** Those of `alarms/datagrams.rs` and `alarms/syslog.rs`.
- **Cost.** A line whose acknowledgement is lost arrives twice. A datagram that the network drops is still lost without a sign, and a fault of a link, relay or planner that is shorter than its poll still gets no notification.

## What remains

`host_fault_between_two_polls_is_notified` is the expected failure. No fix was built for either part.

- **A short fault.** A report states the present. The relay would have to keep ended faults, as a gateway's list does, which is a new format. Polling faster only moves the limit, and takes booked traffic's cells.
- **A lost datagram.** Its sender has the same inputs as after a delivered one. Only a protocol with a reply shows it: syslog over TCP, which exists, or SNMP informs, a new feature. Sending each twice would notify twice.
