# The final check of 0.12.0

A model tester ran this list. The release's code is f7a5d1b0. Some runs began before it existed, so each result names its commit.

## Against 0.8.0

```sh
sudo benchmarks/compare_releases.py grids --binary RELEASE/flatwire    # alternately, b936ea91 first
```

Both releases read the grids that 0.8.0 generated from seeds 36121 and 36122, on a 32-core host that ran nothing else. The new code was ed66d0d7.

| | 0.8.0 | ed66d0d7 |
|---|---|---|
| `bench relay`: thousand cells a second | 215; 319; 319 | 281; 304; 319 |
| Late cells per million at 200,000 | 0; 0; 0 | 202; 0; 0 |
| `bench admission`: grants a second | 19,486; 22,663; 21,595 | 26,786; 28,344; 29,256 |
| p99 at 2,000 a second, ms | 49; 48; 51 | 40; 41; 40 |
| A planner's memory, MiB | 229; 235; 229 | 237; 234; 251 |
| Restart of all planners, s | 1.4; 1.2; 1.4 | 1.2; 1.2; 1.0 |
| `plan` of 400 relays on 8 cores, s | 49.3; 46.9; 45.2 | 6.4; 6.0; 6.3 |
| Its CPU time, s | 215; 197; 196 | 26; 25; 25 |
| Its memory, MiB | 796; 792; 798 | 275; 275; 277 |
| Cover between / within sites, Mbit/s, with all 34,000 flows admitted | 10,519 / 16,220 | 7,754 / 13,974 |

The storm is `lab run --network netns` on 24 relays, with crashes of the leader and a relay. Its first three runs all violated P1 on the new code, so four more pairs followed, on another host and with 85509730, to find the cause. These are all 14 runs, in order. P2 and P4 held in each.

| Code | Late timer wake-ups, % | Missed of 5,165 trips | p50 / p99, ms | Over 8 hops | Relays' cores | Largest relay, MiB | P1 |
|---|---|---|---|---|---|---|---|
| 0.8.0 | 18 | **207**, violating P3 | 13.9 / 36.1 | 29.3 / 36.9 | 11.8 | 31 | **violated** |
| ed66d0d7 | 0.13 | 0 | 5.4 / 18.4 | 17.6 / 19.4 | 10.0 | 36 | **violated** |
| 0.8.0 | 0.000 | 0 | 4.9 / 17.5 | 16.6 / 18.5 | 9.5 | 32 | held |
| ed66d0d7 | 33 | **48**, violating P3 | 10.5 / 33.5 | 26.8 / 37.0 | 18.3 | 37 | **violated** |
| 0.8.0 | 0.003 | 0 | 4.9 / 17.6 | 16.6 / 18.5 | 9.3 | 33 | `host_limited` |
| ed66d0d7 | 0.12 | 0 | 5.4 / 18.5 | 17.5 / 20.3 | 10.3 | 36 | **violated** |
| 0.8.0 | 0.008 | 0 | 4.8 / 17.5 | 16.5 / 18.5 | 9.1 | 32 | `host_limited` |
| 85509730 | 0.000 | 0 | 5.3 / 18.1 | 17.1 / 19.0 | 9.6 | 36 | held |
| 0.8.0 | 0 | 0 | 4.8 / 17.4 | 16.5 / 18.7 | 9.3 | 31 | held |
| 85509730 | 0.000 | 0 | 5.4 / 18.4 | 17.5 / 19.2 | 10.0 | 36 | held |
| 0.8.0 | 0.000 | 0 | 4.8 / 17.5 | 16.4 / 18.6 | 9.4 | 32 | held |
| 85509730 | 0.004 | 0 | 5.4 / 18.3 | 17.4 / 19.2 | 9.9 | 37 | `host_limited` |
| 0.8.0 | 0.000 | 0 | 4.8 / 17.6 | 16.5 / 19.0 | 9.3 | 31 | `host_limited` |
| 85509730 | 0.69 | 0 | 5.4 / 18.5 | 17.5 / 23.2 | 10.4 | 36 | **violated** |

**On a quiet host the new code is slower and larger:** 0.5 ms at the median, 0.9 ms over 8 hops, about 7% more CPU time and 4 MiB. The cause was not traced.

**P1** was violated in exactly the runs with over 0.1% late wake-ups. In the last one, 4, 1 and 5 cells of three links had no stall to explain them, and on the first two links they were at most 1.4 ms late beyond the measured stalls. The first three runs kept no such detail.
0.8.0 had no run with moderate stalls, so these runs do not show whether it would pass one, nor whether the new code provokes stalls.

