# 20.50: a change of users made a standby without relays active

Found by a model tester before the release. A regression of 0.13.0, whose heartbeat key changes with `users.csv` and with `upgrade finalize`. On 0.12.0 only a change of the homes or their keys could cause it.

**How it showed.** A standby had lost both relays, and a user was added. After 60 s both gateways were active. When the relays returned, the former standby fenced its healthy partner, and 20 trips were lost, with alarms.

**Cause.** The standby could not learn the new key. Its partner stopped adding the previous key's tag after 60 s, so the standby took the heartbeats for silence.

**Fix.** A gateway keeps the tag of the key that its partner last used, however many changes follow. It still accepts a replaced key for only 1 s, so a revoked client gains nothing, and `partner_lost` shows the outage.

**Test.** `partner_without_relays_accepts_heartbeats_after_any_number_of_key_changes`. On real processes the roles now stay, and no trip is lost.

**Cost.** Up to two more tags to compute for each heartbeat, whose size is unchanged.

**Remaining, by reading.** If the active gateway restarts during that outage, it has only the new key. Both are then active until the relays return and fence one.
