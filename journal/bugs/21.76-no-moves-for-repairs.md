# 21.76: the repair of a trip never moved other flows

- **Found by** a model tester of 0.13.0. After a cut, a trip was still `down` 21 s later, although the telemetry on its detour could move. An unrelated open then caused that move.
- **Cause.** Only a refused open requested the search for moves.
- **Fix.** A trip whose repair has lacked capacity for 2 s requests it too, for a full link of the routes that it would get on idle links. The release of the moved flows' old routes starts its next search.
- **Test.** `other_flows_are_moved_for_the_repair_of_a_trip`.
- **Cost.** At most four such searches a second, and one in 2 s for each trip; those for opens go first. As for an open, the flows leave only one link, and the freed capacity is not reserved.
