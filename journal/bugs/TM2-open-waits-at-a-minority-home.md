# TM2: an open waited 5 s at a home that was cut off with one planner

- **Found by** a model tester. The other home had the leader.
- **Cause.** A home submitted an open if it reached any planner, and the client stayed until that timed out.
- **Fix.** A home that reaches neither a majority nor the endpoint's other home answers `pending` at once, unless the client reaches only it. The client then uses the other home.
- **Rejected.** Requiring a majority for every submission: a leader on a stub relay, or one whose new peers are not running yet, serves relays that reach no majority of the listed planners.
- **Test.** `open_leaves_a_home_that_is_cut_off_with_a_minority_of_planners`.
- **Not changed.** A close or list does not state whether its client has another home, so a process that starts with one still waits 5 s.
  The expected failure is `close_leaves_a_home_that_is_cut_off_with_a_minority_of_planners`.
