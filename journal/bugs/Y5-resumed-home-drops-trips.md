# Y5: a home that resumes after two replacements of the receiver drops trips (open)

- **Found by** a model tester. 3 to 5 trips were `unconfirmed`.
- **Cause,** from reading the code: the home reads old queries about the intermediate session, and raises the receiver's fence to the present.
- **No fix was tried.** It has no test: two attempts to reproduce it in virtual time lost no trip.
