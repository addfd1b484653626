# 8.6: `flatwire send` and `receive` fenced a running gateway

- **Found by** a model tester. `receive` on a gateway's endpoint took and confirmed 95 of 95 real trips.
- **Cause.** The later session always won, and a command for a quick test starts a session like any other client.
- **Fix.** A rank has a kind. A protected session outranks a yielding one, and the commands yield unless they get `--force`. The rule is part of
  `SessionRank::outranks`, so every existing exchange between the homes applies it, and there is no look beforehand that a start could overtake.
  A home admits a yielding session over a protected one that has disconnected. That one fences it when it returns.
- **Tests.** `protected_sessions.rs` in `flatwire-edge`, with each combination of homes, and `send_and_receive_displace_a_protected_client_only_with_force`.
- **Rejected: a flag that means "refuse if anyone is connected", with the usual rank.** A home that the gateway does not reach at that moment admits
  the command and keeps its later rank. It would then fence the gateway at its return, although the command was refused at the other home.
- **Rejected: protecting every session.** Existing procedures replace a `receive` by another, and take a flow from a test program with `send`.
  So gateways and the libraries' receivers are protected, and an application's senders only with `protect_senders`. Python has no such option yet.
- **Limit.** If the homes have no path between them and the command reaches only the one that the gateway lacks, both run. Senders then prefer
  the gateway while a route to it is in service.
