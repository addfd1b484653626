# Q2: a TCP command reached its device 6.8 s late, with no alarm

Found by a model tester who read the fix of L3.

- **Cause.** The timeout of 8 s applied for 8 s after any backpressure, also to a command on an idle connection.
- **Fix.** It ends once the device has acknowledged everything.
- **Test.** `bound_applies_again_once_the_backlog_is_acknowledged`.
