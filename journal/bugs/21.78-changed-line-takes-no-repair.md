# 21.78: a line with a changed schedule takes no new route until its relays have the version (open)

- **Found by** a model tester of 0.13.0. A site had two lines of 120 kbit/s. A version raised the schedule of one, and the other was cut. An unprotected flow was `down` for the 13 to 15 s of the site's download.
- **Cause.** `build_transitional_network` marks a changed link as draining, since its supply and delay depend on the version that its sender runs.
- **Options, none built.** The transitional network could keep the old schedule. But the version's own circuits are booked on that network and need the new one, and a larger slot takes longer on the line, so a route must pass the test under both schedules.
  That needs a second ledger in each search, and a new cluster version, since every replica derives the transitional network. Sending only the changes of endpoints and services would shorten the download, and needs a new format.
- **Test.** `repair_uses_a_line_whose_larger_schedule_is_still_being_distributed` is an expected failure.
