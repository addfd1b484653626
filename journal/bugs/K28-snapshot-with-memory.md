# K28: a host that resumes from a snapshot of its memory can lose grants (partly open)

- **Found by** a model that reviewed the fix of [K18](K18-restart-with-one-planner-down.md), and shown in virtual time.
- **Cause.** The relay's old watermark vouched for the old disk of a planner that was stopped during the snapshot. 0.6.0 would not have trusted that disk.
  A grant was lost if the other planners that had it were down too.
- **Fix.** A relay discards its watermarks on each sign of a resume: no link in service, a clock pause of 50 ms, or 2 s without an event from its forwarder.
  A planner uses only an answer from 100 ms after its peers' reports, by when the relay has read its neighbors' cells.
- **Tests.** `snapshot_of_a_host_with_its_memory_does_not_erase_a_grant`, `clock_that_was_set_back_or_has_jumped_discards_the_watermark`. No real virtual machine was resumed.
- **Cost.** A relay that is cut off or stalls while its planner is stopped brings K18 back. So no test on real processes asserts that fix in CI.

## A planner that runs during the snapshot

- **Cause.** It never boots. Together with a planner that had missed the grant, it formed a majority.
- **Fix.** The rolled-back planner can know nothing, but the other knows that it has had no leader. After 12 heartbeat intervals of that, it asks the relays for the latest entry that they have applied
  before it votes, is elected or follows. Such an entry is committed, so the check never refuses a candidate that Raft would elect on intact planners.
- **Tests.** `snapshot_of_a_running_planner_does_not_erase_a_grant` (leader and follower, three and five planners), and two more in `memory_snapshots.rs`. No real virtual machine was resumed.
  The harness cannot roll a leader back within its term, so the comparison with the follower's own commit index has no test.
- **Cost.** While a planner is down, admission resumes a poll later after an outage of another; see [TG1](TG1-rollback-check-waits-for-dead-relay.md). In that state a compromised relay can stop admission by claiming a later entry,
  until it is cut off or the planner returns. The log names it.
- **First attempt.** Each vote waited for its own poll, which outlasts the election timeout while a relay is silent. In 720 random outages with one planner down, the next grant took up to 6.8 s.
  A poll now serves for 12 intervals: median 0.50 s and at most 3.5 s, against 0.23 s and 2.6 s with no check (`election_ends_within_3_s_of_a_restart_while_a_relay_is_silent`).
- **Rejected.** Applying the boot rule after each sign of a resume: with one planner down, every stall of another would stop admission.
  Recovering the flows from the relays after the election: the new leader would first give wrong answers, and closes and request epochs would stay lost.

## What remains

