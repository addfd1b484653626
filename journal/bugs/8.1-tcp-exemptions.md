# 8.1, 8.8: TCP data was stale or confirmed without the device, and healthy devices raised alarms

Found by model testers on 0.8.0. [L3](L3-resumed-tcp-reader-is-reset.md), [TQ1](TQ1-confirmed-after-earlier-backpressure.md) and
[TQ4](TQ4-late-data-behind-a-slow-line.md) had each added an exemption that was measured in time.

## The exemption for backpressure never ended (8.1)

- **Showed as** commands up to 5 s old after an outage of 3 s, 20 s after the device had paused once. After a lasting cut, lost data was `confirmed`.
- **Cause.** Any check without progress renewed the time of the last backpressure, and backpressure confirmed everything queued.
- **Rule.** An exemption belongs to a range of bytes: those queued while the window was closed. It ends when they are acknowledged. Later bytes inherit
  the backlog's delay, which may only shrink. Only an acknowledgement confirms, and not for bytes that were still unsent, or in the backlog, at the end of their bound.
- **Deleted.** `backpressure_time`, `window_backlog_time`, and the confirmation by backpressure.
- **Result.** The tester's script: a reset 0.46 s after the cut and no stale record; 0.44 s with 5 s between pause and cut; 0.45 s without the pause.
- **Test.** `bound_applies_again_once_the_backlog_is_acknowledged`, in virtual time.

Data behind a closed window is now `unconfirmed`, and a slow reader must still raise no alarm at the sending gateway.

| Option | Verdict |
|---|---|
| Count a segment as consumed only when the device acknowledges it | Not built. A delayed acknowledgement would then throttle the window of 64 segments |
| Raise the alarm only if the stream is later reset | Not built. A small window behind a slow line would deliver everything late with no alarm |
| One bit in the segment header says that the device has paused | Kept. The sender skips the alarm for the messages of that time, unless the stream has failed |

## A delayed acknowledgement raised alarms (8.8)

Linux retransmits after about 204 ms, and RFC 1122 lets a device wait 500 ms. Each retransmission after the bound counted as late data.
It now does unless the answer shows that the device already had the data:

| Device | Evidence of a duplicate |
|---|---|
| Any | The acknowledgement came less than a round trip after the retransmission |
| With SACK | A D-SACK (`tcpi_dsack_dups`) |
| Without SACK | An immediate acknowledgement without data, unless the device's last four were immediate anyway |

- **Not built.** `TCP_RTO_MIN_US` would move the retransmission inside the bound. It needs Linux 6.15, and the timeout grows again with each backoff or delayed sample.
- **Cost.** A device without SACK that acknowledges at once, and loses a segment before it has shown that four times, gets that segment about 200 ms late with no alarm.
  A device with SACK but without D-SACK still raises the false alarm.
- **Test.** `retransmission_is_late_unless_the_answer_shows_a_duplicate`.

## Short stalls were added up (8.8)

A stall that began soon after another was merged with it, without limit, although the sockets had been read between them. That reset TCP connections, and
aged frames and datagrams too. The last 64 stalls are now kept apart. **Test:** `short_stalls_are_not_added_up`.

## The daemons' own faults (8.8)

- `anstream`'s `eprintln!` ignores a closed pipe, but panics on a full device. That aborted the gateway and the console, and the error exit of every daemon. The gateway's crate
  now denies the print macros. **Test:** `test_full_log_device_stops_no_daemon`, which fails on 0.8.0.
- The thread that closes a raw socket inherited `SCHED_FIFO` 49. **Test:** `test_other_threads_have_normal_priority`, which fails on 0.8.0.
