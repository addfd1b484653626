# Changed checks: repairs, `configure` and the operator's tools

| Check | Change | Verdict |
|---|---|---|
| `version_that_takes_claimed_routes_needs_force` | Renamed, with a second case | Stricter. The first case is unchanged |
| `last_route_home_or_majority_blocks_its_relays` | The stopped planner's own relay is no longer blocked. The degraded flow states that it lacks a home | As strict. The old expectation was wrong, since that relay's restart stops no further planner. The two others stay blocked |
| `publish_fails_and_names_a_changed_link_that_stays_down` | A completed `publish` leaves an empty record, and no longer none | As strict. A missing record now means that every link is checked |
| `undoing_a_drain_returns_the_relay_to_route_search` | Also checks the record of changed links | Stricter |
