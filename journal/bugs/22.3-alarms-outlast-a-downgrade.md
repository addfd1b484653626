# 22.3: a gateway's alarms stay raised after it goes back to an earlier release (open)

- **Found by** a model tester, before the release, in 2 of 2 runs with release 0.12.0. It is a regression from the fix of 16.4.
- **Cause.** An alarm now ends only on [evidence](../alarm-evidence.md), and the earlier gateway's list does not give it.
- **No fix was tried.** The fix of 16.4 stays, since alarms that cleared while their fault held were worse. Restarting the console 5 minutes after the downgrade clears them, which the tester verified. There is no expected-failure test.
