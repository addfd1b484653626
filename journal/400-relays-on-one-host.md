# 400 relays on one host

Single runs on a 32-core virtual machine, without link-time optimization.
`docs/performance/scale.md` has the current figures.

## The launch

**Problem.** The first attempt started 240 relays in 5 minutes, held 9.4 GiB and ignored SIGINT. It was
killed, which left its temporary directory behind.

**Wrong guess:** planning holds the memory. It peaks at 350 MB. The likely cause, inferred and not
reproduced: each `fork` stalled the emulator, which then queued a backlog from 400 socket buffers of
32 MB and never freed it, which slowed the next `fork`.

| Option | Assessment |
|---|---|
| Plan in a child process | Addresses the wrong cause |
| A helper that forks the nodes | Signals, waits and standard input would all pass through it |
| `posix_spawn` of a subcommand that sets its own namespace, cores and parent-death signal, then executes the node | Chosen. A restart in the storm no longer forks the lab either |

The 403 processes now start in about 3 s, from a lab of under 400 MB. A second subcommand owns the temporary
directory and removes it when its standard input closes, so SIGKILL and aborts leave nothing.

## What a cell costs

The plan for the whole load had 1.4 million slots and 6.7 million cells a second. With 400 processes the
profile is flat and a one-cell slot costs ten times its usual 5 µs, which points to cold caches.

| Schedules, no load | Network | Result |
|---|---|---|
| Cap of 2,000 cells a second per relay: 760,000 slots a second | netns | Every core full, on a machine that was also compiling; not ready after 60 s |
| 4 ms: 418,000 | netns | Pacers 22.6 cores, 54 µs a slot; emulator 3.2 |
| 4 ms | loopback | Pacers 16 cores, 38 µs a slot; emulator 2.5 |

A cap per relay is the wrong control: at 2,000 it refused 349 trip flows and still left too many slots.
`--min-period-us` limits slots and lets busy links have more cells in each.

The emulator spent half its time in `sendmsg` and a seventh in `recvmsg`, so readiness polling was not
built. Its sockets are now connected, which saves the route look-ups. That gain was not measured by itself.

## Three defects of the product at cold start

| Symptom | Cause | Fix |
|---|---|---|
| With 12 ms slots a leader was elected, but the grid was not ready after 45 s | Raft's fixed 75 ms heartbeat timeout was below the planners' round trip | Timers follow the links |
| A planner's relay was saturated for 35 s | A search for an alternative control route for each slow peer | The searches are rate-limited |
| Event loops took 8 cores for 45 s | Link state was resent after a fixed 50 ms, and a late acknowledgement was ignored | Each late acknowledgement doubles the timeout. Loss alone does not, so lossy links recover as fast as before |

With all three, the cold start took 7 s. They were not measured apart.

## The storm

| Change | Missed of 2,000 trips in calm | Of 43,000 in all |
|---|---|---|
| 6 ms slots, nothing pinned | 1,614 | 42,388 |
| 8 ms | 1,167 | 41,807 |
| Real-time load driver, pings in phase, trips first in the event loop | 1,475 | 41,903 |
| 12 ms, each relay pinned to a core, smaller slots | 23 | 39,436 |

Unpinned, messages waited up to a second for an event loop while over a tenth of the cores were idle. The
pings of 12,000 idle endpoints take about 8 cores. In the storm the event loops take 10 cores, a third of
that in searches for alternative routes, and the pacers 9, which fills the relays' cores.

Slots of 24 ms did not start: emulated links left service for high latency about every 2 s. The
suspect, not tested: 8, 16 and 24 ms are within 3 µs of a multiple of the emulator's 127 µs tick, so its
rounding error stays high for many slots. A tick of 137 µs would avoid that.
