# The session protocol: fencing tokens, the model check, and clients of earlier releases

## Problem

The agreement between an endpoint's two homes carries "exactly once". In release 0.9.0 it had grown by one exception for each bug
([receivers](receiver-replacement.md), [K2](bugs/K2-two-receivers.md), [Y2](bugs/Y2-earlier-receivers-are-unconfirmed.md), [TE2](bugs/TE2-restarted-grpc-sender.md)).
A subscription had 14 fields and no state, its timers were literals in a dozen files of two crates, and nothing checked it but tests of chosen histories.
A model reviewer proposed fencing tokens: each message names one receiver *session*, either home may pass it on, and only that session takes it.

## Fencing tokens were modeled, and rejected

`egress/receiver_session/model.rs` in `flatwire-edge` has both designs.

| Property | Tokens | Tokens, and a receiver is ready only once every sender names it | Confirmation (kept) |
|---|---|---|---|
| At most one receiver takes a message | holds | holds | holds |
| A receiver that was ready at both homes gets the message | **fails** | **fails** | holds |

Tokens do make duplicates impossible without any agreement. But P3 owes a message to a receiver that was ready before it was sent, and a token is only as fresh as the last advertisement that reached the sender.

- Without a wait, every replaced receiver, as at a gateway failover, loses the trips of one advertisement's delay. Today that happens only if its homes are apart too.
- With the wait, one paused or unreachable sender keeps a control center's receiver from ever being ready. A timeout brings the loss back, for a sender whose route is healthy.
  The model also finds a late advertisement that turns a sender back to the earlier receiver, which is then owed nothing and gets everything.
- The repair is a wildcard, "whichever session both homes agree on". That is confirmation.

Tokens would not have been simpler either. They replace the confirmed state and the default receivers, about 150 lines. These would have stayed:

| Part | Why it stays with tokens |
|---|---|
| The queries between the homes | P3 promises that the older receiver is fenced |
| The lease | Without it a successor holds a flow for its whole bound, up to 4 s. `receiver_that_was_replaced_during_a_pause_takes_no_earlier_message` requires 850 ms |
| The advertisements | They would run always and need acknowledgements, and each open would wait for one |

So tokens were not built, and the envelope has none. The sender's token is its 56-bit sequence number, as before.

## What was built

- `receiver_session.rs` has the rules as a state machine without I/O or timers: one enum of five states, six inputs, five actions and three invariants.
- `timers.rs` in `flatwire-flow` has the protocol's timers, and asserts at compile time how they depend on each other.
- The model runs that state machine itself, with two homes, two senders and two receivers. Clients and network are abstract, and may do more than the real ones.

| Scope | Faults | States | Result |
|---|---|---|---|
| The receivers that one message reaches | any number | 2.8 million | holds |
| The outcome of one message that the earlier, or the later, receiver fails | any number | 3.7 and 3.4 million | holds |
| The order of two messages | 1 | 8.9 million | holds |

That run takes 4 minutes on 4 busy cores: `cargo test -p flatwire-edge --lib any_number -- --ignored`.

A fault is a lost connection, a restart of a home, a lost path, a late query or a reversal of the ranks. Pauses and lost control messages are not counted, since every step may be late.
The ordinary test run permits two faults, and none for the order. Each of ten planted errors breaks the property that it should.

**Not modeled:** the lease's duration and clock errors (a successor waits until its predecessor's messages have expired), the forwarding of claims between a sender's homes,
and liveness beyond "a home queries while rivals exist". The client's rules are restated in the model, not run.
`tests/delivery/rival_receivers.rs` runs them under random faults, and passed 1,200 seeds with 450,000 deliveries.

## Four wrong answers that the model found

All four were in release 0.9.0. Each needs two receivers of one endpoint, and all but the third need homes that exchange no messages.

| History | Result | Test |
|---|---|---|
| A rival takes a message at home B. B restarts, the first receiver returns there, and a stalled ingress sends its copy | **Taken twice.** The receiver trusted B's copy as far back as its lease at A | `receiver_that_returns_to_a_restarted_home_takes_no_late_copy_of_its_rivals_message` |
| A receiver fails a message at B, reaches A within 1 s, and repeats that failure. Its rival took A's copy | A false `not_delivered` | `receiver_that_reaches_its_rivals_home_fails_no_message_that_the_rival_took` |
| A connection that is not, or no longer, the receiver states a failure | The same. The home judged it by the state of the other session | `only_the_subscribed_connection_can_fail_a_message` |
| A running receiver first subscribes at a restarted A after its rival has left B | The same. The home compared the rival's end with the subscription, not with the session's start | The model only |

One rule covers the first three: a home vouches only for its own connected session, and only since it last served another or started.
Its cost is that a failure which a receiver states during its replacement becomes `unconfirmed`.

## Clients of earlier releases

The client protocol is now version 2, and `Attach` refuses version 1 with the remedy.

