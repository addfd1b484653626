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

## A crash between the leader's answer and the end of the open

**How it showed.** In four runs, 1 or 2 of the opens still returned `degraded`. They had started 22 and 31 ms before the crash, and returned 250 ms later, after the wait for the dead home.

**Wrong guess.** An earlier entry argued that no fix exists: another process may have attached at the crashed home, so a refusal could drop an admitted flow. But an attach completes only once the
other home knows its claim, if the homes have a path, and one of the two senders is then fenced. Every other request that sees the flow passes the leader.

**Fix.** A relay marks a grant that may be new. If the flow is not `protected` when its session would start, because a route or a home that the client had has failed, the library sends `Withdraw`.
The leader closes the flow only if that open created it, no other open, close or list has seen it, and its own link state shows the loss. The library then repeats the open, and gets other routes or the refusal.
If the leader declines, the open returns the flow. If no planner answers, it ends `pending`.

**Tests.** `open_is_refused_if_a_home_crashes_before_the_answer`, which was the expected failure, the three tests after it, `open_whose_flow_has_lost_its_protection_is_withdrawn` and `withdrawal_closes_no_flow_that_an_answer_has_shown`.

The script passed 6 of 6 runs, and failed 2 of 3 on the earlier relays.

**Cost.** A new operation in the API and the control protocol. Such an open takes 0.5 s longer, and the withdrawn route from a crashed home stays booked until that returns. A process that attaches to a name during its
first open, while that is withdrawn, sees the flow close.

**Rejected.** A further round of confirmations only moves the window. Answering `pending` would leave the same flow reserved. An unconditional close could end another process's flow.

**Still open.** The leader keeps the withdrawable flows in memory, so its successor declines (`open_is_withdrawn_by_the_next_leader`). A flow that another request has seen must stay, and earlier libraries withdraw nothing.

## A check of the relays before the commit

It was left to try, and was not built, since it cannot reach the row's trigger. The expected failure cuts a link after the leader has answered. Any check at the leader precedes that answer, so the cut can follow it.
Only the client could still act, by the withdrawal above, which was removed because it could close a flow that another process had begun to use.

## No fix exists for the whole trigger

An open returns after its last durable step, and a relay can fail between the two. The library may then know of the failure, and has four choices:

| Choice | What it breaks |
|---|---|
| Return `protected` | The state is wrong |
| Wait for the repair | No repair may exist, as when a home has failed. The open waits up to 3 s for one today |
| Refuse, and leave the flow | A refused open holds a reservation |
| Close the flow, and refuse | Another process may have attached to it, which needs no planner ([TS3](TS3-withdrawal-closes-attached-flow.md)) |

Hiding the flow from other processes until the opener has confirmed it adds a later durable step, and the same failure can follow that one. So the open returns the flow with its true state.