B and C grant a flow between relays at C's site while A is cut off. Then that site fails, and B is rolled back. A, B and every reachable relay are now in the same state as if the site had failed before the request.
Admission must continue in that history, with two of three planners, so it continues in this one. **No fix exists** for that without help from the hypervisor ([below](#the-generation-counter)). The expected failure is `snapshot_does_not_erase_a_grant_whose_relays_are_down`.
A relay that answers late is the same case: until its answer arrives it looks like one that is down, for which no check may wait. A longer wait only moves that limit, and lengthens every failover beside a dead relay.

A rollback without an election is also missed if the lagging planner's contact with the leader has no gap of 3 intervals (225 ms): snapshot, grant and rollback must all fit in that time.
That planner then receives only what a delayed heartbeat would give it. It could tell only by polling every relay for each commit that a voter has missed, up to 125 times a second while a planner is down.
The harness cannot copy a leader within its term, so this has no test of its own.

## Fast rollbacks, five planners, and the check's own faults

Found by models that reviewed the fix above; shown in virtual time.

| Fault | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A rollback within 0.9 s lost a grant | The check ran only after 12 intervals of silence | Every vote is checked; an append after 3 intervals | `fast_rollback_before_a_failover_does_not_erase_a_grant` |
| A cut-off leader with one follower committed with a rolled-back planner | It counted contact with any follower, and told nobody of its silence | Appends carry the count of the leader's periods without a majority. A new count starts a check, and a reply from an earlier one is discarded | `separated_leader_with_one_follower_commits_nothing_with_a_rolled_back_planner` |
| A voter that was cut off during its poll passed the candidate, and reused that poll | Silence counted as consent | Each check polls anew, and fails if the candidate's own relay is silent. Only the list of silent relays is reused, to shorten the wait | `poll_during_which_the_voter_is_cut_off_passes_no_candidate` |
| A relay could stop admission by claiming a later entry (a regression) | Its word was enough | Each batch carries a 4-byte MAC of its version for each planner, under their static Diffie-Hellman key | `relay_that_invents_a_later_entry_does_not_stop_admission` |

- **Cost.** A round trip in each failover, of at most one interval since [TP3](TP3-failover-waits-for-the-slowest-relay.md). 17 bytes in each batch with three planners, 27 with five.
  After a stall of 225 ms, a follower takes entries two round trips later.
- **Rejected.** A signature takes 64 bytes of each batch, against a planned 500 for a whole setup. Requiring two relays to agree would lose a grant whose egress is down.
  Counting the gaps for each follower would discard every reply on a line so slow that its replies are over 3 intervals apart.
- **Limit.** A planner that has missed the rotation of the leader's key cannot verify the MACs made after it.
- **A regression, found by reading.** The poll took the relays from the ledger, which after a restart has its snapshot's version. With the new rule, a planner that had since moved from a dead relay never passed.
  The poll now uses the latest known version, and so also reaches added relays (`check_finds_a_moved_planner_although_the_ledger_has_an_earlier_version`).

## The generation counter

The argument in "What remains" assumes that a planner cannot detect its own restore. A model reviewer pointed out that some hypervisors report it.

| Signal | Finding | Used |
|---|---|---|
| VMClock's `vm_generation_counter` | A 64-bit field at offset 104 of a page that `/dev/vmclock0` maps, valid if bit 8 of the flags is set. It changes before the restored CPUs run, and not in a live migration. Firecracker documents it | Yes |
| VM Generation ID (`vmgenid`) | More hypervisors have it, but Linux does not give its value to a process. The uevent `NEW_VMGENID=1` was added in 6.8 and then reverted. It would also arrive after the planner has run again | No |
| VMClock's `disruption_marker` | Also changes in each live migration, which would then restart a healthy relay | No |
| An external clock | Shows a pause, not a rollback. The boot rule after each pause was rejected above | No |

- **Planner.** One task sends and receives all its messages. That task reads its queues, then the counter, and only then handles what it has read. So whatever leaves a restored planner was decided
  before the snapshot, and the lost history holds the same decision. On a change it exits, and the boot rule treats its disk like any old copy.
- **Relay.** It reads the counter once in each tick, which is one load from memory at any traffic. It exits as in a crash: that discards its watermarks, which would vouch for the old disk,
  and the next start records a gap in the event log. Until the next tick its pacer can still send cells with repeated indices, and the current tick can finish.
  A relay without real-time priority checks before each step, and at least once a second.
- **Units.** `PrivateDevices` hides the device, and the driver creates it for root only. The units load the module, make the device readable and bind it. A udev rule could lose a race with the first start.
  My first units bound it read-only, which also applies to their privileged `chmod`; the services suite found that.
  A process that cannot read the device logs a warning and runs, since the demo must run without root on such a host.
- **Cost.** A resume without a rollback changes the counter too. It then costs a restart of both processes, with K18 if another planner is down.

**Tests**, all with an ordinary file in place of the device:

| Test | Shows |
|---|---|
| `generation_counter_preserves_a_grant_whose_relays_are_down`, `..._answer_late` | The histories of both expected failures keep their grant, in virtual time. The first runs with a leader and a follower, of three and five planners |
| `planner_sends_nothing_after_its_generation_has_changed` | No datagram leaves, so a rollback without an election is covered too |
| `relay_and_planner_exit_after_a_restore_and_keep_their_flows` | Real processes exit with status 2, and start again |
| `.ci/suites/services.sh` | The packaged units can read a root-only file at `/dev/vmclock0`, and systemd restarts both |

**Not tested:** a real restore, a real device (its `read` and `mmap` were checked only against the driver's source), loading the module, and `DeviceAllow`, which does not apply to a file.
Both expected failures stay, for hosts without a counter.
