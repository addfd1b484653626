# U10, W2: a standby that lost its LAN but not its carrier took over for good

Found by a model tester on 0.6.0. All trips were lost for the 40 s observed, and the incoming ones were `confirmed`.

- **Cause.** To the standby this looks like a dead partner, and the partner then defers to the relays.
- **Partial fix.** A gateway resigns if the GOOSE publishers that it heard before its takeover all miss their `timeAllowedToLive`, or if none of its `connect` devices answers address resolution.
- **W2.** The first rule also stopped a survivor for 2 s when its partner and the publishers lost power together. `Pong` now says whether the endpoint has another live client, and a gateway does not resign to a partner that is gone.
  With a home down the relays cannot tell, and it still does.
- **Tests.** `test_standby_behind_a_failed_switch_returns_the_role`, `test_standby_that_reaches_no_device_returns_the_role` and `test_survivor_stays_active_if_its_partner_and_the_publishers_fail_together`.
  `test_standby_behind_a_failed_switch_never_takes_over` is the expected failure.
- **Cost.** One field in `Pong`. A resignation for silent devices comes at least 1.5 s after the takeover. If the heartbeat path and all `connect` devices have failed, each gateway resigns once.

## The takeover itself cannot be avoided

Take two runs in which the heartbeats stop at the same instant, both gateways keep their carrier and their relays, and no device sends for the next 120 ms; GOOSE devices answer no probe.
In one, the active gateway's switch has failed, and in the other the standby's. The standby receives the same input in both. It must take over within 120 ms in the first and must not in the second, so any rule fails in one.
Waiting for a publisher's frame before the takeover would move the loss to the first run, without limit at a site that only receives.

## Nor can the remainders be decided

- **No publisher and no `connect` device.** The two runs above then stay equal for as long as no device sends. `test_isolated_standby_returns_the_role_without_publishers_or_devices` is the expected failure.
- **W2 with a home down.** One failed switch can leave the standby with one home, and its partner with the other home and the publishers. The standby's input is the same as when partner, publishers and that home have died. It must resign in the first run.

## Fixed: a third client of the endpoint looked like the partner

- **Found by** a model fixer. The survivor stopped once for 2 s.
- **Cause.** A relay counted the pings of every other client.
- **Fix.** It counts their `GetEndpointKey` requests, which only the gateways of a pair send, four times a second, as in 0.7.0. A program that calls `poll_endpoint_keys` still looks like a gateway.
- **Wrong guess.** An earlier analysis held that this needs a new field in `Attach`.
- **Test.** `test_survivor_stays_active_beside_a_third_client`, formerly the expected failure.
