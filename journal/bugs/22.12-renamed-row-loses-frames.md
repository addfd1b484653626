# 22.12: a renamed GOOSE row loses frames without an alarm (open)

- **Found by** a model tester, before the release. Twelve versions renamed 40 rows at 50 frames a second, on an overloaded host. About 51 frames a version had no alarm, and 20 on release 0.13.0. Changes that kept the names lost none silently.
- **Cause, from reading.** Only a row of the same name inherits a queue. With over 16 changes, all old rows stop before a new one starts, which lengthens the gap.
- **No fix was tried,** and there is no expected-failure test.
