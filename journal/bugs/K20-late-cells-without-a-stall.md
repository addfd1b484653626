# K20: cells were late with no matching stall of the host

**Found by** the runs in [late-cells](../late-cells.md) and [busy-relay](../busy-relay.md), and by model testers on release 0.5.0.

**How it showed.** The demo exited 1 as root in 3 of 4 runs, and so did 4 of 6 full-rate storms. An idle relay could hold the host's one right to a whole core.

**Causes that were found.** The pacer's own work ([3.2](3.2-client-bursts-shift-cells.md), [3.5](3.5-pacer-delays-its-own-cells.md)). A pacer claimed the whole core at its
start, whether or not it would use it.

**Fix.** A pacer holds the claim only while its helpers run.

**Test.** `only_a_busy_pacer_holds_the_claim`.

**Cost.** Two parked threads in each further relay of a host.

## The guard of large slots

**Cause.** The guard never shrank for the 900 µs limit of the last call. In virtual time, eight links of 40 full-size cells every 4 ms were late without a stall.

**Fix.** The guard leaves the time of the send calls. The test is `guard_of_large_slots_makes_no_cell_late`. Such a relay has less margin for a slow fill.

## The probe

It misses up to 997 µs of a stall, and the masking delay adds to a cell's lateness. Two relays with pinned pacers and 1 ms periods ran on four cores of a busy host. All runs:

| Lab's probe | Length, s | Late cells | Without a matching stall | Largest error, ms |
|---|---|---|---|---|
| 997 µs | 30; 150; 60; 60 | 137; 1,037; 386; 314 | 0; 9; 1; 2 | 10; 15; 10; 10 |
| 997 µs, beside a separate one of 331 µs | 150 | 301 | 4; **0 by the separate probe** | Not recorded |
| 331 µs | 150; 60; 60 | 665; 253; 426 | 7; 5; 5 | **32; 36; 39** |

The second row is the control: those four cells were the host's. I then gave the lab the faster probe, and reverted that. Each of its runs had silences of over 20 ms. In the run that I traced,
every wake-up on all cores was about 1 ms late meanwhile, so I infer that the probe, which preempts the pacer, then took nearly all of the core.

Five demos on four cores, where pacers are not pinned, exited 0. They missed no trip, and had a matching stall for every late cell.

## Slots that exceed one window

**Cause.** All links of a relay had one phase. If their fills and send calls took over 1 ms, the last were late.

**Fix.** A new link gets the first offset, in steps of 2 ms, at which the estimated work stays within 700 µs (`slot_offsets.rs`). The window is planned for the fullest offset.
Relays below that work are unchanged.

**Test.** `no_cell_is_late_if_the_slots_of_all_links_take_over_one_millisecond`, which was the expected failure. It now also has 24 links, and compares empty with full cells.
`guard_of_large_slots_makes_no_cell_late` has a period of 3 ms in place of 4, so that it still tests one window.

**Failed attempt.** With 900 µs, no cell was late, but the guard was 200 ns short of a full fill.

**Regression (TH4).** The expected load assumed a window every 2 ms, so a model tester's one-core relay raised a false `host speed` fault. It now counts the windows of a period:
`second_window_at_most_doubles_the_expected_load`.

**Cost.** A further lead for each window, and such a relay counts as busy. It was tested in virtual time only.

## A version that enlarges the slots

**Cause.** A running link kept its offset, since a move to a later time leaves a gap in its supply.

**Fix.** A link whose schedule changes and whose window has no room sends one more slot of the old schedule, and then takes the next slot time of its new offset. That shortens a period. A link with an unchanged schedule never moves.

**Tests.** `no_cell_is_late_after_a_version_has_enlarged_the_slots_of_running_links`, which was the expected failure, and `link_that_moves_to_another_window_loses_no_cell_and_leaves_no_gap`.

**Cost.** A link that moves gets its new schedule one slot later. If its old slot still occupies the line at the new offset, that one period is longer, by less than the slot's time on the line.

## Mixed periods

**Found by** a model's review. A link of 9 ms meets every window of 8 ms links in turn, so the estimate added all of them, and the guard shrank below the fill of full cells.
Each period now adds only its fullest offset, and offsets are chosen with all of a version's links in view. The test is `link_with_a_coprime_period_leaves_each_window_its_guard`.
Large slots with coprime periods still meet, whatever their offsets; the pacer's page requires multiples.

## The start of a stall

The probe cannot tell when a stall began between two ticks. In virtual time, with the real probe loop and audit, a stall of 2.5 ms after which the pacer needs 100 µs leaves a cell
unexplained at 1 of 20 tick phases. That was the expected failure, `stall_explains_its_late_cells_at_every_phase_of_the_probe`.

**Failed attempt.** Counting each stall from the previous tick explains all 20. But a stall of 0.3 ms then excuses a cell that is 1.9 ms late, so the audit would pass a relay's own lateness.
`short_stall_explains_no_longer_delay_at_any_phase_of_the_probe` fails with that change.

**Fix (also 10.2).** The probe reads steal time, ticks every 250 µs and detects a slow core: [stall-attribution.md](../stall-attribution.md). Both tests pass, and the demo also crashes the leader.
The full-rate storms keep the slower ticks, and were not measured again.
