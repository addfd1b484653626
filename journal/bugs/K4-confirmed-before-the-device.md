# K4: a gateway confirms data that its device never gets

Known from the journal entry `gateway-faults`. **Partly fixed.** `test_known_issues.py` of the gateway shows the first row.

| Case | Why it remains | What limits it |
|---|---|---|
| A frame or datagram is confirmed until the adapter reports a pulled cable | GOOSE and UDP have no acknowledgement. Waiting for the carrier report takes up to 2 s, and the outcome is due 1 s after the bound | An alarm names the frames of the last 2 s |
| TCP data is confirmed while the device's receive window is closed | The device may take it at any later time, so no outcome that is due 1 s after the bound is true | If the device stops answering, the connection is reset, and an alarm counts the bytes |
| A takeover loses about 120 ms of frames | The standby has them, but they are older than their bound of 40 ms, and it cannot tell which its partner has sent | An alarm names them |

## Fixed: TCP data was confirmed before the device acknowledged it

- **Cause.** The outcome was given when a stream's queue took the message, even if the connection to the device never opened.
- **Fix.** The gateway still takes the message within its bound, but confirms it only when the kernel shows the device's acknowledgement. It waits until the bound ends, and at least 510 ms, which covers the longest delayed acknowledgement.
  Otherwise, and after a retransmission past the bound, it gives no statement, and the sending gateway raises `message_failed` with `unconfirmed`.
- **Wrong guess.** An earlier analysis held that the receipt is due within the bound. Only taking the message is; the sender waits another 850 ms.
- **Tests.** `test_command_is_not_confirmed_unless_the_device_acknowledges_it` failed before. `stalled_reader_blocks_its_writer_and_no_other_stream` checks that backpressure raises no false alarm.
- **Cost.** A receipt for TCP data comes 10 ms later, plus the device's delay; the data itself is not delayed. The event log's `age_us` of a TCP service with class `trip` includes that time.
  Outcomes leave in their order, since receipts are booked for runs of messages, so a silent device delays those of its service's other connections by up to that wait.

A planned restart loses nothing since 0.12.0: the gateway [hands over](../gateway-handover.md).

## What a gateway cannot know

- **Frames and datagrams.** Cut the cable between the switch and a device that only listens. The gateway's inputs are those of a run without the cut, for any length of time, so it confirms in both runs or in neither.
- **TCP.** An acknowledgement does not say when the data arrived, and behind a closed window none may come before the outcome is due. Leaving that data `unconfirmed` would raise alarms on every healthy transfer to a slow reader. `data_behind_a_closed_window_is_not_confirmed` is the expected failure.
- **Takeovers.** A partner can die just before or just after it injects a frame, with nothing else different. A standby that repeats the frame duplicates a trip in one run, and one that does not loses it in the other.
  That forces some loss, but not 120 ms of it: a shorter timeout would lose less, and turn more stalls into takeovers.
- **The takeover of up to 2 s.** A wildcard standby whose heartbeats lose their carrier cannot tell a dead partner from its own isolation ([U1](U1-wildcard-standby-displaces-partner.md)), so it waits for the relays, which keep a receiver for 1 s.
  Three such takeovers took 1.24 to 1.49 s. Faster pings could shorten that; they were not built. `wildcard_standby_replaces_a_partner_that_lost_power_within_120_ms` is the expected failure.

The repeated takeovers with a cut heartbeat path are fixed (`2.14-gateway-pair.md`).

## Fixed: a takeover lost unreadable frames with no alarm

A model tester found by reading that the standby recorded only frames with a readable `gocbRef`, although the active gateway carries encrypted and malformed ones too. It now records every frame with GOOSE's EtherType.
The test is `test_takeover_reports_lost_frames_whose_pdu_is_unreadable`.

## A shorter takeover timeout

Heartbeats were replayed with the wake-up delays of the two recordings in `flatwire-host-trace`: 621 host-seconds, whose longest stall is 56 ms.

| Interval | Timeout | False takeovers |
|---|---|---|
| 20 ms | 120 ms (today), 80 ms or 60 ms | 0 |
| 20 ms | 40 ms | 7 |
| 5 ms | 40 ms | 2 |
| 5 ms | 30 ms | 6 |
| 5 ms | 20 ms | 26 |

A frame survives a takeover only if the timeout and its trip together fit its bound of 40 ms. A timeout of 20 ms would replace a healthy gateway every 24 s on those hosts, and reset its TCP connections each time.
One of 60 ms would halve the loss and not end it, and is hardly above the longest stall of ten minutes. The timeout stays.

The TCP triggers have the same cause as the frames: the data has left the socket, or the peer's window decides. Linux has no call that withdraws a queued packet, and no gateway can withdraw one from a line.
