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

## A backlog was still sent after a stall

- **Found by** a model reviewer. With writes of up to 3,000 bytes, commands arrived 1.5 s old after a stall of 1.2 s.
- **Cause.** Any read that filled its message exempted the stream from the check, as if the far device had applied backpressure.
- **Fix.** Only a full window of 64 segments exempts a stream, until a read empties its socket. Such data belongs to the closed-window case of [K4](K4-confirmed-before-the-device.md).
- **Cost.** A stall of the sending gateway that outlasts the bound now resets a bulk transfer, as a stall of the receiving one always did.
- **Tests.** `stall_resets_a_stream_whose_device_writes_ahead_of_the_flow` fails without the fix. As an expected failure it had unlimited tokens, so it filled the window; it now waits for a token. `stall_does_not_reset_a_backlog_behind_a_full_window` covers the exemption.
