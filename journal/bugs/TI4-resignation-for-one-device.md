# TI4: without heartbeats, one offline RTU cost 0.3 to 0.5 s of trips

- **Found by** a model tester, before release.
- **Cause.** The rule of [U10](U10-standby-behind-failed-switch.md) ignored the services' weights.
- **Fix.** The services with unreachable devices must outweigh the others.
- **Test.** `test_unreachable_device_does_not_outweigh_a_goose_service`, which fails with the fix reverted. It first counted the `standby` alarms, to which a host stall can add one; it now reads their causes.
