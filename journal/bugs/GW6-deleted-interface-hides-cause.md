# GW6: after an interface was deleted, one alarm could suppress that of a lost frame

`test_frame_for_a_failed_lan_is_not_confirmed_and_the_next_one_arrives` failed in one of four runs of the suite.

- **Cause.** The service tried to reopen its socket before the monitor's thread had recorded the fault, and raised `device_error`.
  The limit of one alarm a second then suppressed the one for the next frame.
- **Fix.** The service asks the kernel too, and leaves a failed interface to `lan_down`.
- **Test.** The same test, unchanged. No test forces the race.
