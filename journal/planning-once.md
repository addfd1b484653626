# Planning once, for the hosts, on less cover

The plan of the 400-host storm let one relay receive 87,500 cells a second under a cap of 20,000, refused 1,110 alarms, and took 13 minutes of CPU. A study of release
0.8.0 found that refusals restarted the solver up to nine times, that margins for a home relay were booked along whole routes (3.5 of 13.7 Gbit/s), and that a small host
pays for slots first. This replaces the parts of [solving standing flows together](standing-plan.md) about margins, the cell rate cap and the order of solves.

Tuning used `lab generate --relays 400 --seed 61`, and rings, spurs and slow sites of seeds 5 and 7. Cover is in Gbit/s between / within sites.
[Performance](results-0.11.0.md#cover-and-planning-time) has the held-out grids.

## Trips first

The trips are solved alone, which gives a baseline: routes and schedules that fit together. One solve of all flows then books the trips first. A lost trip takes up to
seven steps, each on its own links only: an earlier booking with the baseline's budgets, the baseline's supply, cuts of the added serialization on the slowest line
first, and last the baseline itself. Only the trips are booked again for each step. [Bug 10.6](bugs/10.6-alarms-discarded-for-trips.md) has what each step gains.

| Grid of 100 relays, used for tuning | Trips, 0.9.0 / now | Alarms, 0.9.0 / now |
|---|---|---|
| Rings | 245 / 245 | 1,796 / 1,931 |
| Radial spurs | 250 / 250 | 2,703 / 2,707 |
| Four slow sites and skewed bursts | 239 / 240 | 2,340 / 2,364 |

The first version had 238 trips on the last grid. Each round gained at one line and lost at another, so the rounds for trips now keep their predecessor as a baseline. That
first tripled their time, because every step rebuilt the receipts' 400 shortest-path trees. Nothing proves that a plan never has fewer trips than one of 0.9.0.

Later rounds used to drop all replacement routes for a few more admissions: three slow sites cost 6,524 of them across the grid. Now only full links drop theirs.

## Time

CPU time for seed 61 on four busy cores, in a build without link-time optimization:

| Step, each on top of the last | CPU, s |
|---|---|
| 0.9.0 | 143 (under the profiler) |
| Margins as rates, so 21,376 flows are placed; one replacement path for several transit failures | 81 |
| Windows of equal supply priced once, no allocation for each hop, a plain A* for detours, receipts estimated twice | 50 |

Replacement routes are still the largest stage. Fitting them in three sweeps in place of six saved a third of the time, and cost 3 to 9% of cover. Booking is
parallel in batches against one snapshot, since a flow that fails there fails on fuller links too. A plan uses only about four of eight cores: a sweep has 256 barriers,
and the ledger's commits are serial. Advice misses its 60 s, since each try of rates is verified for a new and for a running network, one after the other.

## Hosts

Periods answer the slot limits, and the sizes of slots the limits on bytes and cells, which are divided in proportion to need. With `--size-hosts`, a host keeps 4,000 slots if
periods of up to 4 ms leave each path half of its slack.

| Largest share of the slack for slot waits | Hosts over 4,000 slots, of 400 |
|---|---|
| No limit | 123 |
| 30%; 40%; 50% (chosen); 60% | 67; 37; 23 to 28; 16 to 20 |

The limit cost 2% of cover on the held-out grid. Links between the gateways of a site keep 1 ms and 350 kB/s where their hosts allow it, because the flood's copies change
planes there: on a recorded trace of the ladder, that cut its misses from 567 to 463. In one simulation of that trace, this plan missed 258 of 13,200 trips, and the schedules of 0.9.0 missed 326; the ladder's leased cover is the same in both.
Without limits the rule raises the hosts over 4,000 slots from 87 to 126.

With the hosts' limit at 1 ms a hop (least 0.3, floor 0.5) on gigabit lines, all trips and alarms fit 40 ms, so no term of the bound was changed.

## Cover

| Step, each on top of the last | Seed 61 |
|---|---|
| 0.9.0 | 13.17 / 22.5 |
| A home's peak as a rate on its own links, and one margin of 1.7 standard deviations for each link | 10.39 / 14.8 |
| An envelope of 30 bytes, with the faster pricing and detours | 9.78 / 13.9 |
| A shared link counts its own peak, not the sum of its sites' peaks, and keeps the ledger's reserve explicitly | 9.17 / 13.7 |
| Weight 0.2 inside sites, not 0.35, with the room for copies and a larger reserve | 8.80 / 15.8 |
| Weight 0.15, and 1.3 standard deviations | 8.50 / 16.7 |
| Working routes stay in their planes | 8.46 / 16.8 |

That is 64% on the tuning seed, but **78 to 81% on three held-out seeds, against a target of 65%**. The cover within sites is no lower there. Release 0.9.0 is unusually expensive on
seed 61, so one seed was too few to tune on. The weight moves cover into the sites, where it costs only the hosts' bytes.

| Tried and left out | Cover |
|---|---|
| Ten sweeps | −0.6% |
| First norms of 4 or of 16, not 8; routes chosen in one or in three sweeps | +2.6 to +4.2% |
| A tenth more than each link's peak for setups | +2.6%, and no fewer refusals |
| Counting only part of the other failures' capacity as free | +1% |

**Jumbo cells first cost 14% more.** I suspected a feedback between serialization and budgets, and then failures that hog each other's capacity; damping either gained nothing.
The cap on cells had priced the links inside a site by accident. Without it, working routes zigzagged between planes and blocked two of them, so their replacements overloaded
slow lines and took 1 ms budgets on all others. The search for working routes now prices a link between gateways like a leased one, and a jumbo cell counts by its size against the cap.

**Not built.** Shared spacers and shared aggregates for setups, which the study estimated at −8% and −12%. Each needs a group in the stored routes, in the ledger and in the proof of
a release, and a repair changes a group's members. Spacers shared by all alarms of one ingress and one leased path should gain more than those for equal homes, since
such a group has about 30 flows and not 2. That is the next lever, and it was not modelled.

## Small forecasts leave slack

A circuit used its whole slack, so any larger slot broke its bound, and a later version had to book it twice. Below 100 flows, a circuit now leaves up to 1/64 of its bound for
that. It was found when a third row no longer fitted in the test of known issue O6, where the old plan had passed by the rounding of its budgets.
