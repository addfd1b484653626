# How the lab divides the host's cores

**Problem.** The first 24-relay runs missed hundreds to thousands of trips, although the cells were
on schedule. The load driver offered messages up to 460 ms late, which pointed at the ordinary
threads and not at the pacers. `/proc/*/task/*/schedstat` confirmed it: on 12 cores the relays' API
threads ran 0.55 cores and waited 5.2.

All figures are from a 32-core virtual machine. Unless marked idle, it was compiling at the same
time, and each is a single run, so they rank layouts and no more.

**First guess, wrong:** the kernel packs tasks onto few cores. They were spread evenly. The cores
were full: under load a timer wake-up cost 36 µs, so the real-time threads alone took 9.9 of 12 cores
(pacers 6.7, emulator 2.1, timer probe 1.0).

**Second guess, wrong:** with 32 cores, give each of 24 pacers a core and keep the other 8 awake. On
an idle host that missed 362 to 951 of about 5,160 trips in three runs. The API threads, planners,
load driver and emulator need about 4.5 cores on average and far more in an alarm burst. With every
virtual core busy, the probe also saw stalls of 60 to 100 ms.

Layouts tried on one 6 s scenario with 1,560 trips:

| Pacers | Idle-priority spinners on | Missed | Max latency, ms | Schedule error p99 in calm, ms |
|---|---|---|---|---|
| A core each, spinning | the other 8 cores | 48 | 38.6 | 14.15 |
| A core each, spinning | none | 1 | 34.4 | 0.09 |
| A core each, sleeping | none | 0 | 32.6 | 0.15 |
| Unpinned | none | 0 | 15.9 | 0.60 |
| Unpinned | the emulator's cores | 0 | 17.6 | 0.42 |
| Unpinned | the shared cores | 0 | 15.1 | 0.25 |
| Unpinned | the shared cores, yielding | 0 | 14.6 | 0.28 |
| Pinned, sharing with other threads | the shared cores, yielding | 0 | 15.1 | 0.13 |
| Whole relay pinned | the shared cores, yielding | 0 | 15.3 | 0.14 |
| Whole relay pinned | the emulator's cores | 0 | 14.5 | 0.18 |

From the fourth row on, the emulator has its own cores and the pacers never spin. A pinned pacer also
starts its standby thread, so the last three rows include that effect.

**Choice.** Letting ordinary threads use the pacers' cores halves the maximum latency. Pinning the
pacers cuts the schedule error about as much as keeping every core awake, and leaves the cores idle.
So the emulator gets its own awake cores, pacers are pinned where there is a core for each, and a
pacer has its core to itself only if as many cores remain for everything else. Only the pacer is
pinned, not the whole relay, so that a control center's API thread can move to a free core.

[400 relays on one host](400-relays-on-one-host.md) needed another layout.
