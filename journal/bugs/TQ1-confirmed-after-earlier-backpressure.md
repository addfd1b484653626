# TQ1: after one pause of a device, TCP data that it never got was confirmed

- **Found by** a model tester, in the fix of [K4](K4-confirmed-before-the-device.md). 117 of 118 messages were confirmed after a cut, 12 s after the pause.
- **Cause.** Backpressure counted until no byte was pending, which never happens in a steady stream.
- **Fix.** Only a check that sees backpressure confirms the data that is queued at that time.
- **Test.** `backpressure_ends_with_the_open_window_although_bytes_stay_pending`.
