# Capacity, cover and planning time

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

## Flows per leased megabit

```sh
flatwire bench capacity --variations    # --json prints the ratios and every grid
flatwire bench capacity --seed 201      # five other grids
```

Five generated 400-relay grids (seeds 101 to 105) are each offered their 13,000 trips and alarms in random order, at 40 ms
with full protection. Leased links have a mean cover of 10 Mbit/s each way, divided either at random (*uneven*) or in proportion
to the load (*sized*). The counts are means, and do not depend on the machine's speed. Neither set of seeds was used for tuning.

| Scheme | Uneven | Sized | flatwire's ratio to it | On seeds 201 to 205 | Target |
|---|---|---|---|---|---|
| **flatwire** | **4,815** | **7,403** | | | |
| FIFO, one message a cell, a delay cap fitted to each link | 1,877 | 2,420 | 2.84 | 3.17 | 6, **not met** |
| WFQ, one message a cell, rates weighted by hop | 1,900 | 2,517 | 2.77 | 3.09 | 3, **not met**: 2.91 over all ten |
| Yardstick: the whole slack as the budget of every hop | 5,114 | 8,943 | 0.869 | 0.867 | 0.85, met |
| FIFO with one cap for all leased links | 1,693 | 2,163 | 3.17 | 3.36 | |
| WFQ with flatwire's packing and a choice of routes | 2,758 | 4,135 | 1.77 | 1.88 | |
| LP bound: any scheduler, any order | 7,589 | 11,680 | 0.63 | 0.61 | |

The baselines pay the same envelope, fixed allowances, control share and reserve for trips. On each grid, each takes its best
cell size and its best caps or weights, chosen with knowledge of the whole load; flatwire takes the better of two slot sizes.
The yardstick and the LP bound choose among up to eight route pairs a flow, and the LP figure is the value of a dual solution.

Six times FIFO exceeds the LP bound. With one deadline and bursts of one message, FIFO with tuned caps is nearly the same scheme as
WFQ. It loses 42% of its 40 ms flows when slower classes share its queues, which this benchmark does not offer
([journal](../capacity.md#why-fifo-is-this-strong)).
The journal also shows [where a route's 40 ms go](../capacity.md#where-the-milliseconds-and-the-bytes-go), and what each part is worth.

## Planned cover

```sh
flatwire plan grid --output-directory plan
cargo run --release -p flatwire-bench --example check_plan grid    # slots, and a shuffled order
```

Three 400-relay grids that were not used for tuning. Release 0.1.0 generated them, because `lab generate` sizes links from its own
plan. Every flow is admitted, and every permanent flow also in a shuffled order.

| `lab generate --relays 400` with | `--seed 1 --setups-per-second 0` | `--seed 2 --setups-per-second 0` | `--seed 1` |
|---|---|---|---|
| Flows | 18,000 | 18,000 | 34,000 |
| **Cover between sites, Gbit/s** | **29.0** | **19.7** | **30.1** |
| [Lower bound](../../crates/core/flatwire-admission/src/planning_method.md#how-schedules-are-chosen) on the same routes and repairs; on any routes | 5.8; 2.3 | 5.3; 2.3 | 6.3; 2.3 |
| Cover within sites, Gbit/s | 57 | 44 | 57 |
| Busiest relay, cells a second | 145,000 | 124,000 | 148,000 |
| Slots a second of all relays, millions | 2.1 | 2.0 | 2.1 |
| Trip flows not restored, summed over all 400 relay failures, in a shuffled order | 548 | 370 | 537 |
| Those with no second route within 40 ms even on idle gigabit links | 356 | 352 | 356 |

These schedules are **not minimal**, and the lower bounds leave open by how much: they give every hop the whole slack, and allow
nothing for reserves or idle links. With `--no-failure-headroom`, the first grid takes 14.5 Gbit/s.

## Time

The range of three runs on 12 reserved cores of an AMD EPYC virtual machine whose other cores were busy. The build was incremental
and had no link-time optimization, unlike a release. The target is 10 s for 18,000 flows.

| `flatwire plan` on the grid of | Flows admitted | Wall time, s | CPU time, s |
|---|---|---|---|
| `--seed 1 --setups-per-second 0` | all 18,000 | 6.5–7.1 | 33–35 |
| `--seed 1`, which includes the setup storm | all 34,000 | 16.0–17.1 | 67–71 |
| the same, with `--max-relay-cell-rate 4000` | 8,168, with 906 of 1,000 trips | 7.5–8.6 | 38–43 |
