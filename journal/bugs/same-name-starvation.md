# A loop of no-op puts starves another process's change of the same name

- **Found by** the author of [the compare-and-swap](../flow-name-revisions.md), by reading, and shown in virtual time. No release has it.
- **Cause.** Every answer raises the name's revision, a refusal or no-op too. A process that gets one in each round trip of a more distant process makes every attempt of that process stale.
- **Fix.** A change that is stale twice, at a rising revision, reserves its name in the leader's memory. So does one that a write overtakes between its decision and its commit.
  The name's other puts wait until its next attempt is decided, or 1 s has passed. Delaying a put is always safe, so the decision rule and its model check are unchanged.
- **Tests.** `requests_of_a_nearer_process_for_the_same_name_starve_no_change` (three kinds of competitor, 1 to 600 ms of delay, at most four attempts), and
  `client_that_stops_after_stale_attempts_delays_its_name_for_at_most_1_s`.
- **Rejected.** A no-op that does not write cannot cancel a dead process's pending close. A reservation after the first stale attempt would let each late copy of a cancelled put delay its name by 1 s.
  Matching attempts by request identifier would miss plain gRPC clients, whose identifier the relay makes anew for each attempt.
- **Limits.** A client whose round trip to the leader exceeds 1 s can still starve. So can one whose competitor repeats the very same change, and is refused each time.
