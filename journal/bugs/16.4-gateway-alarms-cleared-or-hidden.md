# A gateway's alarms were cleared while they held, hidden, or notified once for several faults

- **Found by** a model tester and a model's review. A gateway that froze for 25 s got `cleared` and a second `raised`. Behind 70 silent publishers, 42 rejected trips got no notification. Three LAN faults during a cut got one.
- **Cause.** The console took an alarm's absence for its end, while the relay dropped a list after 15 s or cut it to an equal share. The gateway listed the oldest 63, and kept one occurrence for each service, kind and device.
- **Fix.** See [the design](../alarm-evidence.md). The siblings: a closed socket cleared `device_silent` at a LAN fault, a changed row or a handover; a relay's report that omits circuits or failed flows cleared their alarms.
- **Test.** Those of `alarms/tests/gateways.rs` in the console, and `cut_report_clears_nothing_and_has_an_alarm_for_its_omitted_failures`.
- **Cost.** A list has up to 256 entries instead of 64, and a gateway also repeats an empty one every 5 s. Two fields are gated by cluster version 5; the gateway, its home, the console and its relay need this release.
