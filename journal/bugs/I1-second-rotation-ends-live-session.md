# I1: a key rotation just under 5 s after another lost trips

- **Found by** a model tester, before release. It was a regression of V1's fix, and cost about 250 ms of trips.
- **Cause.** All sessions with a replaced key shared one expiry. A rotation of the node's own key added the sending session to the pending expiry of the previous rotation.
- **Fix.** Each session has its own expiry.
- **Test.** `second_rotation_does_not_end_the_sending_session_at_the_deadline_of_the_first`.
- **Cost.** None. A second replacement of a peer's key no longer extends the sessions of the first.
