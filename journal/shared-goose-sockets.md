# Sockets that GOOSE rows share

**Problem.** Each row had a receiving raw socket and a tap. The kernel runs the filter of each for every frame of the interface, and rows of one address each read all of its frames. See [13.6](bugs/13.6-changed-rows-stall-or-swap-a-pair.md).

| Option | Verdict |
|---|---|
| APPID in each row's kernel filter | Ends the repeated reads, but the kernel still runs one filter for each row. Not built |
| One socket for each interface | A flood for one group would overflow the buffer of all. Small sites had a buffer for each service. Not built |
| `PACKET_FANOUT` with a hash | Two groups of a small site can collide, and a service with several groups would lose the order of its frames. Not built |
| Up to 16 sockets for each interface, assigned by set of groups | **Chosen.** Sites with up to 16 sets keep their isolation |

The socket's reader only looks a frame up in an index, and appends it to the queue of each selecting row. That queue has the role that the row's socket had: frames wait in it during a handover, and a row's next version inherits it.
Calling the rows directly would have needed an atomic switch of all changed rows, which is the stall that had to go.

Each row still has a socket for sending, opened with its first frame and bound to no protocol, so the kernel runs no filter for it. A shared one would have let one row's overdue frame block all others. The taps are shared.
Group memberships change on another thread, since they wait for the kernel's lock of all network configuration.

**What still grows.** The kernel's filters together compare each frame with every group, in two instructions each. Before cluster version 4, a frame names no row, and the far gateway compares it with each row of its flow.

## Measurements

`measure_goose_rows.py`, one run each, with two relays and two gateways on four cores of a loaded host. 0.13.0 is a release build, and the new code a development build.

| 20 events of 250 simultaneous states, bound 40 ms | States missed | An event's last state: median, worst |
|---|---|---|
| 0.13.0, 250 rows of one group | 4,795 of 5,000 | Past the bound |
| New, 1,000 rows of one group | 0 | 19 ms, 25 ms |
| New, 1,000 rows of 1,000 groups | 0 | 8 ms, 22 ms |

| A version for 1,000 rows of one flow | Trips of another row missed | Slowest |
|---|---|---|
| None | 0 of 385 | 4 ms |
| Add | 0 of 446 | 8 ms |
| Change `max_time_ms` | 0 of 475 | 5 ms |
| Change the group | 0 of 412 | 19 ms |
| Rename | 0 of 446 | 12 ms |
| Remove | 0 of 418 | 10 ms |

The second table and the second row of the first were measured with up to 32 sockets. A version that changes hundreds of flows was not measured.
