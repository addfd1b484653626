# Solving standing flows together

Its margins, its cap on cells and its order of solves were replaced by [planning once](planning-once.md).

Release 0.3.0 admitted the forecast online, grew links wherever a flow or a repair did not fit, and replayed until the sizes settled
([choosing schedules](choosing-schedules.md)). That took 18 to 31 Gbit/s between sites on 400 relays. A model showed that the unknown
order cost a factor of 1.8, and room to restore every flow another 1.7 to 2.1. Circuits remove the first, so `plan` became an optimizer.

Figures are Gbit/s between / within sites, on grids of 400 relays. Seeds 2, 13 and 911 were used for tuning. Files of 0.3.0 have no
`speed_percent`, so there every relay was given 1,000; at the default of 50, relay time refuses a seventh of the alarms of a 100-relay grid.

## The method

A link needs the largest of `demand / slots` over all windows. One path changes that maximum only if it touches the fullest window,
so coordinate descent on it stalls. A p-norm over the windows, with p from 8 to 128, gives every window a price. Each leg takes
the spacing and budgets that add least, by dynamic programming over its slack. Legs are fitted in 256 batches a sweep, each against
one state, so the result does not depend on the cores. A line's limit enters as a penalty of `4 × limit × utilization¹⁶`.

The optimizer only proposes. A pass through a real ledger, in the order of priority, decides. The same loop therefore serves ample
lines, scarce lines, fixed schedules and replanning, and a change of the admission test needs no change here to stay safe.

## Results

These three seeds were chosen in advance, and planned only after the tuning. The files are as `lab generate --relays 400 --seed N`
writes them, with a `speed_percent` of 50 to 100. Each has 18,000 standing flows and 16,000 setups, and both releases admit all. The targets are 45% and 25%.

| Seed | 0.3.0 | 0.5.0 | Share | Setups refused after the crash: for capacity; with a home relay down |
|---|---|---|---|---|
| 4101 | 19.85 / 45.50 | 8.12 / 10.19 | 40.9% / 22.4% | 21; 580 |
| 4102 | 28.50 / 64.10 | 9.82 / 11.35 | 34.5% / 17.7% | 0; 593 |
| 4103 | 18.34 / 41.27 | 8.16 / 9.75 | 44.5% / 23.6% | 1; 425 |
| 13, for tuning, 10 s | 19.60 / 43.66 | 8.65 / 10.24 | 44.1% / 23.5% | |

The share mostly follows what 0.3.0 happened to pay for repairs. The margin on seed 4103 is half a point, so some seeds will exceed 45%.
The goals of 25% and 15% are missed. In the simulator, with every full burst at once and spread over 5, 15 and 30 ms, the three plans missed none
of 88,438, 88,490 and 88,924 messages.

Release 0.4.0 was measured on files of 0.3.0, with a `speed_percent` of 1,000 and no capacity for setups during a failure:

| Seed | 0.3.0 | 0.4.0 | Share |
|---|---|---|---|
| 1 | 31.3 / 56.7 | 9.53 / 10.58 | 30% / 19% |
| 11 | 19.6 / 41.6 | 8.21 / 9.31 | 42% / 22% |
| 12 | 20.3 / 43.2 | 8.70 / 9.40 | 43% / 22% |
| 13, for tuning | 18.3 / 38.2 | 8.35 / 9.57 | 46% / 25.0% |

Release 0.4.0 on an idle 32-core AMD EPYC machine, for `lab generate --relays 400 --seed 31 --setups-per-second 0`:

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

## Setups after a relay crash

Release 0.4.0 refused 896 of 8,000 forecast setups on 400 relays (seed 911), where 0.3.0 refused 22. The busiest relay is a gateway of a
control center. After its crash two planes carry the setups of three, and about 840 standing control flows are repaired into the same capacity first.
A replay through the planner's search, with the repairs in class order, reproduces that in seconds. These are its refusals for capacity on seed 13 (10 s):

| Step, each on top of the last | Cover | Refused of 4,000 after the crash |
|---|---|---|
| 0.4.0 | 8.39 / 9.61 | 929 |
| Shared replacement routes for the placeholders of online flows | 8.66 / 9.89 | 432 |
| Also for their margins | 8.80 / 10.05 | 323 |
| (The same, with no repairs of other classes at all) | | 5 |
| Also for the standing flows of the same sites and class | 9.12 / 10.53 | 25 |
| Load-aware detours, the smaller control share, and no uncertainty margin except for trips | 8.53 / 10.10 | 46 |
| A pricing for planned schedules | the same | 0 |
| One standing flow in five counts twice | 8.65 / 10.24 | 3 |

