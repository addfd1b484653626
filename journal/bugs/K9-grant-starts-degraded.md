# K9: a protected open was granted already `degraded` (partly fixed)

**Found by** the project's independent check; a model tester reproduced it on release 0.5.0.

**How it showed.** One home of the source crashed during a series of opens, 10 ms apart. 11 of them returned a `degraded` flow. A flow inside the
other home was granted `full` (see 4.7).

**Cause.** The leader waited only for the egresses, and the link state shows a crash after 100 ms. It also granted a flow whose route had failed
between the search and the installation.

**Fix.** A new flow waits for each ingress that did not submit the open, at the same time as for the egresses. If it is not `protected` in the
leader's link state once they have answered, it is aborted and the open is repeated.

**Tests.** `open_is_refused_if_the_other_home_crashed_before_the_link_state_showed_it`, `flow_whose_route_fails_during_the_installation_is_not_granted_on_it`.

**Cost.** One more instruction for each setup of a dual-homed source. A home that is silent but in service gets the open refused after 3 s.

**Two more cases**, found by a model that read the code:

| Case | Fix | Test | Cost |
|---|---|---|---|
| A new leader granted an inherited open although its egress was out of service | It asks the source's homes, and aborts the flow if none has it enabled | `new_leader_grants_no_inherited_flow_whose_egress_has_failed` | A round trip, or 1 s if a home is silent |
| The answering relay knew of a failed route, and passed the grant on | It waits for the repair, up to 3 s from the request. A flow that it already had does not wait | `new_flow_whose_route_fails_before_the_answer_is_granted_after_its_repair` | Without a repair, the sender starts 3 s later |

**Still open.** In four runs, 1 or 2 of the opens still returned `degraded`. Three later runs timed each open. An open took 22 to 43 ms, and the two
degraded ones had started 22 and 31 ms before the crash. They returned 250 ms later, after the wait for the dead home. Every later open was refused.
So the home crashes between its answers to the leader and to the client, and the flow had its protection when it was granted.

**Rejected.** The client could close such a flow and open it again. It cannot tell a flow that its open created from one that it regained, and a
close that arrives late would end a running flow.
An open's identifier could now tell the two apart, but another process may have been granted the same flow meanwhile, and closing it would drop an admitted flow.
A further round of confirmations only moves the window: some message is the last that the home sends.

A withdrawal that the leader permits only while it has granted the flow to nobody else was designed too. But homes hand out a flow without the leader, to `attach_flow`
and while the planners are silent, so it could still end another process's flow. Answering `pending` would pass the script and leave the same flow reserved.

The expected failure is `open_is_refused_if_a_home_crashes_before_the_answer`, in virtual time. It replaces the script, which needed up to 60 runs to meet the race.

## Why no fix exists

Let the other home H crash just after its last message, and before the client has its answer. Take two histories:

1. No other process has used the flow.
2. A process that reaches only H has attached to the flow there, which needs no planner (API3), and has been told that it is open.

The leader, the answering home and the client have the same inputs in both. A refusal must free the name, and in the second history that drops an admitted flow (B7). So neither may refuse.
If H instead hands out a flow only after a further message from the leader, the same two histories arise once that message is sent.
If that message follows the client's answer, a sender that fails over to H finds no flow while the planners are down, although it was granted `full` protection (DEL6).
`degraded` is therefore the only true answer.
