# 10.6: the solver gave up most alarms for a few trips

**Found by** a model's study of release 0.8.0, whose patched solver kept a plan with 5 more trips and 92% fewer alarms than one that it had found.

**Cause.** After a refused trip, the solver plans the trips alone, and books the rest on those schedules. On the reference grid with three slow substations, that
plan has 1,000 trips and 3,340 of 12,000 alarms. It then lets all slots grow by one common factor, with the trips' periods. If that loses a single trip, the
small plan wins. The unpatched solver escaped on that grid (11,731 alarms), so the 92% was not reproduced; a chain of four links shows the same kind.

**Fix.** The order of trips before alarms stays. A last stage pins the admitted trips, frees all schedules, and after each lost trip restricts only that trip's slowest
links. Its result replaces the plan only if it ranks higher, so no plan has fewer trips than before.

Alarms admitted on the chain's three fast links, of 40 each. The tight trips cross the first two, and every plan has all 4 trips.

| Deadline of the tight trips | Before | Only larger slots | Periods free too (chosen) |
|---|---|---|---|
| 18.25 ms | 30, 30, 13 | 34, 34, 24 | 34, 34, 40 |
| 21.25 ms | 28, 28, 13 | 31, 31, 24 | 31, 31, 40 |
| 24.25 ms | 24, 24, 24 | 24, 24, 24 | 40, 40, 40 |

My first guess was that only slot sizes were at fault. A slot takes at most 1 ms of its line, so the trips' 2 ms period also halves a link. Of 72 chains, 5 gained alarms and
none lost a trip. Eight generated grids of 24 to 60 relays with slow lines admit the same counts as before. The stage costs one round if it gains nothing, and at most ten.

**Test.** `tight_trips_cost_no_alarm_that_fits_beside_them`.

**Limit.** The search is still a heuristic on a tight trip's own links: at 19.75 ms all 40 fit, so they would at 21.25 ms too. Fixing the slow link's slot from the start gained
nothing there; it would have to shrink. The stage was not run on 400 relays.
