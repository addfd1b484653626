# K15: admission exceeded what a host carries

**Found by** the project's runs on small hosts.

**How it showed.** On 400 two-core hosts, 15,588 of 129,015 admitted trips missed with a cap of 20,000 cells a second.

**Cause.** A relay's cells did not depend on its declared speed, and replacement routes skipped the test of processing time.

**Fix.** A relay carries 2,000 cells a second for each percent of its speed. The plan keeps to that, `configure` warns of a fixed schedule
beyond it, and the leader refuses such a version without `--force`. A repair may take a relay's reserve of time, and no more.

**Tests.** `relay_cell_rate_follows_a_speed_below_100`, `version_may_not_add_cells_beyond_the_speed_of_a_relay`,
`replacement_routes_take_the_reserve_of_a_relay_and_no_more`.

**Cost.** A relay with the default speed is planned for at most 100,000 cells a second.

## CPU limits

**Cause.** `doctor` took the fastest tenth of a 20 ms test, which no quota touches. Stopped for 75 ms of every 100, it printed a `speed_percent` of 128, and 95 without.

**Fix.** It also measures the median of five intervals of 300 ms beside its pacer, and prints the lower speed: 20 and 83 in the same two cases.

**Tests.** `sustained_speed_shows_a_quota_that_spares_most_rounds`, and on real processes `relay_with_a_cpu_quota_delivers_what_its_speed_admits_and_refuses_the_rest`.
The latter passes without the fix, and repeats a round only after a measured stall.

**Cost.** `doctor` takes 1.5 s longer, and reads lower on a busy host.

## Measurements at the admission limit

One relay admitted local alarm flows until it refused one, each from its own connection. Each then sent lone messages at its peak rate for 4 s. Three busy loops on
the event loop's core made the CPU limit. These are single runs of a debug build, without real-time priority, on cores that compilers shared.

| Core's share | Stated speed | TLS | Bound, ms | Flows × rate | Missed | Event loop, µs a message |
|---|---|---|---|---|---|---|
| All | 50 | no | 1,000 | 79 × 500 | 0 of 158,000 | 16 |
| All | 50 | yes | 1,000 | 79 × 500 | 0 of 154,490 | 14 |
| All | 50 | no | 40 | 47 × 500 | 324 of 88,629 | 17 |
| All | 50 | yes | 40 | 47 × 500 | 952 of 90,922 | 21 |
| All | 50 | yes | 40 | 58 × 20 | 0 of 4,640 | 117 |
| A quarter | 12 | yes | 1,000 | 17 × 500 | 0 of 34,000 | 23 |
| A quarter | 12 | yes | 40 | 10 × 500 | 0 of 20,000 | 27 |
| A quarter | 50 | yes | 1,000 | 79 × 500 | 88,243 of 90,923 | 14 |
| A quarter | 50 | yes | 40 | 47 × 500 | 5,916 of 32,871 | 30 |

A lone request costs far more than its charge of 5 µs, but requests merge as the load grows, and the loop never passed 66% of its core. The two small miss counts
were not traced. So the charges stay: 50 µs for each message would cut the documented 155,000 messages a second to 8,000.

**Still open.** Admission trusts the stated speed, as in the last two rows. A relay that refused opens by its own measurement would refuse trips whenever
its host is briefly busy, so it only reports the fault, and its short test misses a quota. The expected failure is
`relay_that_is_slower_than_stated_refuses_what_it_cannot_carry`.

## Failed attempts: a refusal by the relay

The ingress applied `compute_required_speeds` to its open flows and the new one, and refused an open beyond a limit. Neither of two limits was kept.
The runs are on real processes of a debug build, on four cores of a busy host, with alarm flows of 2,000 messages a second.

**The speed test's result divided by 0.7, while the fault `host speed` stands.** The expected failure passed. Ten runs that stated 85 or 113, three of them beside eight memory-bound
loops, admitted as many flows as without a limit. But 300 speed tests in a row on those cores gave 75 to 113, a ratio below 0.7. So a relay that states 113 and starts at a slow moment
would refuse opens, trips included, that it admits today. A busy host with no CPU limit must not get a new refusal, and no measurement can guarantee that.

**The speed times the quota in `cpu.max`, if that is below one core.** A host without a quota has no limit. The quota was a mock file, for r0 only; no real cgroup was tried.

| Quota of r0, which states 85 | Flows enter at | Flows end at | Admitted |
|---|---|---|---|
| None | r0 | r0 | 37 |
| 5% | r0 | r0 | 1 |
| None | r2 | r0 | 43, the limit of r2 |
| 5% | r2 | r0 | **43** |

So it does not protect a control center's relay, where most flows end. It also leaves the expected failure, whose host has no quota.
The code shows two more faults of both limits, which were not run. An open with a request epoch above 0 must go to the planner, which grants it.
And a restarted relay that does not have a flow back yet can refuse the open of that flow, although the ledger holds it.

**Not built.** The leader would have to apply the quota's limit, to both ends of a route. That needs a new field in the link state and in the planner's report.
