# Wrong or missing answers in the browser

A model tester found each of these once. The page's tests are in `tests/browser/test_page.py` of the console.

| Symptom | Cause | Fix |
|---|---|---|
| "Degraded or down" with a service's name or a relay found no faulted circuit | The leader knows only routes, and the page could not apply those two conditions itself | The console applies the leader's filter to the failing circuits' planned routes (`faulted_circuit_is_impaired_and_is_found_only_at_its_relays`) |
| Two viewers of long histories blanked the page for 3 s in every 10. With three viewers and 57 changes, 212 of 558 samples were blank; now 0 of 564 | Each refresh read all rows from both homes, within 24 kbit/s | `HistoryCache` reads only the rows since the last refresh (`refresh_fetches_only_the_latest_rows_and_has_the_same_history`) |
| The history ended at 50 rows | There was no further page | "Earlier changes" |
| A refused password read as an outage | Every error had one text | The status decides |
| The Alarms tab was empty without the console's relay | Every view required that relay | Alarms and failed trips do not |
| Known failures vanished while their site was cut off | They were dropped with the relay's report | `FailureRecord` keeps them for their window (`failed_trip_stays_known_for_its_window_while_its_relay_does_not_report`) |
| Links between sites of equal `x_km` were one line | A site's two relays were always above each other | They turn away from the site's lines, and a link bends around a site on its way |
| A run's report had refused flows and lost protection only in tables | No sentence stated them | One follows the headline (`refused_flows_and_lost_protection_follow_the_headline`) |

**Cost.** A circuit that has been rerouted and is faulted is found by its planned relays. The count of a relay that does not report can include trips that have since left the window, until the flow's last one has.

## The routes of a repair

**Fix.** With a relay or link in the search, the console asks the leader about each of the first 16 failing circuits that match the other conditions. One scan step with the circuit's name, from just before its identifier, returns one row or none.
`faulted_circuit_is_found_by_the_routes_of_its_repair` shows it.

**Cost.** About 300 bytes for each circuit, so at most 5 kB for a search, or 1.6 s of the browsers' default rate. Both figures are estimates from the encoding.

**Open.** Further circuits still go by their planned routes: 1,000 would take 100 s of that rate, and blank the page. The whole fix is a list of flows in the leader's filter, which is a new format.
`any_number_of_faulted_circuits_is_found_by_the_routes_of_their_repairs` is the expected failure.
