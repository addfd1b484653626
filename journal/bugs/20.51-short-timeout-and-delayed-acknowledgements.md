# 20.51 and 20.52: the short retransmission timeout harms some devices that delay acknowledgements

Found by a model tester before the release, with emulated TCP stacks that lose nothing. Regressions of the fix of [11.9](11.9-late-commands.md). **Open.**

Each device got about 150 frames in 25 s, singly and in bursts of up to six, with the `iec104` profile and CUBIC. It delayed acknowledgements by up to 200 ms. On 0.12.0 none had a reset or an alarm.

| Device | Result |
|---|---|
| Acknowledges every second segment at once, on a LAN | No reset or alarm |
| 20.51: acknowledges small segments only on its timer, as 4.4BSD does | A reset about every 15 to 25 s; fewer with timestamps or D-SACK |
| 20.52: has no D-SACK, and takes 20 to 50 ms to receive a segment | 12 to 33 `device_error`, and as many `message_failed` or more |
| 20.52: has neither D-SACK nor timestamps, and the gateway's host uses BBR | One to four of each |
| 20.52: has no SACK, delays by 250 ms or more, and the class is `telemetry` | One of each for a connection, on any kernel |
| Those of the second and third row, with the `mms` profile's bound of 250 ms | No reset or alarm |

**Cause.** The needless retransmissions shrink the congestion window to two segments, and each delayed acknowledgement that precedes one raises the timeout, until it exceeds the bound.
A burst's third command then waits for the device's timer, and is discarded as unsent (20.51). Or a retransmission falls between the bound and that timer, and looks like a late command (20.52).
With BBR the timeout also doubles, because `TCP_THIN_LINEAR_TIMEOUTS` needs a finite slow-start threshold. In the `telemetry` case, no delay has been observed yet that would excuse the first retransmission.

| Attempt | Result |
|---|---|
| Reno for command sockets, tried through the route | Ends the doubling and its alarms, but brings the resets to hosts with BBR |
| Restore the minimum of 200 ms after a late retransmission | Built and removed. The timeout stayed at 140 to 190 ms, with 2 to 14 alarms in 40 s: a higher minimum only stops the decay of the kernel's variance |
| Excuse a late retransmission after earlier ones | Not built. Commands that are lost in a row look the same, and would be `confirmed` although late |
| Let an unsent command wait for the delayed acknowledgement | Not built. It would reach the device late |
| Use the default timeout for a service's later connections | Not built. One overloaded line would end the timely retransmissions until a restart |

No case confirms a late command. A deadline above the device's delay avoids both.
The fix of 11.9 stays, because that bug was worse: any device could execute a command after its bound, with a confirmation and no alarm.

## 20.52: trusting an immediate acknowledgement

[The patch](../gateway-attempts.patch) takes an immediate acknowledgement for proof of a duplicate until the device has sent a D-SACK. That ends the false alarm of `duplicate_is_not_late_if_the_device_sends_no_d_sack`, the expected failure.
It also confirms the late command of `retransmission_is_late_unless_the_answer_shows_a_duplicate`, whose first copy was lost, and was rejected.

Without D-SACK and timestamps, no rule does better. A device that had the first copy answers the second at once, and one that lacked it may too: its timer may be due, or it may be in quick-acknowledgement mode.
The two acknowledgements are equal, so the gateway raises a false alarm in one run or confirms a late command in the other.
With timestamps, the echoed value can tell them apart. `TCP_INFO` does not give it, so that needs a capture of each connection; it was not built.
