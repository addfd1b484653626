# The framing between gateways, and the probes

One format had to name a datagram's client ([GU1](bugs/GU1-udp-replies.md)), name the service on a shared flow, and carry probes. It enters each booking, and
the next release freezes it. [The manual](../crates/core/flatwire-edge/src/message_format.md#messages-between-gateways) has the bytes. The options were compared on paper.

## A trip has no header

| Option | Cost for the `goose` profile |
|---|---|
| A type and a service on every message, 5 bytes | 517 bytes are three fragments instead of two, and 261 two instead of one. The event log would have to parse the header |
| The same inside `max_message_bytes` | Frames of 508 to 512 bytes that cross today would be rejected |
| No header on a frame | Kept. A multicast address has an odd first byte, so the even ones are free as types. The frame's group, APPID and `gocbRef` select its service |

A segment has 5 bytes more, and a datagram 10 or 18. The largest datagram stays six fragments. A service is the hash of its name, and not an index, because two gateways
get a new table at different times: an index could send an RTU's command to its neighbor in that window.

## The answer to a probe is its outcome (GU2)

A stopped peer raised no alarm at an idle service, and a trip circuit stayed `protected` for 12 s.

| Option | Verdict |
|---|---|
| An answer message | A trip circuit often has no flow in the other direction, and each would need one |
| A flow of its own for the probes | It has other routes, so it says nothing about the circuit |
| The relays report that an endpoint has a receiver | It misses a mismatched service, a lost LAN and a route that loses records |
| `confirmed` or `not_delivered` for the probe | Kept. Receipts are already booked. The receiver watches the probes too, so both ends raise the alarm |

Three failed probes at two a second take at most 1.5 s, and the last outcome of a 40 ms flow 1.04 s more. One or two are no fault, since hosts stall.

- **Booking.** One more message in the burst: 9 instead of 8 for one control block. The rate of 10 a second is for a test of the circuit; 2 would do for the alarm. The GOOSE scheduler
  sees only the service's own contract, so its frames and the probes each conform, and their sum does too.
- **TCP books nothing,** since a segment waits for its token. Its circuits therefore stay valid. I first let every TCP flow probe; reading a test with 0.25 messages a second showed that the
  probes would take all its tokens, so a flow below 20 a second has none.
- **The event log skips probes.** Two a second would be 518,000 rows a day for each circuit at the two ends, and a stream holds 800,000. They begin with 8 fixed bytes, which no trip of another client is likely to.

**Tests:** `test_supervision.py`, and `stopped_peer_is_lost_within_3_s_at_either_probe_rate_and_a_short_stall_is_not` for the timing.
