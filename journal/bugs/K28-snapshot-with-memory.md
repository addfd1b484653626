# K28: a host that resumes from a snapshot of its memory can lose grants (open)

- **Found by** a model that reviewed the fix of [K18](K18-restart-with-one-planner-down.md), and shown in virtual time.
- **Cause.** The boot rule trusts memory. A planner that ran during the snapshot never boots, in any release. Since K18's fix, the relay's old watermark
  also vouches for the old disk of one that was stopped, which 0.6.0 would not have trusted. A grant is lost if every other planner that has it is down too.
- **Why the fix of K18 stays.** K18 took two ordinary faults, and stopped all repairs. This takes such a snapshot, a dead planner and a lagging one.
- **Not built.** The relay could forget the watermark once all its links fail or its clock pauses, as after a resume. That leaves the running planner's case,
  and a race with the planner's start.
- **Test.** `snapshot_of_a_host_with_its_memory_does_not_erase_a_grant`, an expected failure.
