# K17: after a leader change, an open stays pending

- **Found** in the journal, and shown by a model tester (`recorder/known_k17_pending_after_leader_change`): pending for 30 s, where a refusal is due after 3 s.
- **Cause.** A grant needs no commit after the egresses have answered. A new leader therefore never aborted a flow of an earlier one.
- **Fix.** A grant reaches a client only with the instruction that enables its ingress. After 3 s of silence, the leader queries each home of the source, which
  from then on rejects earlier leaders. If all are registered and none has the flow enabled, it aborts the flow and names the egress.
- **Rejected.** A commit before each grant adds a round to every open. A commit only for slow opens misses a crash before it.
- **Tests.** `new_leader_refuses_an_ungranted_flow_whose_egress_stays_silent` and `new_leader_keeps_a_granted_flow_whose_egress_falls_silent`.
- **Cost.** One request to each home, only in this case.
- **Remains.** The open stays pending if a home is silent too or has restarted, or if a list has shown the flow: a refusal could then be false.
  Opens that end `pending` under overload were not examined; `pending` is a true answer there.
