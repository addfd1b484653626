# 2.14, K4, C7: a gateway pair takes over late or wrongly

Found by model testers (`gateway/*`). Tests: `test_pairs.py`, `redundancy.rs`, `config/service.rs`.

| How it showed | Cause | Fix |
|---|---|---|
| A takeover took 4.5 s after the relays fell silent | The gateway claimed its role until the connections ended | It claims it only while a home answers |
| Both gateways listened | Only a relay's fence ended the role | A gateway without relays yields once its partner has claimed the role for 1.5 s |
| A used heartbeat port ended the process | It was bound once | It is retried in every interval |
| A receive-only trip service had no weight | The class was read from the outgoing flow | The service keeps it |
| With the heartbeat path cut, the roles changed every 30 s (K4); a dead partner was replaced only after 30 s (C7) | One timer had to serve both cases | `Pong` says whether the endpoint has a live receiver |

- **Cost.** A standby keeps a connection to each home. A relay stall of 0.4 s at both homes now causes a takeover. An active gateway that has no partner and
  loses most of its LAN stops for up to 2 s, once, because a standby that hears no heartbeats has no other way to learn of that fault.
- **Rejected.** Sending the heartbeats through the relays would authenticate them with no key, but a switch port that fails with its carrier up would then cause no takeover.
- **Remains.** Gateways that share no home still change roles every 30 s without heartbeats.
