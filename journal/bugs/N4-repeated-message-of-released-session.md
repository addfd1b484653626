# N4: a home rejected every message of a reattached sender

**Found by** a model tester, on real processes.

**How it showed.** The flow was `protected` and ran on one home, after a reconnection during which the application had attached again.

**Cause.** The library repeated a released session's message under the new session's claim. If its random sequence number was higher, every later message was out of sequence.

**Fix.** Only messages of the flow's present session are repeated.

**Test.** `unanswered_message_of_a_released_session_is_not_repeated_in_the_next_one`.

**Cost.** None. The released session's message is `unconfirmed` unless the other home carried it.
