# The admission test

Simultaneous bursts, not mean rates, fill a link, and most flows are one record of about 150 bytes that must cross a hop
within a few slots. At that scale, rounding a demand up to a line or a supply down to a line costs a large part of the link.

## Staircases on both sides

The starting point was a fluid model: token-bucket lines for demand, a linear supply, and one period added to every hop.
It was replaced before it was built, so the gains below are arithmetic and not measurements.

| Choice | Fluid model | Built |
|---|---|---|
| An alarm of 8 a second with 10 ms of tolerance, 20 ms after its budget | 1.24 records | 1 record |
| Supply within 2 ms of delay on a link with a 1 ms period | 1 slot | 2 slots |
| Ledger entries per grid interval | 2 | 1 |

A staircase demand holds only if the spacer counts records and not bytes: with byte spacing, short messages let long ones
bunch up. Counting records books each at the largest size, which would double the demand of a 257-byte message, so the
ingress cuts messages into equal fragments.

One number per interval (demand at its end against supply at its start) is sound for any nondecreasing demand, but loses
one grid step. The grid therefore went from 86 to 114 points.

The variation term uses the flow's bound and not the age at each hop. That is a few microseconds larger, and makes a demand
a function of the grant alone, so a release subtracts exactly what was booked even after latencies or schedules change.

## What the checks found

- The oracle that runs greedy senders failed on its first seed, in the safe direction. The demand took the minimum of the
  policer's and the spacer's counts, which treats all fragments of a later message as simultaneous. With the `(c mod n) × g`
  term, all 6,000 verdicts are explained by the grid or the rate cap.
- pyRTA agreed on 499 of 500 sets at the limit. The other is a refusal of a set that fits, and the grid causes it: 15,627 bytes
  are due by 44 ms, when the supply is 16,380, but the interval starts at 40 ms, when it is 14,860. For a while the suite accepted
  99% agreement, which would have hidden four more wrong refusals. It now rounds the deadlines of refused sets down to the
  grid, and demands all 500.
- The two queue-key tests were checked by planting each wrong key in the forwarder. Each key failed its own test only.
- The age uncertainty `U` first held only the filter margin and the slack quantum. The link layer can also overstate an age by
  the filter error, drift since the last round trip, one cell's serialization and latency variation on the reverse direction.
  No simulation had shown a miss; the terms came from reading both sides together.

## The bound is the deadline

A shorter bound would only make the egress drop messages that the user still wants, and leave less room for a replacement
route. Unallocated time is worth capacity, though: leaving 1/32 of the bound for a replacement's `U` admits 1.9% fewer flows
(5,775 against 5,886). Without it, almost every repair onto a longer route would take two steps.

## Hold times

The busy period depends on flows admitted during the hold, so a hold time computed once at the close is too short. The planner
computes it again before it releases.

The first hold time waited for the real queue to empty, so each burst allowed for records that arrive a whole bound early, plus one
message. For telemetry with a bound of 1 s, that is about 10 messages in place of 1.6. The proof needs only nominal starts, and their
busy period. On a saturated 400-relay grid, the hold of a trip's route fell from 823 to 294 ms at the median, and from 4,748 to 1,005 ms
at p99. Writing that proof showed a gap in the old rule: the ingress postpones the messages of a stalled sender by up to one bound, so the
last nominal start can come two bounds after the stop. The hold now includes both; the figures are with that.
