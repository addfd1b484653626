# Ages without a credit for serialization

## Problem

[A bound without double counting](bound-without-double-counting.md#serialization-once) credited the reverse cell's serialization as far as the round trip showed it. [Bug 11.1](bugs/11.1-stale-trips-on-policed-lines.md)
is the case that it dismissed in one sentence.

No protocol tells these two lines apart, since all cells have one size and the clocks are not synchronized:

| Line, declared with 2.048 Mbit/s and 0.5 ms | Forward | Reverse | Round trip |
|---|---|---|---|
| It serializes each cell of 192 bytes | 1.5 ms | 1.5 ms | 3 ms |
| It is policed, and its forward direction is slow | 2.5 ms | 0.5 ms | 3 ms |

An age that is safe on the second line is 1 ms too high on the first. Eight such hops then need over 41 ms even with no allowance for the clock filter. So "no stale message under every fault" and "36.2 ms over eight
hops of 2.048 Mbit/s" exclude each other, unless the operator states which line it is.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Credit what the round trip shows beyond the forward *limit*, in place of the floor | It passes the tester's case and keeps 36.2 ms. But the second line above still delivers stale trips, and stays `in_service`. A slow link is a fault that the promise covers |
| Measure the serialization from the spacing of a slot's cells | A slow line has one cell in a slot. A shaper with a burst of one cell spaces the cells without delaying the first |
| A column by which the operator states that a line serializes | Sound, and it would restore 36.2 ms for real E1 lines. It is a new feature and a new field of the signed network |
| **No credit** | Chosen. Only the least latency lowers an age |

## Cost

Least bounds over eight hops, from `cargo test -p flatwire-admission ladder -- --nocapture`:

| Line | 0.12.0 | Now |
|---|---|---|
| 2.048 Mbit/s, 0.5 ms, 192 bytes | 36.2 ms | 44.3 ms |
| 34 Mbit/s, the default GOOSE profile | 36.1 ms | 38.6 ms |
| 100 Mbit/s, 0.2 / 0.45 / 1.5 ms | 36.5 ms | 37.2 ms |
| 100 Mbit/s, 0.3 / 0.5 / 1.95 ms | 39.3 ms | 40.04 ms |

40 ms hold over seven hops of 2.048 Mbit/s, and over eight from 3 Mbit/s on. A policed line pays the term in its bound, but not in its ages.

On the generated grid of 400 relays (seed 1), all 34,000 flows are still admitted with full protection, the trips at 40 ms. The cover between sites rises from 9,350 to 9,441 Mbit/s, or by 1.0%.

## Stored flows

The planner divides a flow's whole bound into budgets, so nearly every stored grant exceeds its bound by the new term. My first plan was to add the term from cluster version 4 on. `upgrade finalize` would then
have been refused for nearly every open flow, and a restore would have rejected their routes.

So the search always includes the term, and the ledger's test of a stored grant (`check_bound`) never does, which also keeps the replicas of both releases alike. From version 4 on, a network version must leave a flow's
whole delay within its bound, or no longer than it was. A flow of an earlier release keeps its budgets until it is opened again or repaired, and a circuit until the next `configure`. Until then, a message within
the new term of its worst-case delay is discarded early, and reported as failed.

That proved too optimistic: with large cells on slow lines the term exceeds a flow's whole slack, and every message failed. So ages keep the credit below cluster version 4, and `finalize` is refused for a flow that
would miss its bound on idle links ([20.40](bugs/20.40-upgrade-fails-every-trip.md)).