The simulator then refused none for capacity on seed 911, and 266 because a home relay was the crashed one. Release 0.3.0 granted those with less protection.

I expected the repairs of 5,000 alarms to be the cause. They run in the other direction, and about 30 setups were refused with or without them. Forbidding unplanned
repairs would save 3.6% of the cover, but leave every control flow degraded. A planner cannot tell spare capacity from that of setups, since the forecast is not in the network file.

**The reserve.** Replacement routes may fill a link, but a setup must leave a tenth. Adding that tenth to every link with a placeholder cost 6.6%,
and 5.9% in proportion to their number. Margins for the group's own standing flows cost 1.4%. Seed 13 does not need them, but the 1,000-relay grid, whose
setups are few beside its circuits, refused 354 without, 55 with one in nine and 1 with one in five.

**Pricing.** The online search favored equal budgets, which suited schedules that could still grow. The pricing for full lines cut 46 refusals to 3, but took the
shortest windows: the precomputed route of 51 trips no longer fitted, against 31. With a surcharge below 8 ms, that is 18, and no setup is refused. All but 3 of those trips then
find another route. Without the searches of trips that have no precomputed route, far fewer are displaced (9 against 31), so a planner could gain by booking precomputed routes first.

The 21 refusals of seed 4101 were on two links, from 1.2 s after the crash on. They were not traced.

## Each lever

Each row changes one thing in release 0.5.0, for `lab generate --relays 400 --seed 13 --duration-s 10` of 0.4.0. With all of them the cover is 8.65 / 10.24.

| Without | Cover | Change |
|---|---|---|
| Replacement routes limited to trips and groups with setups (`--full-failure-headroom`) | 14.50 / 18.91 | +68% |
| Load-aware detours for replacement routes | 8.97 / 10.44 | +3.7% |
| The smaller control share of large slots | 8.89 / 10.42 | +2.7% |
| Dropping the uncertainty margin of classes other than trips | 8.69 / 10.31 | +0.4% |
| Capacity for setups during a failure | 7.93 / 9.14 | −8.4% |
| Any replacement routes (`--no-failure-headroom`) | 7.58 / 8.74 | −12% |
| Setups | 7.07 / 8.31 | −18% |
| Setups and circuits: all 18,000 flows are admitted online | 17.19 / 17.93 | 2.4 times the row above |

| Tried and left out | Cover |
|---|---|
| A base period of 0.5 ms, which doubles the wake-ups of gateways (without setups, on 0.4.0) | −2.7% |
| Twice the spacings and budget units | −1.0% |
| A margin of `√n` for `√(3n)` | −1.4% |
| No replacement for a placeholder whose home relay fails | −1.0%, and 13 setups refused |
| Weight of cover inside sites 0.3 | −1.5%, and +4.5% within sites |
| Nine sweeps, four of which choose routes; p from 4 | none |

The smaller control share loosens the admission test, which a planner repeats when it replays its log. A restore under 0.4.0 that closed flows would have kept them on replay, and
lost those that were reopened. An adoption therefore uses the old supply unless the version's circuits exceed it. One case stays open: a published version that passed the
leader's check, but failed by under 5% when it was applied, is accepted on replay.

Tuning has ended. Only virtual lines, which need a new queue in the relays and a new stored format, would gain a tenth.

The steps of release 0.4.0, on files of 0.3.0:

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

## The cap on a relay's cell rate

Nothing priced a relay's cells, so on 1,000 relays a gateway of a control center was planned at 297,000 a second. The cap of `--max-relay-cell-rate` now defaults
to 200,000. Its penalty starts below the cap, so that relay gets 171,000, and all 106,750 flows are still admitted.

## The storm on small hosts

With a host for each relay, every hop costs 4.5 ms, and 106 to 138 of 1,000 trips have eight hops or more. A tenth may have 50 ms, so the others keep under 1 ms of slack.
On the generated lines, 972 and 991 trips fitted (seeds 13 and 911) with a third of the alarms: a slot that holds the alarms takes too long to serialize. On
gigabit lines all trips fit, and 83 to 93% of the alarms at 20,000 cells a second. Giving 50 ms to the generator's own long tenth failed on seed 13, where seven other trips have nine or ten hops.

Rounds were compared by their number of flows, so 26,000 control flows outvoted the alarms: 10,217 were admitted on seed 61. Alarms now rank first, and rounds that
lack capacity size no replacement routes except for trips. That admits 10,890.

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

On scarce rings (`--shape rings --relays 40 --seed 6 --duration-s 5`), replanning with one faster line dropped a trip. Solutions were ranked by all kept flows
together, and the one without the trip kept three more short-lived flows in its replay. Permanent flows now rank first. All 1,444 stay, and 2 of 369 short-lived ones are refused.
