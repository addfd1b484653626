# 400 relays on one host

Single runs on a 32-core virtual machine, without link-time optimization.
[Scale](results-0.3.0/scale.md) has the figures of release 0.3.0.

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

Release 0.2.0 then missed 125,856 of 169,061 trips, and started only with `--wait-strategy insecure_coalesce`. Slots of
24 ms did not start at all.

## Why the default settings did not start

250 relays on 20 cores reproduced it, and showed two faults of the lab.

**A spinning pacer shared its core.** The leak test makes the senders of captured links spin for a millisecond before each
slot. Three relays logged their start and nothing more, which looked like [the hang](hang-at-start.md), but their threads
were idle, and two were the same relays in the next run. A relay's slot phase is fixed. One that falls into another
pacer's spin makes every slot late, and a link needs 16 timely slots to enter service. Spinning relays now get a core
each, and no relay has stayed silent since.

**The emulator was slower than declared**, so links of the spinning relays left service for high latency. See
[the emulator](link-emulator.md). Slots of 24 ms have started since that fix too.

## Dropped flows, and a grant without protection

The audit of release 0.2.0 counted 235 flows as dropped, and 210 in a repeat, whose examples had all ended `down`. In that
repeat, emulated links left service up to 45 times in 2 s, from before the first flow to the last second. The audit takes
no relay's word for link state, so it expected those routes to work. 150 relays on 12 cores, where the emulator had no
core of its own, showed the same more strongly: 811 flows. With an emulator that keeps its latency, P4 held in all four
runs below. The audit was not changed.

One grant in the first run lacked disjoint routes. Its row was not kept and it did not recur, so **its cause is inferred**.
A link outage can remove a route between a grant and its answer, which took 5 s there, or hide a home relay. The audit accepts
either only after a fault that it knows. Five simulations with links that kept leaving service gave 15,656 grants, none with
one route or a shared transit relay; the 100 split ones were checked by the audit alone. The violation now lists the paths.

## Balancing the cores

150 relays on 12 cores have the same ratio as 400 on 32. One run for each row, each on top of the one before, beside
other work on the remaining cores. The first row has release 0.2.0 and twice the setups.

| Change | Missed of 16,130 trips | CPU of all relays, cores |
|---|---|---|
| Nothing pinned; a third of the packets leave the emulator over 1 ms late | 14,944 | 7.7 |
| The layout for crowded hosts from 12 cores on, not 16 | 4,904 | 6.5 |
| A fitted load estimate | 4,754 | 6.2 |
| One wake-up of the pacer in a period, not one every 8 ms | 2,925 | 5.4 |
| Slots of 24 ms, with deadlines of up to 320 ms | 577 | 4.6 |

A least-squares fit gave each relay 24 ms of CPU a second, plus 30 µs a slot, 5 µs a cell and 140 µs a second for each
endpoint. The old estimate had only slots and cells. The new one narrowed the cores' idle time in the storm from 5 to 34% to 0 to 8%,
but saved almost no trips: the event loops used what they got. The profile is flat. No function of the product takes
over 2%, and the pacers alone take half of the cores in calm.

At 400 relays the gain was smaller: 104,768 missed trips against 125,856, with the same wait strategy and other changes to the
product. The default settings now start, and P2 and P4 held in all three runs. No link left service for high latency when
no pacer spun. With four spinning pacers the logs still have 13 such changes at 12 ms and 119 at 24 ms. The suspect is the delay
that masking adds to a send, which the cell does not state.
