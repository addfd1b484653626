# K18, E6: a restart with another planner down stops admission (open)

- **Found** in the journal, and shown by a model tester (`recorder/known_k18_restart_with_one_planner_down`). Another showed it for five
  planners, with one down and two restarting together.
- **Cause.** The boot rule: the restarted planner needs a fence from a majority of the others, or reports from all.

## No rule among the planners is safe

Take planners A, B and C, and two histories. In both, A hears nothing for a second, and then hears from a restarted B, and never again from C.

1. C has died, and B has restarted on its own disk.
2. A was cut off, B and C granted a flow, C died, and B has restarted on a disk from before that grant.

A has received the same messages in both, and B has the same disk. Admission must continue while A is cut off, and one old disk must lose no
grant. So A and B must wait in the second history, and therefore in the first. With five planners, the two that restart take B's part.

## Rejected

| Option | Why |
|---|---|
| Keep the disk's position in the host's memory, or the relay's | It helps only after a process restart. A snapshot of a virtual machine with its memory, taken while the planner is stopped, would then lose grants; it is safe today |
| Ask the relays for a later term | The one ingress that knows of the grant may be cut off with C |
| Make a silent C a learner, so that A and B are all the voters | Safe, but if a partition then moves from C to A, admission stops with only a minority down |

`--lost-planner` lets the operator state which history it was. Membership changes are not in the model, and G5 was such a defect.
`old_disks_erase_no_grant_in_random_histories_of_the_voters` runs the real planners through them; it finds G5, and passed 40 seeds.
