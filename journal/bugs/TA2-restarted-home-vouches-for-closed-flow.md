# TA2: a home granted a closed flow after the other home restarted

- **Found by** a model tester. One home was cut off during a close, the planners stopped, and the other home restarted. An open was granted, and delivered nothing.
- **Cause.** A restarted home answered "not closed" although it knew nothing, and the asking home took that as proof.
- **Fix.** The answer has a third value, "unknown". It counts like an unreachable home: the asking one grants only if it has not been cut off since it last heard from a leader.
- **The same kind.** That test assumes that a home in service has every confirmed close. It did not, if the leader and the other home failed while the removal was in flight
  ([1.2](1.2-cut-off-home-grants.md)). The leader now answers a close only once the source's other home has removed the flow, or is out of service.
- **Tests.** `home_that_missed_a_close_grants_nothing_after_the_other_home_restarts`, `close_is_confirmed_only_after_the_other_home_in_service_has_removed_the_flow`. The tester's script passes.
- **Cost.** Control protocol 5. A dual-homed source's close takes one more round trip. Without planners, an open is `pending` if one home was cut off and the other has restarted; `attach_flow` still works.
- **Limit.** The close first waited at most 3 s for a home that is in service and silent; [1.2](1.2-cut-off-home-grants.md) removed that limit.
