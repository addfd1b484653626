# K27: a rollback of all disks that only cut-off relays can show

- **Found by** a model, as the remainder of [1.1](1.1-all-disks-rolled-back.md), and shown with real planners in virtual time.
- **How it showed.** A new flow got the identifier of a lost one. A second test showed a worse effect: once the new log had passed the relay's term and
  index, the returning relay was taken for current. It kept the lost flow, with no reservation, and no epoch started.
- **Cause.** Identifiers continued from the ledger's counter. Only the first leader after the restart knew where its log had ended, and only for earlier terms.

## Fix

- Each planner process fixes its least identifier when it first leads: 2^20 for each second of the wall clock, like an epoch. If the clock is behind
  the ledger, it skips 2^32 and a random number below 2^32. Every process does so, since the first leader may fail before it assigns any.
- The first leader commits `MarkUnverified` with its log index. No leader instructs such a relay until it has compared the relay's position with that
  index, and committed `MarkVerified`. This is ledger format 4.

**Rejected.** A new epoch at each full restart with an absent relay needs no format. But every relay would then read its flows again in most cold starts.

**Tests.** `rollback_that_only_cut_off_relays_can_show_reuses_no_flow_identifier` and `relay_that_returns_long_after_a_rollback_drops_the_lost_flow` failed before.
`relay_that_missed_a_restart_on_current_disks_starts_no_epoch` guards the ordinary case.

**Cost.** Identifiers have 14 digits, and take 7 bytes in receipts and instructions, not 1 to 3. The first open after a full restart waits for one more commit.

**Remains.** With a clock behind the ledger, two rollbacks to the same disks share identifiers with a chance of 2^-32 for each flow opened. A clock before 2026
and a ledger that never had a flow still start at 1. The [names in the seal](1.1-flow-bound-to-names.md) prevent a wrong delivery there. The lost flow has no
reservation while its relay is cut off, as after a restore.
