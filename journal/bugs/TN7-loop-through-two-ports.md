# TN7: a GOOSE frame looped for ever through two ports of one LAN

- **Found by** a model tester. At both sites one service sent a group, and another injected it at a second port. One trip returned about 800 times in 5 s, with no alarm.
- **Cause.** The check before an injection covers only the filters of that interface.
- **Fix.** A gateway remembers the states that it has injected for 4 s, the longest bound. It does not send one of them, and raises `message_unexpected`. A state is identified without its VLAN tag and sequence number.
- **Test.** `test_injected_frame_that_returns_at_another_interface_is_not_sent`.
- **Cost.** One hash table operation for each frame.
- **Rejected.** Checking the filters of all interfaces would stop two separate LANs that use the same group.
