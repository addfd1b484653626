# U1: a standby without a cable kept the active role

Found by a model tester on 0.6.0. With wildcard `listen` addresses, pulling the standby's cable stopped the pair until the cable returned.

- **Cause.** A wildcard port with no device has no fault, so the failed heartbeat interface counted for nothing.
- **Fix.** While that interface is down and no service is known to work, a standby asks the relays. A gateway that took over before it saw the fault resigns once.
- **Test.** `test_wildcard_standby_without_its_heartbeat_interface_asks_the_relays`.
- **Cost.** If the heartbeats have a direct cable, such a pair replaces a partner that lost power within 2 s, not 120 ms. An active gateway that has never had a device stops for 2 s when that cable fails.
- **Rejected.** Counting the fault as isolation: with a direct cable, no standby would replace a partner that lost power.
