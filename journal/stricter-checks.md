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

## Checks that had been weakened

| Check | Now |
|---|---|
| Plans in CI | Ten: restores, upgrades from 0.6.0 and the way back, circuits, clock pauses, power loss, and the two earlier ones. The upgrade plan found [Z1](bugs/Z1-stale-relay-links.md) at its first run |
| Scripts of fixed bugs | CI runs those of `cases.toml` once each. A stall of 50 ms excuses a failed set-up, and the verdict of the eight `timed_cases`; any other failure fails CI |
| Lab tests | A simulated run may have no violation. On real processes, a timing violation or a repeated open needs a stall of 10 ms within 0.5 s of the replay or the opens |
| `.ci/check_report.py` | Needs a probe on every core, and a stall or run-queue wait of 1 ms, or 10 ms for a late outcome or a dropped flow. `report.json` now keeps each relay's longest wait |
| `restored_routes` | Fails CI again, unless a core stalled for 50 ms in the 5 s before the restore or during it |
| `standby_expiry` | An election restarts its timer, so CI enforces it with a limit of 15 s plus the stalled time (`standby_leak`) |
| Short trips, rate rejections, each second's cells, capacity, local flows, deleted tests, relay speeds, the IEC 104 command, fuzzer seeds, tool versions | Restored in 0.6.0 |

### What is still weak

- CI prints the plans' timing checks, owed deliveries among them, but does not fail for them.
- The lab's rules apply to a whole replay, not to each message. With a cluster on four cores of a busy host, 13 of 14 replays had a stall of 10 ms, and none had a violation.
  A demo beside other tests will nearly always have its 1 ms.
- Scripts that measure time, or need a virtual machine or a release before 0.6.0, are not in CI. Nor is `upgrade-storm`.

### Attempts

| Attempt | Outcome |
|---|---|
| Two clusters on four cores | Nine of ten plans failed, six of them `recovery`. One cluster takes 2.7 cores and more in a storm, so each gets eight |
| No real-time priority for restarted relays | It avoided starvation by other relays, but tested no deployed configuration, and `cell_rate` still failed. Every relay of a plan is now restarted with that priority before the load begins |
| One probe at normal priority | It counts the real-time relays' own work as stalls. A second probe above their priority now judges their cells |
| A lab probe from the cluster's launch on | The launch itself delayed it by over 100 ms in 14 of 14 tests, which excused everything |
| `cmp` to detect writeback during the copy of a disk image | Each power loss took 3 to 9 s. The image's modification time shows the same |
