# One verdict on a circuit's health

## Problem

`circuit test`, the report, the console and the metrics each read a missing observation as good ([16.2](bugs/16.2-circuit-test-passes-failures.md), [16.3](bugs/16.3-availability-over-failures.md)).
The gateway at the source decides a circuit's state, and `CircuitHealth` now decides which home's record holds and what a state says about counts. Options without numbers were rejected by argument.

## Telling a restart from a handover

| Option | Verdict |
|---|---|
| A shorter timeout for reports | Reports are 0.5 s apart, and a takeover loses 0.15 s of trips. No timeout separates that from a handover |
| A new run states its gap in its first report | A home that it reaches later misses that report, and keeps `healthy` |
| Any report on another connection ends an outage, unless it states a handover | Kept. A lost report errs towards an outage at one home, which the other covers. It needs no new format |

## Remembering a gateway across a relay's restart

| Option | Verdict |
|---|---|
| A mark in the network file | Online flows have no row there, and existing inventories would need an edit |
| A file of its own | A second writer and format for what the `circuits` stream already has |
| The last row of each circuit in that stream | Kept. The daily checkpoint bounds the reading to 25 hours of rows |

## The flows that a service has used

| Option | Verdict |
|---|---|
| Read earlier network versions | A relay stores only the present one |
| Name the services in each state row | A flow can have thousands |
| A row for each service that leaves a flow | Kept. A first publication of 60,000 rows writes none, and earlier releases read the row, since its kind exists |

## Wrong guesses

- A flow that is not open yet looked like `down`. That would make an outage of a few milliseconds at each start, so the first 0.5 s are `unknown`, which still makes the counts a lower limit.
- Two rows that state the same start differ by the time between two readings of the clocks. A pending state then kept an instant as a gap, so the reader closes differences under 50 ms.
