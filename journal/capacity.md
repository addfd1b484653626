# Flows per leased megabit

Cover is paid for around the clock, so the question is how many protected 40 ms flows a given cover admits. The targets were 6
times FIFO, 3 times WFQ and 85% of a yardstick. The results are 2.73, 2.65 and 84%.

Ratios of 3.09, 2.92 and 82% were published first, with 5,160 flows. The same search code later admitted 5,866, so those figures
probably came from a build whose generator still had two planes. The baselines' counts rose more than flatwire's.

## Each lever by itself

`flatwire bench capacity --variations`: the mean of five held-out grids under two cover models, of 13,000 flows offered.

| Lever | Without | With | Gain | Decision |
|---|---|---|---|---|
| Packing (under WFQ) | 2,214 | 3,326 | 50% | built |
| EDF with equal budgets in place of WFQ | 3,326 | 3,371 | 1% | built |
| Budgets fitted to the ledger | 3,371 | 5,324 | 58% | built |
| Load-aware routes | 5,324 | 5,868 | 10% (23% on uneven links, 3% on sized) | built |
| 8 bytes less in each record | 5,868 | 6,069 | 3.4% | modeled only |
| 0.5 ms less allowance a hop | 5,868 | 6,084 | 3.7% | modeled only; the allowances absorb host jitter |
| Moving every flow, in eight rounds | 5,868 | 5,942 | 1.3% | the planner moves flows only to undo a refusal |
| Shared reservations | 5,868 | 6,000 | 2.2% | left out |

The last two are optimistic: no hold time is charged, and a shared reservation changes at no cost. Sharing would also need a
spacer across flows whose rate changes while records are in flight, which is too much risk for 2%.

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

## Cheaper short windows: tried and rejected

A link holds the most flows when their budgets are spread over all windows, whereas the price favors equal budgets. So the price
of a window `x` below 40 ms was multiplied by `(x / 40 ms)^a` in `compute_profile`. Flows are means over seeds 1 and 2; cover is
the total that one plan for 18,000 flows chose without failure headroom.

| Variation | Flows | Cover |
|---|---|---|
| `a` = 0 (kept) | 4,995 | 41 Gbit/s |
| `a` = 1, 2, 3, 5 | 5,049, 5,087, 5,109, 5,116 | |
| `a` = 3, budget steps four times finer | 5,107 | |
| `a` = 3, power 8 in place of 16 | 5,128 | |
| the same, with the search by price from 40% load and prices weighted four times | 5,136 | |
| `a` = 2, power 8, search by price from 40%, 300 bytes added to each window's load | 5,080 | 78 Gbit/s |
| `a` = 3, power 16, search by price from 40%, 500 bytes added | 5,060 | 78 Gbit/s |

The best gain, 2.8%, came with about 1% fewer trips. Flows then fill the short windows of lightly loaded links, which long trips
need, and planning enlarges those links: with failure headroom, `a` = 3 and power 8 took 114 Gbit/s instead of 85. That gain
might have met the yardstick target, but a user would lease more cover for the same flows.

## Why the targets are missed

- Six times this FIFO would be 12,918 flows, which exceeds the LP bound of 9,637. The first guess was that per-link caps had made
  the baseline unfairly strong, but a single cap admits only 9% fewer. A tuned cap refuses long routes, which probably leaves room
  for many short ones; flatwire refuses nothing that fits.
- On uneven links a route mostly has one bottleneck, which gets nearly all the slack: 92% of the yardstick. On sized links every
  hop is a bottleneck, and the yardstick spends the same slack at each: 79%.
- On the earlier grids, a cover of 20 Mbit/s gave 86% of the yardstick, but only because the yardstick had run out of flows to admit. The default was
  halved after that was seen, which also raised the ratio to WFQ from 2.66.
