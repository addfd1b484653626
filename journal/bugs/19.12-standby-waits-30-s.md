# 19.12: a new standby waited 30 s, and its alarm covered 2 s

**Found by** a model tester of 0.12.0. The model of the pair found the last row.

| How it showed | Cause | Fix |
|---|---|---|
| With a home down, a `SIGTERM` 50 ms after the standby's start left no active gateway for 30 s | The only heartbeats had no echo, which counted as a failed path for good, and the relays could not tell | Their end counts like that of any heartbeats after 0.36 s, unless a relay has a receiver |
| The active gateway offered no handover then | It had not yet accepted a heartbeat of the standby | Any recent datagram from the partner's address is enough for an offer |
| The alarms counted 100 of 1,200 lost trips | The standby kept 2 s of frames | It also counts the earlier ones, and the gap starts when the partner or its receiver was last seen |
| One gateway of each pair took 360 ms, not 120, to replace a partner without relays | It deferred to the other's heartbeats as at a common start | It does not defer to a partner that has claimed the role |

**Tests.** `standby_replaces_a_partner_that_stops_before_its_first_echo_although_a_home_is_down`, `ranges_count_every_message_of_a_long_gap` and `standby_replaces_a_failed_gateway_after_the_takeover_timeout`.

**Cost.** A gateway that stops waits up to 0.5 s for a standby that is just starting.
