# TC1 to TC3: drift during an outage, or a short pause, expired trips for minutes

**Found by** a model tester, on release 0.7.0, with real processes and a preloaded clock.

| | How it showed | Cause | Fix |
|---|---|---|---|
| TC1 | After a cut of 60 s at ±90 ppm, 297 of 297 trips failed | The first cell's offset was added to a report from before the outage. That short round trip disproved the least latency, and was forgotten at 20 ppm | A report older than two intervals gives no least round trip |
| TC2 | After a pause of 20 ms on 14 ms lines, none of 1,958 trips was confirmed | The neighbor's filter followed at 500 ppm, with the same effect | A filter steps when the report falls and 16 cells are later by most of that (`report_fall.rs`) |
| TC3 | After an isolation of 250 s, trips failed for 30 s | The drift counted as a pause that the neighbor had yet to follow | The report's rise during the outage is refunded, up to the part of the pause that drift explains |

A step of the report used to cancel every pause that it still lacked. A step can now be partial, so it cancels only its own length.

**Tests.** `drift_during_an_outage_does_not_disprove_the_least_latency`, `pause_below_the_round_trip_does_not_disprove_the_least_latency` and
`drift_during_an_outage_of_all_links_adds_no_lasting_age`. Each failed before.

**Cost.** None in ages: a higher minimum lowers none. After a short pause, ages are still overstated for a round trip, 16 slots and up to 50 ms.

**Rejected.** Ignoring a fall that drift can explain would hide a real pause at the end of a one-way outage. So TC3's drift still counts as one pause
for the messages that wait in the relay then, as in [K12](K12-latency-fall.md). The first refund took the rise off any pause, also one that other links had measured.
