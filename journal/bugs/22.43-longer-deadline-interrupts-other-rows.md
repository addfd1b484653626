# 22.43: raising one row's deadline interrupted the other rows of its flow

- **Found by** a model tester, before the release. It is a regression from the fix of 21.72: 9 of 276 trips of an unchanged row were lost, and a TCP connection was reset.
- **Cause.** A circuit with a longer bound does not cover its senders, so the old flow ends for all of its rows.
- **Fix.** The flow gets the longer bound only if every running row has a longer deadline. Otherwise `configure` warns, so 21.72 stays open for a row of a shared flow.
- **Tests.** `longer_deadline_of_one_row_leaves_the_circuit_of_an_unchanged_one`, and the expected failure `row_of_a_shared_flow_gets_its_longer_deadline`. 21.72's test, which required the interruption, now raises both rows.
