# Two receivers at different homes both delivered

**Found.** Known from receiver-replacement.md; a model tester saw 98 of 98 trips twice.

**Cause.** Only a common home could fence a receiver.

**Fix.** The homes query each other about their receivers, and each fences its own if it is outranked. A home holds the messages of a returning receiver for which it knows a rival. A new receiver with one home waits out the lease of the other home's last receiver.

**Test.** The two tests about a receiver's other home in `crates/core/flatwire-edge/tests/delivery/sessions.rs`.

**Cost.** A control session between the homes, and a query for each subscription.

**After a pause (F7).** A model tester saw duplicates when a receiver started at a home that had just resumed. That home had no links yet, and reported the other as failed.
It now makes the receiver wait out a lease. The test is `receiver_at_an_isolated_home_waits_for_the_exchange_with_the_other`. A first exchange that takes over 850 ms still causes duplicates.

## Homes without a path between them

**Cause.** To a new receiver, that partition looks like the crash of its other home, so it must deliver. Only the sender reaches both sides.

**Fix.** Such a home advertises its receiver to the ingresses, which pass it to their senders. Each message names one receiver, and the ingresses omit the routes and copies to any other.
Nothing is omitted unless two homes advertise different sessions, so no single fault changes a route.

**Tests.** `receivers_at_homes_without_a_path_between_them_take_each_trip_once` and the five tests after it. On real processes, a partition of 10 s gave 267 duplicates before
and none after, in two runs.

**Cost.** While a home is down, the other sends a control message to each of its ingresses every 2 s. Every receiver that starts in that time is ready after 870 ms.
Messages that name a receiver before it is ready are lost, with a notice, although its predecessor could have taken them.

**A wrong guess.** The first version withdrew the advertisement of a stalled receiver. Messages then waited in its socket, and it took 24 a second time when it resumed.

**Rejected.**

| Design | Reason |
|---|---|
| The sender carries the fence to the other home | Any sender could then fence its destination's receiver |
| Each header names a home, and only a receiver with a lease there takes the message | It closes the remaining window, but a cut of one LAN then costs trips unless a control message reaches every sender within 600 ms |
| A receiver that has not met both homes takes only messages that name it | After one home's crash, it loses the first trips of each new flow and restarted ingress |

**Remaining.** Messages that are sent before an advertisement has arrived still reach both receivers: after a route returns, or a relay restarts, during the partition.
`route_that_returns_during_a_partition_duplicates_no_trip` is the expected failure. A sender of release 0.5.0 names nobody, and is covered only if one ingress reaches both homes.
