# LD4: a restarted planner had no alternate key

- **Found by** a model that read the fix of [V6](V6-key-rotation-disconnects-slow-relay.md), and reproduced in virtual time. After a rotation of its key and a restart, a planner served no relay that lacked the version.
- **Cause.** It kept the replaced key only in memory.
- **Fix.** A starting planner reads its key directory, as a relay does.
- **Test.** `planner_that_restarts_with_a_rotated_key_serves_the_relays_that_lack_the_version`.
- **Cost.** None.
