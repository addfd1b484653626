# 21.10: a handover replayed or lost packets beside a restart or a publication

**Found by** a model tester of 0.13.0. No case needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| Both gateways of a pair restarted within 0.12 s: GOOSE states 158 to 161 arrived twice, in 8 of 8 runs | The successor began its own handover before it had read the overlap, and the recording replaced its position. The fence of a takeover was replaced too | `Mode::Recording` keeps the previous mode, which still decides |
| The active gateway applied a version during its offer: up to 0.3 s of new states were lost with no alarm | The successor waited for the version of the offer | The predecessor keeps that version until it exits, and its heartbeats state it |
| The standby already had a version that renamed a row: four states arrived twice | A packet's identity covers its row's name, so no listed packet matched | With a later table, a sender without listed packets is `Uncertain` until 50 ms after the export |

**Rejected.** An identity without the name needs a new format, and a row can change its flow too. Refusing the handover would cost all rows a takeover.

**Tests.** `gateway_that_stops_right_after_becoming_active_repeats_no_packet` and `row_that_a_later_table_has_renamed_repeats_no_packet`. The second row has no test in CI, since it needs a signal within 0.1 s of a poll; the tester's script passes.

**Cost.** In a handover to a later table, a sender that was quiet since the offer loses its packets of those 50 ms, with an alarm.
