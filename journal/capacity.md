# Flows per leased megabit

Cover is paid for around the clock, so the question is how many protected 40 ms flows a given cover admits. The targets were 6
times FIFO, 3 times WFQ and 85% of a yardstick. The results are 3.09, 2.92 and 82%.

## Each lever by itself

`flatwire bench capacity --variations`: the mean of five held-out grids under two cover models, of 13,000 flows offered.

| Lever | Without | With | Gain | Decision |
|---|---|---|---|---|
| Packing (under WFQ) | 1,768 | 2,798 | 58% | built |
| EDF with equal budgets in place of WFQ | 2,798 | 2,921 | 4% | built |
| Budgets fitted to the ledger | 2,921 | 4,785 | 64% | built |
| Load-aware routes | 4,785 | 5,160 | 8% (18% on uneven links, 3% on sized) | built |
| 8 bytes less in each record | 5,160 | 5,362 | 3.9% | modeled only |
| 0.5 ms less allowance a hop | 5,160 | 5,353 | 3.7% | modeled only; the allowances absorb host jitter |
| Moving every flow, in eight rounds | 5,160 | 5,245 | 1.6% | the planner moves flows only to undo a refusal |
| Shared reservations | 5,160 | 5,319 | 3.1% | left out |

The last two are optimistic: no hold time is charged, and a shared reservation changes at no cost. Sharing would also need a
spacer across flows whose rate changes while records are in flight, which is too much risk for 3%.

## How steep should a link's price be?

Each hop gets its least feasible budget, and the rest goes where it lowers a price most. Tuning used seeds 1 and 2 of an earlier,
two-plane generator at 20 Mbit/s, so these counts do not compare with those above. `u` is the utilization of a window.

| Price | Flows |
|---|---|
| about `exp(4u)`, `exp(8u)`, `exp(16u)` | 5,592, 5,715, 5,813 |
| `(u + 0.05)` to the power 2, 4, 8 | 5,667, 5,775, 5,847 |
| `(u + 0.3)^16` | 5,890 |

Steeper was always better, and the gains were flattening. A power also tells the future bottleneck from its neighbors while all
are nearly empty. The code uses `(u + 0.2)^16`. Slots of at least 200, 400, 800 and 1,300 bytes gave 5,695, 5,775, 5,855 and 5,741:
small cells lose to headers, long periods to waiting.

## Why the targets are missed

- Six times this FIFO would be 10,014 flows, which exceeds the LP bound of 9,018. The first guess was that per-link caps had made
  the baseline unfairly strong, but a single cap admits only 2% fewer. A tuned cap refuses long routes, which probably leaves room
  for many short ones; flatwire refuses nothing that fits.
- On uneven links a route mostly has one bottleneck, which gets nearly all the slack: 94% of the yardstick. On sized links every
  hop is a bottleneck, and the yardstick spends the same slack at each: 76%.
- A cover of 20 Mbit/s gave 86% of the yardstick, but only because the yardstick had run out of flows to admit. The default was
  halved after that was seen, which also raised the ratio to WFQ from 2.66.
