# K18, E6: a restart with another planner down stops admission (open for two hosts)

- **Found** in the journal, and shown by a model tester (`recorder/known_k18_restart_with_one_planner_down`). Another showed it for five
  planners, with one down and two restarting together.
- **Cause.** The boot rule: the restarted planner needs a fence from a majority of the others, or reports from all.

## No rule among the planners is safe

Take planners A, B and C, and two histories. In both, A hears nothing for a second, and then hears from a restarted B, and never again from C.

1. C has died, and B has restarted on its own disk.
2. A was cut off, B and C granted a flow, C died, and B has restarted on a disk from before that grant.

A has received the same messages in both, and B has the same disk. Admission must continue while A is cut off, and one old disk must lose no
grant. So A and B must wait in the second history, and therefore in the first. With five planners, the two that restart take B's part.

## Fix: the relay as a witness

All of a planner's traffic passes its relay, in order. So the planner precedes each batch of datagrams with a **watermark**: its vote, and the end of
its synced log or its floor. That needs no round trip. A restarted planner whose disk reaches the watermark has lost no promise, and is an ordinary Raft member.

| Condition | Why |
|---|---|
| It first polls for 500 ms, and needs reports with a log from half of the voters | Those reports reveal a foreign ledger after a restore |
| A sole voter beside listed planners that its log lacks never uses it | It may have run on an old disk (G5), and the watermark would vouch for that |
| The relay forgets it if it skips a network version, or the planner moves | The planner may have moved away and back |

- **Tests.** `admission_resumes_after_restarts_while_another_planner_is_down` (three and five planners, during opens),
  `second_restart_on_an_old_disk_does_not_erase_a_grant`. The script passes.
- **Cost.** One more local frame for each batch, and planner socket protocol 5. A snapshot of a virtual machine with its memory rolls the watermark back too;
  see [K28](K28-snapshot-with-memory.md).

## Fix: the stopped planner's relay as a witness

If the restarted planner's relay has restarted too, it asks the stopped planner's relay for that one's last watermark. If a running planner's report reaches it, the missing report would add nothing.
The relay answers only while the socket is closed, since a paused leader can still count an acknowledgement that the restarted planner has lost.

- **Tests.** `admission_resumes_after_a_host_restart_while_another_planner_is_down`, `host_restart_on_an_old_disk_waits_for_a_stopped_or_paused_leader`.
  The model has no step for this; a poll of a node that takes no further step covers it.
- **Cost.** Such a start takes 1.4 s.

## Fix: a disk below the watermark

A planner that died while it copied the ledger has a watermark with its floor, which its disk does not reach, so it waited for the dead planner.
But the watermark bounds its promises whatever the disk holds. It is now a clearance like any other: the planner adopts the vote and the floor, once a reported log reaches that.

- **Test.** `admission_resumes_if_a_planner_restarts_below_its_watermark_while_another_host_is_down`. The model takes the watermark in the same way, also for an old disk.
- **Cost.** None. The state counts below are those of the earlier rule.

## No fix exists for two hosts

Let B's and C's hosts be cut off together in the second history, with the flow between their relays. They are a majority, so they must grant it. Then C's host dies, and B's restarts on an old disk.
No running node has seen the grant, so every node has the same inputs as in a history without it. The expected failure is `admission_resumes_after_a_host_restart_while_another_host_is_down`.
A relay that has paused or been cut off has the same inputs as one that has resumed from a snapshot, with the planner's disk and watermark of that time, so the argument covers it too
(`admission_resumes_after_a_restart_at_a_relay_that_has_paused_while_another_host_is_down`). Keeping that watermark, and relying on the rollback check, would lose the grant in this history.
Neighbors that attest that C's links have been down throughout would narrow this further; that was not built.

## Model check

The model now has the watermark and joint memberships. With three nodes and one old disk:

| Voters | Terms, boots | States | Result |
|---|---|---|---|
| Fixed | 1, 2 | 4,750,670 | safe; unsafe if the watermark omits the floor or the vote |
| One grows to three | 2, 1 | 1,270,428 | safe; unsafe without the fix of G5 |
| A dead one is replaced in one change | 2, 1 | 2,227,738 | safe |
| The same in two changes | 2, 1 | 10,855,515 | safe |

It assumes that every planner knows the network version. It has no change among five planners.

## Rejected

| Option | Why |
|---|---|
| Ask the relays for a later term | The one ingress that knows of the grant may be cut off with C |
| Make a silent C a learner, so that A and B are all the voters | Safe, but if a partition then moves from C to A, admission stops with only a minority down |

`--lost-planner` lets the operator state which history it was.
`old_disks_erase_no_grant_in_random_histories_of_the_voters` runs the real planners through membership changes; it finds G5, and passed 40 seeds.
