# K26: double failures cost trips although a path remains (partly open)

**Found by** the experiments in [spare-copies](../spare-copies.md). We then simulated every pair of failures on the two routes of five flows on a ring.

| How it showed | Cause | Fix |
|---|---|---|
| Cuts of both booked links to a single-homed destination cost every trip for 140 ms, although a third link remained | A copy that had met two blocked links to its egress was dropped | It continues with the lowest priority, so it still displaces no copy for another home |
| After crashes of one ingress and the other egress, the last 50 ms of trips before the repair were delivered but `unconfirmed` | The receipt for a copy waits 50 ms, and was omitted once a booked record had arrived, also one of the new route | Those receipts go to every ingress if one has gained a booked route meanwhile |

The first version of the second fix used a time window, and missed two trips because timers are rounded to 20 ms.

**Tests.** `cuts_of_two_links_to_the_only_egress_cost_no_trip_while_a_third_remains` and `trips_that_only_copies_deliver_are_confirmed_during_the_repair`.

**Cost.** A copy for a failed egress tries up to four of its links, in the padding, until the link state shows the failure.

**Still open.** On five generated grids of 40 relays (seeds 4010 to 4050), 3 of 280 trials still cost one trip each. In one, the copies' delay had grown to 35 ms on
the remaining path. In two, the trip was sent up to 3 ms before its repair and never arrived; we did not find where its copy was dropped. A path without a reservation carries only what
its padding holds, which `double_failure_costs_no_trip_on_a_remaining_path_of_slow_links` shows as an expected failure. The misses on small hosts need those hosts.

The same 280 trials on 0.7.0 again cost trips in 3 (`FLATWIRE_SEED=4030 FLATWIRE_RUN_COUNT=7`; runs 4031 and 4035). Each had a crashed relay and a cut link, and the trips were sent
163 to 292 ms after those. The link state is known by then, and the paths of copies ignored it.

**Link state.** The forwarder now gets each change, and searches its paths again in the pacer's sleep (`search_takes_bounded_steps_and_leaves_the_first_paths_usable`). The same 280 trials then cost
a trip in 2, both in run 4035, about 163 ms after the failures. That gain is within chance. A change also discards the cached detours.

**Why a rest must remain.** A path without a reservation has only its padding, and the schedule may not follow the load. If the trips of the failed routes exceed that padding, some miss under any routing.

## A traced trial

On a candidate of 0.8.0, 1 of 224 trials cost a trip (`FLATWIRE_RUN_COUNT=7`, seeds 4010, 4030, 4050 and 9100; run 9102). One home of the source had crashed, and the other's booked link was cut.
The flow's copies took 19 to 26 ms, where its repaired route took 5 ms. The trip was sent 11 ms before that repair.

| Attempt, for a flow with no route in service | Trips that run 9102 missed |
|---|---|
| None | 1 |
| A copy to each egress | 3 |
| The copy goes to the route's own egress, and not to its partner's | 2 |

More copies cost more trips, and another egress does not help, so we infer that the padding was the limit. Neither change was kept. **Wrong guess:** that the repair removes the flow from the copy's egress; it stays there.

## Congestion on one link

"The padding was the limit" was only partly true. Traces showed that the copies of all nearby trips, also of flows that still had a route, met on one thin link while parallel links had room. A link with a backlog now sends
each fragment once before any twice, and a copy that would wait long also takes another path. [The flood's entry](../deadline-flood.md#double-failures) has the trials.

**Tests.** `copies_beyond_the_capacity_of_their_path_take_another` and `link_with_a_backlog_sends_each_fragment_once_before_any_twice`.

**Still open.** A few trials cost trips, and the expected failure for a path without enough padding remains.
