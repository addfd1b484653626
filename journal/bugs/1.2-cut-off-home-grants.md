# A cut-off home granted a closed flow

**Found.** By model testers: after a close through the second home, the first granted an open from its own table.

**Cause.** The answer meant for a lost majority of planners was also given by a relay that had only lost its links.

**Fix.** Any close passes through one of the source's homes, which removes the flow before it answers. A home therefore asks the other one whether it still has the flow. Without a path to it, the home grants only if it has not been cut off from the majority of planners since a leader last brought it up to date. An attach asks the other home if the first reports the flow down.

**Test.** `isolated_home_grants_no_flow_that_was_closed_through_the_other` and `home_that_missed_a_close_grants_nothing_after_it_rejoins_the_other` in `crates/core/flatwire-edge/tests/delivery/requests.rs`.

**Cost.** Without planners, an open ends `pending` at a home that was cut off and cannot reach the other, or if the other home has missed the open. An attach to a down flow takes 50 ms longer.

**Failed attempt.** A present path to the majority was not enough. A tester's checker of random faults caught a home that had just rejoined, while the other was cut off and the planner paused.

**Remaining.** [TA2](TA2-restarted-home-vouches-for-closed-flow.md) fixed two more cases. An attach can find the closed flow until the home reaches a leader.

## A home that hangs in service

- **Cause.** The leader confirmed a close after 3 s without that home's answer. The home had never been cut off, so it later granted the flow without planners.
- **Fix.** The timeout is gone: the answer waits while the home is in service.
- **Test.** `close_is_pending_until_a_silent_other_home_leaves_service`.
- **Cost.** Such a close takes effect, but ends `pending` until the home answers or is stopped.
- **Rejected.** Letting the home detect its own hang misses every other cause of its silence.

## An attach at a home that has rejoined the other

- **Cause.** The home answered from its own table. The client asked the other home only about a flow that was `down`.
- **Fix.** A home that may have missed a close first asks the other one, if it reaches that. Each home remembers the flows that a leader has removed there, so one that has missed an open refutes nothing.
- **Test.** `attach_at_a_rejoined_home_finds_the_flow_unless_the_other_home_has_removed_it`. Before, the attach got the grant and then waited for the other home.
- **Cost.** One round trip between the homes for such an attach, or 250 ms if the other is silent.

## No fix exists for a home that reaches nobody

Home 0 is cut off. In one history, the flow is closed through home 1, which then fails. In the other, home 1 fails first. Home 0 and a new client have the same inputs in both.
An attach needs no planner and survives the loss of a home, so it must succeed in the second, and therefore does in the first. The only escape is to confirm no close while a home is out of service,
which stops every change of a flow for as long as that relay is dead. The same holds if home 1 has restarted since the close. The routes from home 0 stay booked, and each outcome is true.
The expected failure is `attach_finds_no_closed_flow_at_a_home_that_missed_the_close`.

That proof covers a restart of home 1 with an empty or old disk. With an intact disk, home 1 could store each close before it confirms it, and refute the attach. That was not built. It adds a synchronous write
at the relay to every close, and so disk work that follows the load. A stored close can also be wrong: a restore reopens the flow under the same identifier, and home 1 would then refuse a running flow whenever no planner is in reach.
