# 9.1: stalls and jitter were taken for pauses of the clock

**Found by** a model's run of release 0.8.0 on 27 contended hosts, which logged over 1,100 pauses and missed 48% of its trips.

**Cause.** Any fall of the minimum offset by 0.3 ms counted, and a link that was late or overdue could not object. But the minimum rises by 500 ppm whenever no cell is fast, so
it falls after every busy spell. Each false pause then charged all links of its relay for seconds. A fallen report also made the neighbor step its own minimum up, which fell again.

**Fix.** A pause needs a round trip below the link's least. The status states and echoes each correction, so no relay guesses whether its neighbor has followed.
[Wire format](../../crates/core/flatwire-proto/src/wire_format.md#pauses) has the rule, and [clock-pauses](../clock-pauses.md#the-round-trip-rule) the reasons and options.
`offset_fall.rs`, `report_fall.rs`, the restart after a negative round trip and the hold for a fall are gone. `pause_backlog.rs` stays: it covers cells that are unread, which no rule about read cells replaces.

**Tests.** The five tests of `jitter.rs` failed before.

| 27 relays in the link harness, first 22 s of the given recording | Inferred pauses | 8-hop ages overstated by, p50 / p99, ms |
|---|---|---|
| Recorded delays, late slots | 464, now **0** | 8.2 / 41.3, now 4.4 / 6.0 |
| The same, and a stall also stops the reads | 1,787, now **0** | 19.5 / 69.2, now 4.5 / 6.6 |
| Delays rounded down to 2 ms, as in `trace_scenario.py` | 24, now **0** | 0.5 / 3.5, now 0.5 / 0.9 |

The new figures are those of this fix alone. The shipped code also inferred none in the second 22 s, which I had not run before, with neighboring sites at ±100 ppm. With the recorded delays,
no link left service in either half. The harness lets no cell overtake, so its delays are somewhat longer than the recorded ones. It also inferred none with only two links for each relay, and with a least latency of 0.

On real processes, `trace_scenario.py` ran on three cores, which 27 relays overload. Release 0.8.0 logged 656 pauses and missed 1,030 of 1,200 trips. A debug build with the fix
logged none and missed all; a later one did not get its planners ready there. So those runs show only the count of pauses. With 9 of the relays, both versions logged none and missed none.

**Cost.** 8 bytes in each status. The blind spot grew: a pause does not show while it is within twice the jitter, or within a rise of the latency that began less than 2 s for each millisecond, plus 10 s, ago.

**Limit.** The least round trip is measured, so the rule is statistical where no least latency is declared. Links that are all faster than in the last 5 to 10 s are still a pause ([K12](K12-latency-fall.md)).

**Regression X2, fixed in 0.10.0.** A model tester paused one or two relays of a line of three with their clocks, 30 times for 3 to 1,500 ms, with a least latency of 0. None of 13,796 trips was stale, duplicated or reordered.
But after a pause of 30 ms, trips failed for 98 ms more, against 51 ms on release 0.8.0; after 10 ms, for 62 against 52 ms. By reading, `has_negative_round_trip` holds for the evidence's whole 50 ms, and each cell in
that time makes a further 50 ms of ages unknown. In 0.8.0 that ended when the neighbor's report had followed. It now tests the latest round trip, which the echo makes positive.
`ages_are_known_again_one_backlog_time_after_the_echo_of_a_pause` failed before. I did not repeat the tester's run on real processes.
