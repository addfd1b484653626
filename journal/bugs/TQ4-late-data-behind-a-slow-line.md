# TQ4: behind a slow line, TCP data reached the device after its bound, with no reset

- **Found by** a model tester. At 40 kB/s into a 128 kbit/s line, 375 of 400 records were older than twice the bound, the oldest 3.7 s. The device's gateway raised nothing. **Partly fixed.**
- **Cause.** Any acknowledgement restarted the timer, so the delay could grow until the kernel's buffers were full.
- **Fix.** Each write has a deadline: its bound, and at least 500 ms, plus the minimum round-trip time. The smoothed one would grow with the line's queue. An overdue write discards the rest, resets both connections and raises alarms.
  Writes are exempt while more bytes are pending than the device's receive window holds, then for 8 s, and until the stream has caught up. A slow reader therefore still gets every byte.
- **Result.** In the same case the connection is reset with alarms. 116 records were still late, the oldest 1.3 s.
- **Cost.** A bulk transfer over a line that is slower than its flow is now reset; it used to complete late. 60 kB over that line complete with no alarm at `peak_messages_per_second = 45`.
- **Open,** as a part of [K4](K4-confirmed-before-the-device.md). Data that has left the host cannot be recalled, and for 500 ms a queue looks like a delayed acknowledgement.
  A device with a small window behind a slow line looks like a slow reader: it gets every byte late, and the sender raises `message_failed`.
- **Not built.** Blocking the writer at the line's rate needs a variable window in the gateways' protocol. The fixed 64 segments take over 1 s on that line.
- **Tests.** `data_behind_a_slow_line_is_not_delivered_after_its_bound` was the expected failure. `steady_stream_is_overdue_only_if_the_line_delays_it` and `deadlines_apply_again_once_the_stream_has_caught_up_after_backpressure` cover the exemptions.
  `stream_behind_a_slow_line_is_reset_before_any_data_is_late` is the remainder's expected failure.
- The allowance for the acknowledgement is two round trips since [TU1](TU1-reset-in-slow-start.md).
