# Solving standing flows together

Release 0.3.0 admitted the forecast online, grew links wherever a flow or a repair did not fit, and replayed until the sizes settled
([choosing schedules](choosing-schedules.md)). That took 18 to 31 Gbit/s between sites on 400 relays. A model showed that the unknown
order cost a factor of 1.8, and room to restore every flow another 1.7 to 2.1. Circuits remove the first, so `plan` became an optimizer.

Figures are Gbit/s between / within sites, on grids that 0.3.0 generated with `--relays 400`. Seeds 2 and 13 were used for tuning.
Their files have no `speed_percent`, so every relay was given 1,000; at the default of 50, relay time refuses a seventh of the alarms of a 100-relay grid.

## The method

A link needs the largest of `demand / slots` over all windows. One path changes that maximum only if it touches the fullest window,
so coordinate descent on it stalls. A p-norm over the windows, with p from 8 to 128, gives every window a price. Each leg takes
the spacing and budgets that add least, by dynamic programming over its slack. Legs are fitted in 256 batches a sweep, each against
one state, so the result does not depend on the cores. A line's limit enters as a penalty of `4 × limit × utilization¹⁶`.

The optimizer only proposes. A pass through a real ledger, in the order of priority, decides. The same loop therefore serves ample
lines, scarce lines, fixed schedules and replanning, and a change of the admission test needs no change here to stay safe.

## Results

Each grid has 18,000 standing flows and 2,000 setups a second, and every flow is admitted. The targets were 45% and 25%.

| `lab generate --relays 400 --seed` (0.3.0), then `plan` | 0.3.0 | Now | Share |
|---|---|---|---|
| 1, held out | 31.3 / 56.7 | 9.53 / 10.58 | 30% / 19% |
| 11, held out | 19.6 / 41.6 | 8.21 / 9.31 | 42% / 22% |
| 12, held out | 20.3 / 43.2 | 8.70 / 9.40 | 43% / 22% |
| 13, used for tuning; an earlier build | 18.3 / 38.2 | 8.35 / 9.57 | **46% / 25.0%** |

The goals of 25% and 15% are missed. Seed 1 took 129 s of CPU on a loaded machine, three times as much as seed 12.

On an idle 32-core AMD EPYC machine, for `lab generate --relays 400 --seed 31 --setups-per-second 0`:

| Command | Result |
|---|---|
| `plan` | 3.8 to 3.9 s in three runs; 7.00 / 8.04; busiest relay 50,000 cells a second |
| `plan` on two cores | 5.7 s, and the same circuits |
| `plan --max-relay-cell-rate 25000` | all 18,000 flows; 8.46 / 8.99 |
| `lab simulate --host-timing limit`, every full burst at once and spread over 5, 15 and 30 ms | every check passed |

`bench capacity --relays 100 --grids 1` offers 3,250 trips and alarms on scarce lines. With `--relays 400`, an earlier build did not
finish in 130 s on 8 threads.

| Flows admitted | Uneven | Sized | Rings |
|---|---|---|---|
| Online, in a random order | 2,127 | 3,082 | 2,032 |
| Planned: trips first, sites in turn | 2,076 | 3,026 | 2,092 |
| LP bound | 2,736 | 3,245 | 2,390 |

The plan reaches 76, 93 and 88% of the bound, and **no more flows than online admission**. It fills a line to 95% where the others take
all of it, and it admits far sites in turn where the bound takes the cheapest flows. These causes were not measured apart.

**After a relay crash, forecast setups are refused.** On 100 relays (seed 911, 10 s), the simulator admits all 2,000 without faults.
With the crash of the busiest relay, 208 are refused for link capacity, all after it. With `--full-failure-headroom`, 37 are. The room for online
flows is planned without failures, and the repairs of other classes can take it.

## Each lever

