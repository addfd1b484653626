# M8: senders at different homes did not fence each other

**Found by** a model tester.

**How it showed.** The old sender reached only one home, and the new one only the other. Both stayed active, and half of the new one's trips were `not_delivered`.

**Cause.** Claims were compared only within a relay.

**Fix.** A claim states that the client cannot also make it at its other home. The relay then passes it on, when the homes have a path. The other home fences its sender, or answers with that one's claim.

**Test.** `sender_is_fenced_by_a_successor_at_its_other_home`.

**Cost.** An API field, and about 30 bytes of control traffic for each such claim.

**Rejected.** Passing on every claim needs no field and covers clients of 0.5.0, but adds two control messages to each setup of a storm.

**A regression (R1).** A model tester found that a report which overtook its claim locked that sender out of the other home. The winner had inherited the loser's connection identifier,
so its own older connection looked abandoned. A reported session may now resume from any connection (`claim_that_its_report_has_overtaken_takes_effect_on_an_older_connection`).

**A lost fence (R3).** A model tester found two more cases. A claim was not passed on if the client's other home fell silent less than 400 ms before it. A report was sent once, so an undetected cut lost it.
The library now repeats a claim at the remaining home when the other fails without having answered it. A home repeats its report each second until it is acknowledged.
The tests are `sender_whose_home_falls_silent_at_its_claim_fences_the_sender_there` and `claim_report_is_repeated_until_the_other_home_acknowledges_it`. The cost is one control message for each report.
