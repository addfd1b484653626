# 10.1 and 10.4: the console's counts, advice and order

A model tester found these in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| Failed trips returned to a green 0 when their home restarted | The relay counted them only in memory | Each row says how it counts (`counted_as`), and a starting relay counts the rows of the last 15 minutes before it writes any. A gap, a crash, an unreadable log or a row of an earlier release makes the count a lower limit |
| 20 failures through two homes showed as exactly 16 | A report had 8 ranges of sequence numbers | It has 128, sent as differences (2 bytes each in place of 18). Past that, the merged count is marked `≥` |
| 7 rejections showed as exactly 4 | A trip that its sender rejects has no sequence number, so the console took the larger of the two homes' counts | It still does, and marks it `≥` |
| After a reconnect, healthy planners "did not answer", with advice to restore | The queries had failed during the console's own outage | A planner fails by two consecutive queries that had a path, and there is no advice for 5 s after a reconnect |
| The first screen did not move a flow with failed trips up | The leader orders the list, and knows no failures | The page puts them right after the flows that are down, also those of later pages |

**Rejected.** Deriving the kind from the existing columns: an `unconfirmed` row at an ingress can be certain or not, and one at an egress is no failure. An identifier for rejected trips would make their count exact,
but changes the client protocol, which is being redesigned.

**Tests.** `restarted_relay_counts_the_failures_in_its_event_log`, `count_after_a_crash_is_a_lower_limit`, `count_that_two_homes_cannot_merge_is_marked_as_a_lower_limit`,
`reconnect_shows_no_healthy_planner_as_failed`, and `test_failed_trips_outlast_a_restart_and_lead_the_list` in Chromium.

**Cost.** A silent planner shows 3 s later. After a home relay's crash the tile is not green for 15 minutes. A relay whose disk was replaced cannot know that it had failures.

## Two counts that still looked exact

A model tester compared the console with what a sender got.

- **A clean restart of a sender's only home gave a green 0,** although the sender had rejected every trip meanwhile. A library reports a rejection only to a connected home. A relay now reports that it has restarted,
  and the console counts a gap if every home of an endpoint has. It cannot tell whether two homes were stopped at the same time, so it assumes that. Keeping the reports until the reconnect would be exact, but not for a sender that exits.
  The test is `restart_of_every_home_of_an_endpoint_is_a_gap`.
- **A burst of rejections showed as the 128 that a library reports.** Any trip that the sender rejected itself now makes the count a lower limit.
