# LD3: a rollback went unnoticed if the first leader failed at once

- **Found by** a model that read the fix of [K27](K27-rollback-with-cut-off-relays.md), and reproduced in virtual time. A relay that returned later kept a lost flow, with no reservation.
- **Cause.** Any append told a follower that the relays' verification was taken care of, also one from before `MarkUnverified`.
- **Fix.** A planner assumes that only once it has applied such a leader's first batch, or an append says so. The mark has the index of the first entry after the restart, whichever leader commits it.
- **Test.** `relay_drops_the_lost_flow_although_the_first_leader_after_a_rollback_fails_at_once`.
- **Cost.** One byte in each append.
