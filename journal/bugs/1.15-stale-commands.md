# 1.15: the gateway gives devices stale commands

Found by a model tester (`gateway/stale_*`, `paused_guest_*`, `clock_step_*`). Tests: `test_stale_data.py`, `arrival.rs`, `tcp/timer.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| UDP arrived 2 s late | The kernel queues for an unresolved neighbor, even after a close | UDP and TCP ask for the neighbor's state first, and start its resolution with an empty datagram |
| TCP arrived 26 s late | The kernel retransmits for 15 minutes | `TCP_INFO` shows a device that acknowledges nothing with an open window; the connection is reset. Data that expires during the connect is dropped too |
| Trips arrived 2.8 s late after a pause of the virtual machine | The adapter's backlog is stamped after the pause | A frame that is stamped near the end of a stall is as old as the stall |
| By reading: a TCP command waits in a stalled gateway | Its bound starts at the read | Data that an idle connection reads just after a stall over the bound resets it |
| Trips arrived late after a step of the wall clock | Timestamps use that clock | A timestamp is converted with the offsets before and after the step, and the older possible result counts |

- **Cost.** Two netlink queries for each datagram and each write to an idle connection; older kernels take the RTNL lock for the second. A timer of 5 ms.
  A datagram is refused while its device has not answered ARP. A LAN outage of 300 ms resets a TCP connection whose bound is shorter.
- **Rejected.** `TCP_USER_TIMEOUT` also resets a device that only keeps its window closed. Aging every frame of a stall from its start would give
  them one origin, and the policer would reject a steady stream.
- **Remains.** Linux retransmits after 200 ms, and a device may delay its acknowledgement as long. No socket option holds retransmissions back, so one can arrive
  after a shorter bound; that raises `device_error`. A pause under 15 ms, or one that stops the guest's clock, is not seen.