| Change | Grid | Before | After |
|---|---|---|---|
| The optimizer, with the bound of 0.3.0 and a 10% reserve | 2 | 22.6 / 46.3 | 11.1 / 12.4 |
| The shorter per-hop bound (with coarser pricing, made at the same time) | 2, no setups | 9.71 / 11.41 | 8.04 / 10.46 |
| Room for 2,000 setups a second | 13 | 7.28 / 9.02 | 8.28 / 10.06 |
| Replacement routes for trips | 13 | 7.83 / 9.50 | 8.28 / 10.06 |
| Weight of cover inside sites 0.35, not 0.2 | 13 | 8.56 / 11.32 | 8.99 / 9.56 |
| A quarter of the control estimate (followers now get about a third) | 13 | 8.56 / 11.32 | 8.01 / 11.44 |
| Periods valued 20 times higher (6 times was chosen) | 13, no setups | 7.28 / 9.02 | 7.15 / 8.89 |
| Four spacings for control flows in place of two, with finer levels | 13 | 8.26 / 9.72 | 8.15 / 9.64 |

| Tried, with under 1% of gain | |
|---|---|
| 18 or 19 sweeps in place of 7; p from 2, or up to 512 | twice the time |
| 2,000 batches in place of 256 | 64 batches lose about 1% |
| Four times the route choices | |
| A base period of 0.5 ms | only 45 directions took it |
| Half the idle rate | setups were refused, so two more rounds ran |

Choosing routes again at a high p **lost** 1.5 / 3.6%: legs moved to longer routes that were free at that moment.
I expected dropping the ledger's 10% reserve from circuits to gain 10%. It gained about 3%, measured together with the smaller control
estimate, because replacement routes had lived in it and links with online flows keep it. The descent has converged, so more needs
another structure. Virtual lines, a fifth in the model, were not built.

## Room for online flows

The flows of each group's busiest moment are placed like standing flows and then discarded. With an eighth more, the replay refused
some and ran up to four rounds (67 s of CPU against 28). Light links refused, where a Poisson count varies most, so the margin is `√(3n)`.

## The ring

Five lines of equal rate carry four GOOSE trips and six control flows, swept from 2 to 100 Mbit/s in steps of 3%. The first version
fell from 6 flows to 2 at 4.7 Mbit/s: two trips filled their windows to the byte, and one control record of 300 bytes would have blocked
them. Putting trips first and admitting no fewer flows conflict in that band. A trip with a burst now always leaves room for one
blocking record, which moved its threshold from 4.7 to 5.2 Mbit/s. A trip of one record does not, or none would cross eight E1 lines.

Online trips had the same band, since online control flows may fill only 90%. Planning their room within 90% changed nothing: in short
windows the blocking record is the larger term. Planning it with a tenth less slack moved their threshold from 5.3 to 6.4 Mbit/s.
Nothing guarantees monotony on other grids. Replanning does keep every circuit, because it tries the previous schedules first.

Online trips still fell from 8 flows to 4 at 10.2 Mbit/s, where keeping that margin left no room for others. They now need it only
alone. Admissions then never fell: at 129 rates for online flows (all ten from 10 Mbit/s), and, on a slightly earlier build, in the steps of 3% for
standing ones (all ten from 8.5).

## Trips without slack

On an 8-hop ladder with a latency limit of 2 ms, 6 of 12 trips were admitted at periods of 1 ms. The margin for online flows had doubled
the slots, and their serialization broke every bound at once. Slots on a trip's path are now cut until one period a hop fits. Any plan
with a new period under 1 ms is solved again without, and kept only if it admits more.

## Advice

Planning is deterministic, so advice is a search over rates with the planner as its test. The cover on unlimited lines gives the start,
and small forecasts then lower each line in turn. The ring's two E1 lines were advised 5.7 and 5.6 Mbit/s for standing flows. For online
flows, four lines were advised 45 in all, where 0.3.0 advised 180. The search is slow on large scarce grids: 2 minutes of CPU for 8,500 flows before it took larger steps.

## Replanning

One added flow first changed 108 of 836 links, because the room for online flows was placed anew and never fitted exactly as before.
Replanning now leaves that room out, lets the replay judge it, and grows a slot only when half of its reserve is gone. On 100 relays,
no change gives the same plan; 1 added flow changes 1 link and 8 circuits, and 100 change 75 links and 185 circuits.
