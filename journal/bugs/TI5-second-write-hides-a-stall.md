# TI5: a second write hid a TCP command that had waited for a gateway's stall

- **Found by** a model tester, before release. The command reached the device after its bound, with no alarm.
- **Cause.** The kernel reports only the age of a socket's latest data, so the check is valid only right after the stall.
- **First fix, incomplete.** The check also preceded each wait for a token. A connection that was already waiting for a token, for its announcement or in the listener's queue still checked too late.
  Its test stopped reaching that wait, because the check before the announcement caught the command first.
- **Fix.** A waiting connection checks its socket every 5 ms, so its timer is due when any stall ends. A stall ends the wait for a permit, which makes the listener empty its queue at once and check each connection.
- **Same place.** Each connection above the limit of 32 blocked the accepts for its own 5 s. Those in the listener's queue now share one timeout, which each permit restarts.
- **Tests.** `test_command_that_waits_for_a_token_after_a_pause_is_discarded`, `stall_resets_a_stream_that_was_already_waiting_for_a_token`, `stall_resets_connections_that_wait_for_their_announcement_or_accept` and `connections_above_the_limit_share_one_timeout`. All fail without the fix.
- **Cost.** Three system calls for each event of a stream without a backlog, and each 5 ms while it waits for a token. After a stall that outlasts the bound, connections above the limit are reset without their wait.
- **Rejected.** A task for each waiting connection would hold a descriptor for each, and would reset a burst of short connections that the listener's queue now paces.
- **Open.** Data of a device that writes ahead of the flow is a backlog, whose bound starts at the gateway's read, so a stall resets no such stream. `stall_resets_a_stream_whose_device_writes_ahead_of_the_flow` is the expected failure.
