# 19.51: a paused client fenced its successor

- **Found by** a model tester, on 0.12.0. After a pause of 25 s, the old sender and receiver took the flow and the trips back.
- **Cause.** `LocalRank::handle_fence` converted the session's start with the present offset, which moved it later by the pause.
- **Fix.** The start is corrected by the rises of the offset since then. Senders and receivers share that function.
- **Wrong guess.** I first took every rise for a pause. `replaced_sessions_stay_fenced_when_they_return_to_restarted_homes` failed: a relay that returns on a host with a longer uptime
  looks the same, and a successor with a wrong wall clock must still win there. Of the two possible starts, the session now takes the one that is closer to what the generations state.
- **Not built.** The host's boot identifier in `Attached` would tell the two apart without wall clocks.
- **Test.** `paused_client_does_not_fence_its_successor`.
- **Open (CP2).** The old session still wins if the relay's host has also rebooted, since nothing then measures the pause, or if the successor's wall clock is behind by over half of the pause.
  `paused_client_does_not_fence_its_successor_at_a_rebooted_relay` is the expected failure.