| Deleted | Replaced by |
|---|---|
| Sessions without a rank, which homes compared by their start times (TE2) | `rank` is required. A generation above 9 × 10¹⁸ is refused, so a successor can exceed it |
| The ingress's record of earlier sessions' last sequence numbers (TE2) | The first sequence number is a function of the session number, and `claimed` states it. Consecutive session numbers are now safe, also after a restart of the ingress |
| Leases between two ingresses, for a sender that names no receiver (K2) | Such a sender reaches only a confirmed receiver, and is told otherwise |
| The delayed `subscribed` (Y2) | A gRPC receiver waits for `other_home_checked` |
| The egress's filter of spare copies for receivers without a rank | Every receiver handles `is_provisional` |
| `names_receivers`, `confirms_subscription`, `follows_circuits`, `shares_home`, `detail`, two events, and the count of abandoned requests inside `epoch` | Nothing, or `revision` and `cancels_puts` |

`confirms_pauses` and `awaits_forwarding` stay. The first spares a simple gRPC client a duty. The second spares a home one event for each claim when the other home crashes.

**One client loses by this.** A gRPC sender with two homes and a rank is still accepted if it omits `receivers`. Its homes used to name an unconfirmed receiver for it, and now
its messages to that receiver fail with a notice. P3 therefore owes them only if the sender names the receiver. I first listed its test as one of a removed client, which a model reviewer corrected.

These tests were of removed clients, or of the leases that served that sender, and are gone. The first one continues with a sender that names the receiver.

| File in `flatwire-edge/tests/delivery` | Tests |
|---|---|
| `unnamed_messages.rs` | `receiver_that_never_met_its_failed_home_gets_every_trip`, `restarted_receiver_is_served_while_one_home_of_each_endpoint_is_down` (K2), `home_that_cannot_agree_with_the_other_rejects_the_trips_of_an_unconfirmed_receiver`, `restarted_home_keeps_the_restriction_that_its_previous_boot_granted`, `lease_covers_no_trip_that_the_grantor_had_already_sent`, `flow_is_degraded_until_the_restriction_of_a_silent_holder_ends` |
| `sessions.rs` | `legacy_receiver_is_ready_only_once_its_messages_pass`, `legacy_receiver_that_starts_in_a_partition_gets_its_first_trips`, `legacy_receiver_that_starts_in_a_partition_keeps_both_routes` (Y2) |
| `protocol.rs` | `session_that_starts_below_an_earlier_one_is_delivered_or_rejected`, `restarted_ingress_delivers_or_rejects_a_session_that_starts_below_an_earlier_one` (TE2), `senders_without_a_session_number_are_separate_sessions` |
| `copies.rs` | `receiver_without_a_rank_gets_no_spare_copy_behind_a_gap` |

## Cost for trips

None on the recorded hosts. `lab simulate` on the ladder, just before and after the change, missed 147 of 13,200 trips on `contended-a` and 14 on `contended-b`, with equal latency percentiles.

## Size

The aim was 3,000 fewer lines in `edge`, `flow` and `planner` than release 0.8.0 had, and it was missed. Without tests and models they had 27,369 lines then, and 28,536 before this change.
The change removed 478 lines from `edge` and added 112 to `flow`, most of them the table of timers and its comments. The estimate had counted on tokens replacing the lease and the homes' queries.

Two further deletions were considered, and not made:

| Candidate | Reason to keep it |
|---|---|
| The two contested states | A receiver that returns after a rival would no longer wait out that rival's lease, and could overtake it in the last 2 ms of a bound |
| The sender's own request to move a flow, beside the homes' query | The query misses a sender while another process of its endpoint sends at the other home |

Module imports in `edge` and `flow` have no cycle at the top level. Two remain inside the ingress and the egress, around the spare copies.
A *fence* now only excludes a superseded session or leader, a *generation* is part of a rank (the hypervisor's counter keeps its name), and an *epoch* is the ledger's (or the zero of a clock).

## What failed

- The first model had a step for each arrival, failure and start of delivery, and tracked every property at once. It did not finish with one fault. No such step disables another, so all now happen as early as
  they can, and each run tracks one scope. That took one fault from over 6 million states to 67,000, and made a run without a limit on faults possible.
- Its first two counterexamples were its own: it applied an answer at the time of the query.
- I took the rule "a confirmed session's failure is final if the rival left before it subscribed" for sound. It is the fourth row above.
- The first test of the duplicate passed without the fix. With its seed the restarted relay's clock went back, and the check for clock pauses dropped the copy.

## The leases are back in 0.11.0

Removing them had made P3 weaker, which no release may do. `ingress/egress_leases.rs` again lets the two homes of a sender that names no receiver agree on one.

| Option | Verdict |
|---|---|
| An unconfirmed receiver at a designated home takes unnamed messages | Rejected by argument: a receiver that was confirmed at the other home before a partition takes the same message |
| Reject every unnamed message while a receiver is unconfirmed | It keeps P3's wording, but loses all 300 trips of `receiver_that_never_met_its_failed_home_gets_every_trip`, which 0.9.0 delivered |
| An ingress selects by itself if the message has `is_sole_home` | That flag says only that the other home may lack the message |
| **Leases, unless the claim has `names_receivers`** | Kept. The libraries set the flag, and pay one branch for each message |

The tests of `unnamed_messages.rs` in the table above are restored, with a ranked sender, except K2's expected failure: if one home of each endpoint is down, such a sender's message is rejected, as in 0.9.0
([the reason](bugs/K2-two-receivers.md#senders-that-name-nobody)). A sender without the flag finds a restarted home `starting` for 720 ms, while its other home carries the flow.
