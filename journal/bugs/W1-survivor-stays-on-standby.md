# W1, W2, W3: a pair's only running gateway stayed on standby

Found by a model tester who read the fixes of U1, U6 and U10, before their release.

| ID | How it showed | Cause | Fix and test |
|---|---|---|---|
| W1 | After a switch's restart it never took over, or only after 30 s | U6's first fix made it wait like an isolated standby, whatever the relays said | The resignation only waits for a relay: `resignation_without_a_relay_ends_soon_after_one_answers` |
| W3 | With one home down it started after 30 s | U1's first fix used the wait for a failed heartbeat path | It waits 2 s, unless the relays know a receiver: `standby_that_may_be_isolated_waits_only_for_a_known_receiver` |
| W2 | It resigned for 2 s after its partner and the only publisher lost power together | That looks exactly like U10 | Since 0.8.0 the relays tell the two apart: see [U10](U10-standby-behind-failed-switch.md) |
