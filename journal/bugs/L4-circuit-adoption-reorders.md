# L4: the move to a faster circuit reordered GOOSE states

Found by a model tester who read the fix of 2.13.

- **Cause.** A receiver orders only the messages of one flow.
- **Fix.** New messages wait for the old flow's outcomes, within the limit of `Q6-circuit-adoption-loses-a-trip.md`.
- **Test.** `messages_wait_for_the_outcomes_of_the_previous_flow`.
- **Failed attempt.** Counting the bound from the move made a trip wait behind messages that had already expired on a down flow.
