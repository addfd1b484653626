# 12.3: a change of homes ends the sender of an open flow

- **Found by** a model tester, with `returned_home_closes_sender_of_down_flow` and `removed_home_closes_sender_of_open_flow`. The sender was `closed` for good, and `flow list` said `protected`.
- **Cause.** For an online flow, the library took one home's `Absent` beside a `down` for a close. A home that was just added lacks the flow too, and a removed one is told to remove it.
  [R4](R4-home-change-ends-circuit-sender.md) had fixed that only for circuits.
- **Fix.** No status of a home ends a session, not even `Absent` at all homes. The library asks the planners, and ends the session only if they do not list the flow under its name and specification.
  It reads only the pages that can hold the flows in question. Meanwhile `send` returns `NotOpen` if every attached home lacks the flow.
- **A second bug,** which the new test found. A relay deletes a claim with its flow, so a sender heard nothing when the home got the flow back on the same connection. The sender now repeats its claim each second at such a home.
- **Sibling call sites.** A fenced session and one that its own client is closing still end on the homes' word, since neither may send. A grant of the name's next online flow ends the earlier session at once.
- **Tests.** `sender_outlasts_homes_that_lack_its_open_flow` and `sender_ends_one_round_trip_after_a_close_by_another_process`.
- **Cost.** After another process's close, the sender is `down` for one round trip to the leader before it is `closed`, and stays `down` while no planner answers.
