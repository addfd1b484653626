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
