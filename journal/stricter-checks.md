# Checks that passed what they should not

The checkers of 0.3.0 had planted-fault tests, but each planted a fault that its author had thought of. The cases below
passed. [owed-deliveries.md](owed-deliveries.md) has one more.

## Silent captures

The rate was measured from the first to the last cell of each sender process. That excused a crashed relay without
knowing about the crash, and so excused every capture that ended early. A gap of 500 ms in a minute hid in the 1% tolerance.

The windows now say when cells are due, and only a recorded outage of the sender removes time from them. Rejected: failing
on any missing index, because a tap behind a lossy line loses single cells; and requiring an outage row for every
restart in a capture from the field, where a new index sequence is the only record. If there is a list of outages, or
the gap covers a whole window, a restart excuses nothing.
The lab's tap loses nothing, so there one skipped slot is enough to lose `held`.

## Stalls that excused everything

The stalls of all probed cores were merged into one set, so with more cores more of the run was excused. The lab now
asks the kernel where each pacer thread may run, which stays right when the core layout changes, and takes the longest
stall of one such core. An unpinned pacer still has every core as a candidate, so its verdict is the weakest.

The probe woke every 487 µs, twice as often as a relay. One tick per slot period would match a relay exactly, but with a
period of 5 ms it misses most stalls of 2 ms, and the relay would be blamed. At 997 µs the first tick falls within 1 ms of a
stall's start, so a cell that is late by `r` meets a recorded stall of at least `r` less 1 ms, which is the rule.

One skipped slot before a timely cell was excused by any stall since the previous cell. The stall must now fall between that slot's time and the next cell.
Its length cannot be required: on a line with no idle time a pacer skips a slot that is just over 1 ms late, of which the probe may see almost nothing.

## The wall-clock step

| Option | Outcome |
|---|---|
| Time namespace | It offsets only the monotonic clocks. |
| An offset in the project's own clock function | It misses the reads in `std`, `jiff` and `tracing`, and any new direct read, which is the fault to be caught. |
| `libfaketime` | The tests would need a package that a fresh machine lacks. |
| Define `clock_gettime`, `recvmsg` and `recvmmsg` in the executable | Chosen. Packet timestamps move too, and a queued packet keeps its old one, as after a real step. |

## Late cells in the storm

The classifier has stall counts among its features, but corrects for hundreds of them. The separate test takes the
larger of two statistics per link. The sum of late cells alone is dominated by one long stall in a calm block (a test plants
that), and ranks alone ignore how long stalls are. Without any late cell, one late slot in about 7 storm blocks is detected.

## What CI does not run yet

| Check | Runs |
|---|---|
| `tests/promises/run.sh --safety-only --plans late-restore circuits clock-pauses power-loss`, about 2 minutes side by side | One at a time, the safety checks passed twice each, and four times for `clock-pauses` in its present form |
| The upgrade plans, which need a build of the previous release | `upgrade` and `upgrade-restore` passed once from 0.5.0. `upgrade-storm` has not run with its restored input |
| `.ci/suites/known-issues.sh --bugs 1.1 1.2 1.3 1.5 1.13 1.16` | Seven of seven rounds passed, but a stall can fail a set-up |

`.ci/check_report.py` and the lab tests still excuse timing-dependent violations without a stall. A rule that required one was withdrawn:
on shared cores the lab probes only one core, and `report.json` omits the run-queue waits, so it could fail by chance.
