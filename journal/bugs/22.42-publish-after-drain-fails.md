# 22.42: an unchanged `publish` failed while a drained relay was stopped

- **Found by** a model tester, before release 0.14.0. After `drain` and the relay's stop, `configure` and `publish` of the unchanged inventory waited for `--wait-s` and exited 1. Release 0.13.0 exited 0.
- **Cause.** Since [17.3](17.3-publish-exit-status.md), a repeated `publish` without the record of its version checks every link. `drain` and `upgrade finalize` wrote a version and no record.
- **Fix.** They write an empty record, since they change no line.
- **Test.** `undoing_a_drain_returns_the_relay_to_route_search` checks the record.
- **Cost.** None.
