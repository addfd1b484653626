# 4.2, 4.3: rows, counters and the console disagreed with the sender

Found by model testers, with seven scripts and a browser. Confirmed trips raised critical alerts, rejected ones left no trace, and the console
showed 0 for lost trips, counted others twice, and lost the failures of a reopened name.

Each home judged a trip alone, although only the sender sees both. The console then combined totals.

- The sender reports each trip's result to its homes. A home holds its own rejection or missing receipt until that report, and records its own view
  only if none arrives. The report names the flow, so a relay without the grant records it too. A receipt no longer needs the grant.
- A missing acknowledgement at an egress keeps its row, but is no longer counted or alerted.
- Relays report the sequence numbers of failed trips by source and name, and the console counts their union. It shows unknown outcomes and omitted
  flows, and a flow's failures beside its state.

The report travels in an `Acknowledge` without ranges, because an earlier relay ends a stream at an unknown request.

Cost: one further request to each home for each trip and destination. For clients without the library, a rejection is recorded 1 to 2 s later.
Tests: `result_of_the_sender_replaces_the_view_of_one_home`, `trips_are_recorded_without_their_grant`, and the console's tests of merged reports.
