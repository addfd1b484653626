# 11.10: a publication at cluster version 1 could make a planner discard its ledger

- **Found by** a model that read the journal of release 0.12.0. It was not reproduced.
- **Cause.** At cluster version 1 each replica runs the admission test of a version itself, and two releases can disagree. Only a sentence in the manual forbade publishing then.
- **Fix.** The publishing relay queries the planners' releases at that cluster version, and refuses if those that answer differ. From version 2 on, the log has the leader's decision.
- **Test.** `planners_of_two_releases_are_refused` covers the comparison, but no test runs two releases against it.
- **Cost.** One query to each planner, which takes 2 s if one is down.
