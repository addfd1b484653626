# TQ4: behind a slow line, TCP data reaches the device after its bound

- **Found by** a model tester. At 40 kB/s into a 128 kbit/s line, 375 of 400 records were older than twice the bound, and the connection was not reset. **Open**, as a part of [K4](K4-confirmed-before-the-device.md).
- **Cause.** Any acknowledgement restarts the timer, and the kernel queues what the line cannot carry.
- **What changed.** That data used to be `confirmed` with no alarm. Since K4's fix, the sending gateway raises `message_failed` for what is not acknowledged within 510 ms.
- **Not built.** A reset when the oldest data is overdue would end every bulk transfer over such a line, although the device never stops acknowledging. The gateway cannot tell a command from bulk data.
- **Test.** `data_behind_a_slow_line_is_not_delivered_after_its_bound` is the expected failure.
