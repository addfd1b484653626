# K21: any host on the LAN could forge a gateway pair's heartbeats

Found by reading. A forged `active` prevented every takeover, and a forged fault weight forced one.

- **Fix.** Each home derives a key for the endpoint from the two homes' static keys, so both give the same one with no message between them.
  An HMAC covers each heartbeat, its nonce, and an echo of the receiver's nonce.
- **Tests.** `test_forged_heartbeats_do_not_prevent_a_takeover`, `test_gateways_at_different_homes_accept_each_other`, `authentication.rs`, `endpoint_keys.rs`.
- **Failed attempt.** An optional `key_file` left the default open. It also required a recent echo in every heartbeat, so a failure of the standby's
  direction alone caused a false takeover, as a model tester saw. One recent echo now validates a session. A standby that has had none asks the relays.
- **Cost.** Four key requests a second to each home. A pair needs relays of 0.6.0, and does not hear a partner of 0.5.0.
- **Remains.** Replays to a standby that has not yet heard its partner make it rely on the relays, which takes up to 2 s. A revoked client
  knows the key until a home's key is rotated. No key helps against a host that floods or cuts the LAN.
