# 11.9: a command reached its device after its bound

Found by a model that read the journal and the manual of 0.12.0. Every test of `test_late_commands.py` fails on 0.12.0.
**Partly fixed.** [The design entry](../late-commands.md) has the options.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A TCP command that was lost once arrived after 200 ms, with a bound of 100 ms | Linux's minimum retransmission timeout | From Linux 6.15 that is a fifth of the deadline, without backoff, on connecting and accepted sockets | `test_lost_command_is_retransmitted_within_its_bound` |
| After an outage of 120 ms, the retransmission delivered it | The gateway waited 300 ms | A command that the device evidently lacks at the end of its bound resets the connection | `test_command_that_is_lost_for_its_bound_is_not_retransmitted`, `command_expires_only_if_the_device_evidently_lacks_it` |
| A device without SACK got it late, `confirmed` and with no alarm | A device was presumed to delay its acknowledgements, so its immediate answer counted as a duplicate's | Only an observed delay excuses a retransmission | `retransmission_is_late_unless_the_answer_shows_a_duplicate` |
| Behind a slow line, commands were late for long before the reset (K4) | Every write got 500 ms for a delayed acknowledgement | An acknowledgement that omits an expired command resets at once: in the test at 210 ms, not 1,010 ms | `stream_behind_a_slow_line_is_reset_before_any_data_is_late`, which was an expected failure |
| Data behind a closed window was late with no alarm | Backpressure suppressed the sender's alarm for every class | A `trip` is discarded. Other classes, except `other`, raise alarms at both gateways | `test_command_behind_a_closed_window_is_discarded_or_reported` |
| By reading: data that the kernel sent late during a stall of the gateway was `confirmed` | Only a poll could see it unsent | The time of the last transmission decides | `payload_that_the_kernel_sent_late_during_a_stall_is_not_confirmed` |
| Every frame and datagram for a congested port left it late | Each was queued regardless | None is queued behind one that is past its bound (GOOSE, UDP and multicast) | `test_no_packet_is_queued_behind_an_overdue_one` |
| A datagram that the queue dropped was `confirmed`, if its socket had seen no transmit timestamp for that device | Its release counted as its departure | It counts only if no queue of the host has dropped a packet meanwhile | `test_datagram_that_the_queue_drops_is_not_confirmed` |

The sender's `message_failed` now says that an `unconfirmed` message may be lost or late.

## Measured

One run each on real processes, with the `iec104` profile and a Linux device. Two values are the results with SACK and timestamps, and then without.

| Case | 0.12.0 | Fixed |
|---|---|---|
| The device loses data for 130 ms | The command is 223 ms old, with alarms; 220 ms old, **with none** | Reset, and nothing is late |
| 40 kB/s into a line of 128 kbit/s | 113 and 131 records are late, the oldest 1.2 s | 16 and 19, the oldest 0.29 s |
| 10 kB/s on that line; 20 kB/s or a transfer of 60 kB on a fast one | No reset or alarm | The same |
| A device pauses for 4 s, and its line is cut 20 s later; bound 300 ms, round trip 60 ms | Not run | The pause raises alarms and no reset. The cut resets after 0.62 s in one run, on busy cores, and 0.32 s in another |
| 25 commands, every second of which the device acknowledges after 40 ms | The device gets 40 segments | 52, with no reset or alarm |

## Costs

- A LAN outage that outlasts a command's bound resets its connection; that took 300 ms. So does a device that answers no duplicate within the bound, or whose acknowledgements wait as long in its own line's queue.
- A device that delays an acknowledgement for over a fifth of the deadline gets a duplicate segment. So does one behind a line that takes as long for one segment.
- Before Linux 6.15, a device without SACK that delays acknowledgements for over 200 ms raises a false `device_error` for the first one or two commands of a connection.
- A slow reader raises alarms unless its class is `other`, and is reset if it is `trip`.
- A frame is refused behind an overdue one even if the queue then clears within its bound.
- A datagram that waits in the kernel, for a device that has given no timestamp, costs two netlink dumps. It is `unconfirmed` if any other packet of the host is dropped meanwhile.

## Open, as row K4

Each raises an alarm at both gateways, except the last.

- The frames and datagrams that enter a congested port's queue within one bound of the first still leave it late.
- Before Linux 6.15, or if the device's acknowledgements have raised the timeout above the bound, the first retransmission is late.
- `control` data behind a closed or small window is late: `control_data_behind_a_closed_window_is_discarded` is the expected failure.
- What is in a slow line's queue at the reset is late.
- A frame is confirmed until the adapter reports a pulled cable; [the argument](K4-confirmed-before-the-device.md#what-a-gateway-cannot-know) stands.
