# I6: a flow did not return to a sender that had attached before its second home was added

- **Found by** a model tester. It is a case of [C9](C9-unprotected-flow-at-other-home.md).
- **Cause.** The library learned the number of homes only when it attached, so it requested no move.
- **Fix.** A status with a route from another ingress also shows a second home.
- **Test.** `sender_that_attached_before_its_second_home_was_added_requests_the_move_back`.
- **Cost.** None.
