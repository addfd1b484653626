# K15: admission exceeded what a host carries

**Found by** the project's runs on small hosts.

**How it showed.** On 400 two-core hosts, 15,588 of 129,015 admitted trips missed with a cap of 20,000 cells a second.

**Cause.** A relay's cells did not depend on its declared speed, and replacement routes skipped the test of processing time.

**Fix.** A relay carries 2,000 cells a second for each percent of its speed. The plan keeps to that, `configure` warns of a fixed schedule
beyond it, and the leader refuses such a version without `--force`. A repair may take a relay's reserve of time, and no more.

**Tests.** `relay_cell_rate_follows_a_speed_below_100`, `version_may_not_add_cells_beyond_the_speed_of_a_relay`,
`replacement_routes_take_the_reserve_of_a_relay_and_no_more`.

**Cost.** A relay with the default speed is planned for at most 100,000 cells a second.

**Still open.** The small hosts failed at their hypervisor's quota, which `flatwire doctor` does not measure, so their declared speed permits far
more cells than they sustain. TLS connections and lone requests are still charged like any other. Nothing was measured again on such hosts.
