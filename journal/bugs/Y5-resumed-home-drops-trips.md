# Y5: a home that resumes after two replacements of the receiver drops trips (open)

- **Found by** a model tester. 3 to 5 trips were `unconfirmed`.
- **Cause,** from reading the code: the home reads old queries about the intermediate session, and raises the receiver's fence to the present.
- **No fix was tried.** Its expected-failure test is `home_that_resumes_after_two_replacements_loses_no_trip` (flatwire-edge, `tests/delivery/replacement.rs`), which loses 3 trips. Attempts in which the receiver did not reconnect to the home just before the resume lost none.
