# TA3: the only sender fenced itself

- **Found by** a model tester. The client started two sessions on one flow while its connection to one home stalled.
- **Cause.** That home learned of the second session from the other home, and then refused the first claim. The library applied the fence to the second session, which it named as the winner.
- **Fix.** A session ignores a fence whose winner is itself.
- **Test.** `fence_of_an_earlier_session_of_the_same_client_does_not_end_the_later_one`.
- **Cost.** None.
