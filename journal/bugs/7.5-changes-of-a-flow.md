# 7.4, 7.5: changes of a flow were not atomic

Found by model testers. [The design entry](../flow-name-revisions.md) has the rule that replaces the earlier fixes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| 7.4: after a restore, an attach missed a listed flow | The ingress looked only at the name's highest identifier, which the restore had removed | It takes the open flow of the name | `restored_flow_is_found_while_the_ingress_retains_a_later_generation` |
| [TS3](TS3-withdrawal-closes-attached-flow.md): an attached flow closed | The opener withdrew it, and an attach does not pass the leader | There is no withdrawal | `process_that_attaches_to_a_new_flow_keeps_it_although_a_route_fails_during_the_open` |
| [K9](K9-grant-starts-degraded.md): an open returned `degraded` | A relay can always fail between the decision and the return | See below | `failure_after_the_commit_of_a_new_flow_is_a_state_event` |
| [TE1](TE1-changed-service-loses-its-flow.md): a changed service lost its flow | The close and the open were two operations | `replace_flow` | `replacements.rs` of the planner; `test_changed_service_keeps_its_flow_if_trips_take_the_capacity_of_the_new_one` |
| [TN1](TN1-commands-to-a-former-peer.md): a removed peer got messages | A flow could not skip a destination | `Send` has a mask of excluded destinations, which the library derives from their names | `excluded_destination_gets_no_record_or_copy_and_the_other_gets_every_message`; `test_removed_peer_of_several_gets_nothing_while_the_change_is_refused` |
| [TM2](TM2-open-waits-at-a-minority-home.md): a close or list waited 5 s | Only an open said whether its client had another home | All say so. Sending each request through both homes would double the leader's load | `close_and_list_leave_a_home_that_is_cut_off_with_a_minority_of_planners` |
| [I5](I5-raised-max-flows.md): a restore left flows past `max_flows` | The relays' reports cannot always show which flows run | A restore closes nothing for a quota, and admission enforces it. That also ends the kind of TO6, TP2 and TT1, which closed running flows | `restore_keeps_every_flow_and_admits_none_past_a_lowered_max_flows` |

## K9 and TS3 exclude each other

A flow is protected when the leader enables it, after every relay at its ends has answered. If a home crashes in the next few milliseconds, the open returns `degraded`. Only a close can turn that into a refusal.

I looked for a smaller rule than the withdrawal. A replace with the same specification is refused, and leaves the degraded flow open behind a refusal. A close with the flow's own revision fails if another put has seen the flow,
with no state in the leader. But an attach and a list are no puts. Ordering it against attaches needs a flag and state in the home, and against lists the leader's table of unseen flows (TW1). That is the withdrawal again,
and an attach at the other home would still lose its flow. A wrong close is worse than a true `degraded`, so the withdrawal went.

**So the tester's script for K9 fails by design.** It counts every open that returns `degraded`. In four runs, three had 1 such open of 40, and one had none; 0.5.0 had 11, and 0.8.0 passed.
From the timing in [the earlier entry](K9-grant-starts-degraded.md), that open was granted just before the crash; I did not trace it again. The tests of a failure before the grant are unchanged, and still require a refusal.

**Cost of TN1's fix.** While the old flow carries the traffic, the relays record each trip as not delivered at the removed peer.
