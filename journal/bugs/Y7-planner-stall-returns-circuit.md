# Y7: a stall of all planners takes a circuit from its client's only home (open)

- **Found by** a model tester. Trips were rejected for 0.9 s.
- **Cause.** The 4 s for which a request keeps the circuit there end during the stall.
- **No fix was tried.** Its expected-failure test is `unprotected_circuit_stays_at_the_sole_home_of_its_client_after_a_stall_of_all_planners` (flatwire-planner, `tests/cluster/circuits.rs`), with one planner. TA4 is the same bug.
