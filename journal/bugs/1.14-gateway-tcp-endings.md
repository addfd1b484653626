# 1.14, K4, C2, C11, C12: TCP data and resets that the gateway lost

Found by model testers. Tests: `tcp/tests.rs` and `test_stale_data.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A slow reader got 64,443 of 100,000 bytes | A keepalive to the closed writer failed the stream | A socket error ends a stream only behind the bytes before it, and not at all if they and the FIN are all that is left |
| A reset overtook confirmed data (C2) | The far gateway closed with a zero linger time at once | It first waits for the device's acknowledgement, up to 8 s without progress |
| A stream ended well although its device never got the data (K4) | Written counted as delivered | The end of a direction is consumed only once the device has acknowledged everything. Otherwise an alarm counts the bytes |
| A device kept its connection after a LAN cut (C11) | The one RST was lost | A SYN from the same addresses provokes an ACK, which the kernel resets. A socket filter keeps it from connecting |
| An urgent byte vanished (C12) | Linux removes it from the stream | `SO_OOBINLINE` |
| 24 clients hit the limit of 32 (2.15) | Streams counted until their last status | A connection counts until either direction has ended |
| A refused change reset every transfer (2.13) | Segments had the file's size | They have the open flow's |

- **Cost.** A `TCP_INFO` call every 10 ms while data is unacknowledged. A reset can wait 100 ms for a keepalive answer.
- **Rejected.** Withholding `confirmed` until the device's ACK: a delayed ACK or a closed window outlasts the bound, so healthy streams would raise `message_failed`.
