# K12: a fall in latency is taken for a pause (the undecidable part is open)

**Found by** the analysis in [clock-pauses](../clock-pauses.md). A model tester reproduced it on release 0.5.0.

**How it showed.** The only link of two relays falls from 28.8 ms to 0. Each relay adds a pause to the ages, and 12 trips with the least admissible bound of 94 ms fail.

**Cause.** Each layer added the pause to every origin up to 50 ms after it. So it counted twice at the ingress (sender, forwarder), and up to three times at the egress (clock filter, egress, receiver).

**Fix.** A message carries `included_pause_ns`, the total pause time that its origin allows for, and a layer adds only the rest. The library confirms a notice after its next round trip, so the
ingress knows which origins it has corrected. A pause makes a delivery provisional only if another path can bring a better copy.

**Tests.** `false_pause_adds_only_one_period_to_the_earlier_age_of_arriving_records`, `ingress_egress_and_receiver_together_count_a_pause_once` and `pause_ages_only_the_records_that_wait`.

**Runs.** With the single count alone, the reproduction still failed 5 of 30 runs on busy cores: the oldest message expired, and about ten provisional ones waited behind it.
With the rule for provisional deliveries, 1 of 24 runs with one fall each failed, by that one message. It was 35 ms old on a 29 ms link.

**Cost.** 8 bytes for each message at the egress and the receiver, and an optional field in `deliver`. Libraries of earlier releases can still count a pause twice.

**Failed attempt.** Without the carried total, the filter's count was dropped wherever the forwarder's applies. An origin within one fall of the end of the 50 ms still got both.

## Why one count must remain

Take a run in which the relay's clock stops for `p`, and one in which all inbound latencies fall by `p` at that instant, within their declared range. The neighbors' cells arrive at the same
local times with the same content, until an answer to a later cell returns. A waiting message with less than `p`, and less than that round trip, left of its bound is stale in the first run and timely
in the second. The relay acts alike in both, and must not deliver a stale message.

Only a bound that books a false pause at each relay avoids this. That adds each link's jitter once more, so eight jittery hops no longer fit 40 ms.
`only_link_that_gets_faster_adds_no_age` is the expected failure.

## A reconnect lost the notice of a pause

**Found by** a model's review, and reproduced in virtual time.

**How it showed.** A message waited in the library of a receiver on the relay's host. The host paused for 45 ms while the connection was down, and the application took the message after the reconnect, past its bound of 40 ms.

**Cause.** A notice goes only to the connections that exist, and ends with them.

**Fix.** `Attached` states the sum of the relay's pauses. The library adds what it has not been told to the messages that wait.

**Tests.** `reconnect_neither_loses_nor_repeats_the_notice_of_a_pause`. `sender_that_reconnects_before_it_confirms_a_pause_states_true_origins` passes without the fix, since a new connection measures its offset again.

**Cost.** An optional field. A message that the other home brought between the pause and the reconnect is aged too. One that is taken before the reconnect remains K1.

## With the round-trip rule

[9.1](9.1-jitter-taken-for-pauses.md) narrows this bug. The end of congestion, a return to a latency of the last 5 to 10 s, and drift during an outage are no pause any more. The neighbor refutes a false
correction in one round trip, so ages are too high for 50 ms, where it was up to 15 s. A fall to a new least on all links remains undecidable.

The script has six falls, of which only the first now counts. Its oldest message then has a stated age of up to 92 ms against the bound of 94, in both releases, so a short stall fails that one message.
A debug build passed 6 of 6 runs alone on three cores, and 7 of 8 with three runs at once. Release 0.8.0 passed 7 of 7, beside other runs. The measured jitter and the event loop's tick leave about 1 ms less than before.

## The cost of TU2's fix, and its repair in 0.11.0

That [fix](TU2-three-close-pauses.md) revived a refuted correction at any fall within 50 ms. But the cells that waited through a pause arrive together, so a later cell on schedule now ends that wait.
I lowered both directions of a 10 ms link by 4 ms, 0 to 49 ms apart. The sequences are 3,136 of three alternating pauses, and the seeds those of `random_pauses.rs`.

| Rule | Gaps with a false pause of 13 ms; of 9 ms | Sequences with an age over 1 ms too low | Such seeds of 7,000 |
|---|---|---|---|
| No revival, as in 0.9.0 | 0; 39 | 207 | not run |
| 0.10.0 | 23; 18 | 107 | 0 |
| Any later cell without a fall ends it | 1; 40 | 107 | 1 |
| **Only one that arrives on schedule** | 1; 40 | 107 | 0 |

So one end counted both falls without that fix too. What remains of its cost is a second fall within about 2 ms of the correction's arrival, which looks like the real pause.
The test is `refuted_correction_adds_nothing_to_a_later_fall_of_the_latency`.
