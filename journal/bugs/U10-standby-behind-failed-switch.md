# U10: a standby that lost its LAN but not its carrier took over for good

Found by a model tester on 0.6.0. All trips were lost for the 40 s observed, and the incoming ones were `confirmed`.

- **Cause.** To the standby this looks like a dead partner, and the partner then defers to the relays.
- **Fix.** **Partial.** A gateway resigns if the GOOSE publishers that it heard before its takeover all miss their `timeAllowedToLive`. Open: the loss until then, and pairs without publishers.
- **Test.** `test_standby_behind_a_failed_switch_returns_the_role`; `test_standby_behind_a_failed_switch_never_takes_over` is the expected failure.
- **Cost.** If the partner and all publishers fail together, the new active gateway stops once for 2 s.
- **Rejected.** Asking the relays before every takeover: an active gateway behind a failed switch would then never be replaced, and a paused one only after 1 s.
