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

## Messages that precede an advertisement

**How it showed.** Both receivers took the trips that were sent just after a route returned, or a relay restarted, during the partition.

**Cause.** Safety rested on an advertisement that arrived in time. A message that named nobody was anybody's.

**Fix.** A message that names no home reaches only a *confirmed* session: one whose other home has had no other session since it subscribed. Two sessions cannot both have that evidence.
For any other receiver the sender names its home, and no ingress sends that message elsewhere. A late or lost advertisement now loses messages with a notice, and duplicates none.
An unconfirmed receiver's `not_delivered` counts only for its own home.

This is the third rejected design. Its loss of first trips is avoided: if a route becomes usable while the destination's other home is down, the ingress proposes that route's egress by itself.

**Tests.** `route_that_returns_during_a_partition_duplicates_no_trip` and the three tests after it. One loses and delays control messages at random.

**Cost.** One bit of the nonce, so a key is replaced after 2²⁹ fragments. Two pings and two requests for each subscription. An unconfirmed receiver is served by one home.
With a library of 0.6.0, a new receiver [waits](Y2-earlier-receivers-are-unconfirmed.md) for the homes' exchange.

## Senders that name nobody

**Cause.** For a sender without a rank, each ingress chose a home, and two that saw different receivers disagreed. For one with a rank, neither chose ([Y6](Y6-ranked-sender-names-nobody.md)).

**Fix.** An ingress names a home only under a lease from the source's other home, which then sends the leg's unnamed messages nowhere else. The lease covers messages by their origin, so a stalled
connection cannot carry one past it. A restarted home has forgotten its grants, and takes no unnamed message that one of them could cover.

**Why a refusal remains.** Let `a1` and `b1` be cut off from `a2` and `b2`. The confirmed receiver at `b2` takes what `a2` sends, since that side looks the same after the loss of one site.
`a1` cannot tell this from a crash of `a2` and `b2`, and a sender that echoes nothing carries no information across. So `a1` cannot serve an unconfirmed receiver in either case.
It rejects with `no_route`, which every client can decode; `detail` and the event log name the upgrade step. A sender without a rank also sees that route out of service.

**Tests.** `tests/delivery/unnamed_messages.rs` of flatwire-edge. One restarts ingresses, and loses and delays control messages, at random.

**Cost.** A sender of 0.5.0 was served after that double crash, and is now refused. While a receiver is unconfirmed, the homes exchange about 25 bytes for each such flow and direction every 200 ms.
A restarted home is `starting` for 720 ms for each dual-homed sender that does not declare `names_receivers`. Control protocol 5.

**Rejected.** A grant without an expiry would survive the grantor's crash, but a restarted home could then serve no such sender while the other is down.
A lease for each destination needs fewer bytes, but stops an unprotected flow whose only route ends at the other home.

**Closed in 0.10.0.** The clients that were still affected are [refused at `Attach`](../session-protocol.md#clients-of-earlier-releases), and the code for them is gone.

**Open again since 0.11.0,** which restored the leases for senders that name no receiver. The argument under "Why a refusal remains" holds, so no fix was built. The expected failure is
`restarted_receiver_is_served_while_one_home_of_each_endpoint_is_down`.
