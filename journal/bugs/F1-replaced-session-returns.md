# A replaced session displaced its successor after a home's restart

**Found.** By reading, and by a model tester of the fix of 2.1: up to 48 trips of a healthy sender ended `unconfirmed`. Release 0.5.0 did not have this bug.

**Cause.** Every session started at generation 1. A successor that never met its predecessor could be outranked by it, until it raised its own generation.

**Fix.** The first generation is the wall clock in milliseconds. The comparison of start times on the monotonic clocks still has the last word.

**Test.** `replaced_sessions_do_not_disturb_successors_that_never_met_them` in `crates/core/flatwire-edge/tests/delivery/sessions.rs`. The other tests there run without a wall clock.

**Rejected.** A home could refuse a session that certainly started earlier. The other home may be less certain and fence the successor, which leaves no session at all.

**Remaining.** If the successor's wall clock was behind the predecessor's at their starts, it is displaced for one round trip.

## Receivers of release 0.5.0

They ignore `is_provisional`, and the fix of 1.9 had removed the egress's rules that protected them from overstated spare copies; found by reading.
A receiver without a rank again gets such a copy only if its age can decide nothing. A withheld copy is not offered again.
The test is `receiver_without_a_rank_gets_no_spare_copy_behind_a_gap` in `copies.rs`.

## The highest generation (F8)

A model tester locked out all later receivers with one `subscribe` of generation 2⁶⁴ − 1, which nobody can exceed. Start times now decide against that generation, as they do against 0.
The test is `later_session_outranks_the_highest_generation` in `crates/core/flatwire-flow/src/endpoint/rank.rs`.