**Replayed stalls were not compared.** 0.8.0 has no `--host-traces`, and its nodes refuse the network file of the new lab. The new code's three attempts did not start either: the grid declares no latency for the recorded delays, so a link stayed `HighLatency`.

## The demo

| Run | Commit | Missed trips | Verdicts |
|---|---|---|---|
| `flatwire demo` as root on 32 cores, eight runs of the ten planned | 85509730 | 0 of 8,609 in each | **One exited 1**: P1 was violated, with 0.06% late wake-ups and cells up to 1.7 ms late beyond the stalls. Six were `host_limited`, and one held. No leak test found anything |
| From the installed Debian package, without root | 10dbca2e | 0 of 8,609 | P1 `host_limited`; the others held |
| From `cargo install --git`, without root, on two cores | 10dbca2e | 0 of 582 | The same |

The last two rows are CI's run of `.ci/suites/packaging.sh`, which does exactly that. The tester read its log and did not repeat it.

## The README's commands

**This item is not finished.** As user `nobody`, on a fresh clone of 85509730 with an empty Cargo home, `cargo test --workspace --no-run` succeeded on four and then eight cores.
`cargo test --workspace --no-fail-fast` on two cores had run 15 of 94 test programs when the host was needed for CI: 83 tests passed and 0 failed. The build for `cargo run --release -- demo` had not ended.
The whole suite passed in CI on 10dbca2e, as root on 32 cores.

## Stored data

The committed fixtures cover formats 1 to 7 and releases 0.10.0 and 0.11.0, and their tests passed in CI on 10dbca2e. Only the commit of the format 5 fixture names the commit that wrote it, so the check wrote new data:

```sh
OLD_BINARY=OLD/flatwire PYTHONPATH=../shared/repro/operator python journal/final-check-stored-data.py target/release/flatwire
```

[The script](final-check-stored-data.py) runs three relays and three planners of the old commit, with a circuit (not in 0.3.0), 20 opens, 5 closes, a second network version and a backup, and kills them. The new release must start from those disks, and then from the backup,
with the same flows, identifiers, specifications and version. It must confirm a message on every flow, and export the first relay's old events unchanged.

**f7a5d1b0 opened all ten whole:** 388d85d (format 1), 74f936a and 66456ca (2), 1f2b65d (3), 005d279 (4), d3d256e (5), b936ea9 (6), b4376030 (0.9.0), af99e221 (0.10.0) and 7396dfc4 (0.11.0).

## The model testers' scripts

```sh
python ../shared/repro/run.py target/release/flatwire    # with GUEST_ROOT, FLATWIRE_0_3_0 and FLATWIRE_0_4_0
python ../shared/cases/NAME.py target/release/flatwire
```

They ran unchanged on 10dbca2e, or on f7a5d1b0 for the three that name an old release. Those about timing had four cores each; the others shared four cores in threes or fours, on a busy host. `clients/replaced_session_wins_after_reboot` takes 18 minutes, and did not run.

**173 of 183 pass**, two fail, and eight end in their set-up.

| Script | Against [the run on 0.10.0](bugs/scripts-that-cannot-pass.md) |
|---|---|
| `datapath/transit_restart_fails_trips_on_slower_route` | **Failed**: 6 and 1 trips missed after 2 of 12 restarts. To trace it, it ran alone on four cores: f7a5d1b0 passed twice, and 0.11.0 passed once and failed once. One of the passing runs of f7a5d1b0 missed 22 trips outside the judged intervals. Host stalls are the probable cause, which is not proven |
| `recorder/known_k14_periodic_stalls` | Passes now |
| `recorder/known_k09_weakened_grant` | Passed, but it depends on a race, so K9 stays open |
| `gateway/nic_filters_vlan_tagged_goose`, `paused_guest_forwards_stale_trips`, `clock_step_hides_frame_age` | Their first set-up failed, because the tester had not set `GUEST_ROOT`. With Debian's kernel there, they pass |
| `operator/downgrade_to_0_3_0_does_not_start` | Not run then. It passes on f7a5d1b0 |
| `recorder/known_k11_old_client_repeats_close` | Not run then. **Its set-up fails** on f7a5d1b0: the relay refuses the 0.3.0 client's protocol 1 and names the remedy, as for `half_close_drops_reply`. An earlier attempt lacked the 0.3.0 build |

As before, K10 fails, and the seven other scripts on that page end in their set-up.
