# Keeping a late command from its device

The gateway checks a message's bound and hands it to the kernel, which can deliver it much later ([11.9](bugs/11.9-late-commands.md)).
The gateway's unit grants `CAP_NET_RAW`, but not `CAP_NET_ADMIN`.

## TCP

A reset is the only way to take bytes back. Five earlier fixes reset healthy connections, because a timeout cannot tell a loss from a delayed acknowledgement.
So a command now expires on evidence, and the timeouts remain only for cases without any:

| Evidence at the end of the bound | Why a delayed acknowledgement does not explain it |
|---|---|
| It is unsent | The kernel says so |
| Its retransmission is unanswered | A device acknowledges a duplicate at once (RFC 9293, section 3.10.7.4) |
| A later acknowledgement omits it | An acknowledgement covers all that the device has |

The third showed that an earlier entry was wrong: [TQ4](bugs/TQ4-late-data-behind-a-slow-line.md) held that a line's queue looks like a delayed acknowledgement for 500 ms.

| Option for a lost segment | Verdict |
|---|---|
| Reset whatever is unacknowledged at its bound | Rejected. Devices delay an acknowledgement for 40 to 500 ms, and the default bound is 100 ms |
| Reset if the device has always answered at once | Rejected. An IEC 104 device replies to commands at once, but not to S-frames |
| `TCP_RTO_MIN_US` alone | Not built. Each duplicate doubles the timeout of a device without timestamps, until it exceeds the bound again |
| That with `TCP_THIN_LINEAR_TIMEOUTS` | Kept. A command that is lost once arrives within 100 ms; on 0.12.0 none did in 20 s of tries |
| A raw probe that elicits an acknowledgement on older kernels | Not built. `TCP_INFO` has no sequence numbers, and a guessed one can reset the device |

| Option for a closed window | Verdict |
|---|---|
| Reset every command connection | Only for `trip`. The manual promises backpressure, and the script of [8.1](bugs/8.1-tcp-exemptions.md) requires that an IEC 104 device survives a pause of 4 s. A device with a closed window also holds a full buffer of older data, which no reset takes back |
| Read from the sender only what the far window admits | Not built. The command would be as old, in the sender's socket, and no alarm would say so |
| Alarms at both gateways | Kept for `alarm`, `control` and `telemetry` |

## Frames and datagrams in the port's queue

Measured on a veth with a token bucket of 100 kbit/s and 60 queued packets, for a frame with a bound of 40 ms:

| Option | Result |
|---|---|
| `SO_TXTIME` with the deadline flag | The frame left after 838 ms. Only `etf` drops by that time; the test kernel lacks it, and it needs `CAP_NET_ADMIN` and a queue of its own |
| Close the socket | 838 ms |
| `PACKET_QDISC_BYPASS` | Under 1 ms, but rejected. By the kernel's source it fails whenever the driver's ring is full, which is when a real port has a queue. It also hides the frame from the taps, and exists for no UDP socket |
| Overwrite a zero-copy frame at its bound | Not built. A race with the adapter would corrupt a trip |
| Read the queue's length before each frame | Not built. It takes the RTNL lock on a trip's path, and gives no rate |
| Queue nothing behind an overdue packet | Kept. Of 10 further packets in 2 s none arrived. The first ones are still late, with alarms |
