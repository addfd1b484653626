# K4: a gateway confirms data that its device never gets

Known from the journal entry `gateway-faults`. **Open.** `test_known_issues.py` of the gateway shows the first row.

| Case | Why it remains | What limits it |
|---|---|---|
| A frame or datagram is confirmed until the adapter reports a pulled cable | GOOSE and UDP have no acknowledgement. Waiting for the carrier report takes up to 2 s, and the outcome is due 1 s after the bound | An alarm names the frames of the last 2 s |
| TCP data is confirmed before the device acknowledges it | A device may delay that for 500 ms, and a receiver must take a message within its bound of 100 ms | The connection is reset, and an alarm counts the bytes |
| A takeover loses about 120 ms of frames | The standby has them, but they are older than their bound of 40 ms, and it cannot tell which its partner has sent | An alarm names them |

These are arguments; no fix was built. The repeated takeovers with a cut heartbeat path are fixed (`2.14-gateway-pair.md`).
