# K14: periodic stalls get most opens refused

- **Found** in the journal, and shown by a model tester (`recorder/known_k14_periodic_stalls`): with one home stalled for 150 ms of every 500 ms,
  68 of 73 protected opens were refused.
- **Cause.** Each stall exceeds the 100 ms after which a link is silent. The hold-down doubles until it exceeds the 350 ms between two stalls, so
  the home stays out of service. `full` protection needs both homes.
- **Not changed.** The refusal is the true answer, and names the home. A route through it fails for 30% of the time, so a grant would promise protection
  that the flow lacks. A shorter hold-down would only move every flow of that home twice a second. An open with `protection` of `none` is granted.
- **Attempt.** With the hold-down capped at 100 ms, the same stalls on real processes got 20 of 20 opens granted, and all 20 flows were `degraded` within 0.5 s.
  That is a grant with weaker guarantees, so it was undone. Unchanged, 65 of 67 opens were refused with the home's name.
- **The slow return.** The relays that stayed out of service for 40 s were starved for all of those 40 s (see `independent-check.md`). The script starves
  every relay for 15 s, and all links were in service 0.1 s later.
- **Rejected, not built.** A hold-down that does not double after a neighbor's stall, which a gapless cell count could identify. For a home that is the attempt
  above. For a transit relay it is worse: new unprotected flows would be routed through it and lose messages, where today they avoid it.
- **Why no fix exists.** While the home is silent, nothing distinguishes its stall from a crash, and ADM3 requires the refusal. A grant between two stalls promises that the flow survives the loss of its other home (DEL6).
  That is false for each message whose slack is under the stall, which the hold-down has just measured several times. B4 then requires the refusal too.
  Only a flow whose bound covers the stall could be granted. Its link would need a declared latency that covers the stall, and a longer silence timeout, which delays every repair (not built).
- **Attempt at that.** With a silence timeout of 200 ms on all links, and the default of K24 changed in the same build, five simulations failed, among them `ingress_or_egress_crash_interrupts_only_single_homed_flows`.
  STA7 promises 100 ms, and the script's links declare no latency that covers the stall, so a timeout that follows the declared latency would not change its result. It was undone.

## The decision is reversed in 0.12.0

On contended hosts every relay stalls now and then, and the growing hold-down kept links out of service long after they worked. It is now [at most 100 ms after a measured stall](../control-on-contended-hosts.md), which is the first attempt above, limited to stalls.
The script then passed four times in four, the last with 41 of 41 opens granted, and is now a regression test.

The objections above remain as its cost. A flow that is granted between two stalls is `degraded` during the next, and its sender is told; P2 counts that as a change of state. A new unprotected flow can be routed through a relay that stalls periodically.
