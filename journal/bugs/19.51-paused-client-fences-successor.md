# 19.51: a paused client fenced its successor

- **Found by** a model tester, on 0.12.0. After a pause of 25 s, the old sender and receiver took the flow and the trips back.
- **Cause.** `LocalRank::handle_fence` converted the session's start with the present offset, which moved it later by the pause.
- **Fix.** The start is corrected by the rises of the offset since then. Senders and receivers share that function.
- **Wrong guess.** I first took every rise for a pause. `replaced_sessions_stay_fenced_when_they_return_to_restarted_homes` failed: a relay that returns on a host with a longer uptime
  looks the same, and a successor with a wrong wall clock must still win there. Of the two possible starts, the session now takes the one that is closer to what the generations state.
- **Test.** `paused_client_does_not_fence_its_successor`.

## A rebooted relay, and a successor whose wall clock is behind (CP2)

- **Cause.** After a reboot of the relay's host, nothing measured the pause. And without one, the client could not tell its pause from such a reboot, so it let a wrong wall clock decide.
- **Fix.** `Attached` states the relay's wall clock less its own clock. If that is unchanged, or the connection has lasted, a rise of the offset is a proven pause and always counts.
  Otherwise the change gives a third possible start, by the relay's wall clock, and the generations choose as before.
- **Tests.** `paused_client_does_not_fence_its_successor_at_a_rebooted_relay`, which was the expected failure, and `paused_client_does_not_fence_a_successor_whose_wall_clock_is_behind`. Both fail without the field.
  The first now restarts the relays. Its old form set the clock of a running relay back, which kept the successor waiting on that relay's timers.
- **Cost.** One optional field, which both the library and the relay need. If a relay's wall clock steps forward between two connections, a successor whose own wall clock is behind by over half of that step can lose to a predecessor that it has never met.
- **Failed attempt.** I dated a pause by the last round trip before it, so that it could not count for a session that starts after it. That missed every session younger than one ping interval, and only young sessions can fence a successor this way.
- **Rejected.** A boot identifier shows a reboot, but does not measure a pause across it.
- **Open.** The pause ends at a relay that has rebooted, and its wall clock or the successor's is wrong by about the pause. No fix exists: take a client that really started that much later, with a wall clock that is behind, and ran throughout.
  It must win, and it has the same clocks and messages. `paused_client_does_not_fence_its_successor_at_a_relay_that_rebooted_with_a_wrong_wall_clock` is the expected failure.
