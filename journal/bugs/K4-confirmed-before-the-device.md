# K4: a gateway confirms data that its device never gets

Known from the journal entry `gateway-faults`. **Open.** `test_known_issues.py` of the gateway shows the first row.

| Case | Why it remains | What limits it |
|---|---|---|
| A frame or datagram is confirmed until the adapter reports a pulled cable | GOOSE and UDP have no acknowledgement. Waiting for the carrier report takes up to 2 s, and the outcome is due 1 s after the bound | An alarm names the frames of the last 2 s |
| TCP data is confirmed before the device acknowledges it | A device may delay that for 500 ms, and a receiver must take a message within its bound of 100 ms | The connection is reset, and an alarm counts the bytes |
| A takeover loses about 120 ms of frames | The standby has them, but they are older than their bound of 40 ms, and it cannot tell which its partner has sent | An alarm names them |

## What a gateway cannot know

- **Frames and datagrams.** Cut the cable between the switch and a device that only listens. The gateway's inputs are those of a run without the cut, for any length of time, so it confirms in both runs or in neither.
- **TCP.** A device that holds data and delays its acknowledgement looks, until the bound ends, like one that never got it. A later acknowledgement does not say when the data arrived, and behind a closed window none may come before the outcome is due.
  A `confirmed` that meant the device would therefore be unavailable on a healthy connection. The sending device already has its own gateway's acknowledgement, so only the reset can inform it.
- **Takeovers.** A partner can die just before or just after it injects a frame, with nothing else different. A standby that repeats the frame duplicates a trip in one run, and one that does not loses it in the other.
  That forces some loss, but not 120 ms of it: a shorter timeout would lose less, and turn more stalls into takeovers.
- **The takeover of up to 2 s.** A wildcard standby whose heartbeats lose their carrier cannot tell a dead partner from its own isolation ([U1](U1-wildcard-standby-displaces-partner.md)), so it waits for the relays, which keep a receiver for 1 s.
  Faster pings could shorten that; they were not built. `wildcard_standby_replaces_a_partner_that_lost_power_within_120_ms` is the expected failure.

The repeated takeovers with a cut heartbeat path are fixed (`2.14-gateway-pair.md`).
