# 7.1, 7.2, 7.3, TS2, 1.7: order, fencing and release followed the flow identifier

**Found by** model testers, on release 0.8.0.

| Bug | How it showed |
|---|---|
| 7.1 | A new circuit's message overtook most of a burst on the flow that it replaced, and all were `confirmed` |
| TS2 | A name that was reopened at the source's other home overtook its closed flow |
| 7.2 | The senders of a circuit and of its predecessor, one at each home, were both `confirmed` |
| 7.3 | A planner outage during the open of the new circuit left the old one booked for good |
| 1.7 | The sender of a replaced circuit was `down` after its ingress restarted without a planner |

**Cause.** Applications use names, but claims, drain times and the receiver's order were kept for each flow identifier. Four earlier
fixes (2.1, TM4, 1.5, 1.7) had each added a look across identifiers for one case: only circuits, only closed online flows, only this
home, only in the gateway. The release of a replaced circuit was an event (`AdoptCircuit`) that one timeout could lose.

**Fix.** See [the design](../name-succession.md). Claims are indexed by name, the receiver keeps one order for each name, a running
sender moves to the circuit that covers it, and the leader closes a predecessor by a timer that it derives from the ledger.

**The lead on the gateway's `order.rs`** was real by reading: after a deleted circuit, the online successor has the lower identifier, so
the filter would have failed the successor's datagrams and passed the overtaken ones. The file is gone. The library's check uses origin
times, and `next_sender_waits_for_the_messages_of_every_kind_of_predecessor` includes the step from a circuit to an online flow.

**Tests.** `flatwire-edge/tests/delivery/succession.rs`; `predecessor_of_a_circuit_runs_for_the_handover_and_is_then_closed`,
`every_replaced_circuit_is_released_after_an_outage_of_all_planners` and `replaced_circuit_stays_while_a_failure_makes_its_successor_worse`;
and the former expected failures of TS2 and 1.7. `random_replacements_between_faults_never_reorder_a_name_or_falsify_an_outcome` runs 40 seeds, and passed 2,000 once.

## Found in the fix by a model tester

Random records of four processes on shared names, under faults, circuit edits and restores, showed none of these. Reading the code did.

| Bug | Cause | Fix and test |
|---|---|---|
| A trip overtook a control message of its name that waited for a busy application. The source's home had restarted before the reopen, so the sender did not wait | The name's order ended at the inbox, which has a separate queue for trips | A trip joins the other queue while its name has a message there. `trip_does_not_overtake_a_waiting_message_of_its_name` |
| After a move to a circuit with a shorter deadline, a new receiver took the later message first | It holds each message for the flow's bound, up to one lease, after it replaces another receiver | A message is held at least as long as the earlier ones of its name. `shorter_bound_does_not_overtake_a_message_that_a_new_receiver_holds` |
| A covered sender ended for good if its only home was stopped while its row changed | The home started on its old version. On fetching the next, it removed the old circuit before it installed the new one, so the sender got `Absent` before `Replaced` | Installations precede removals. `sender_follows_a_circuit_that_was_replaced_while_its_only_home_was_stopped` |
| After a move or replace during a burst, delivery stopped for nearly one bound: 2.9 s of 3 s, and 3.9 s of 4 s. The messages behind it had 2 ms left | The first message on the new flow waited for its predecessor's expiry, also once that had arrived | A release wakes the name's other flows. `first_message_on_a_circuit_waits_only_until_its_predecessor_arrives` |
