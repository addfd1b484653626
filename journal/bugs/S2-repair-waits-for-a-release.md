# S2: a flow stayed `degraded` for 3.5 s beside free routes

**Found by** the simulator's sweep, seed 700365, on release 0.6.0.

**Cause.** A leader that does not know a flow's settling time, after an election or a network update, repaired it only once every old route on the same links was released.

**Fix.** It takes a repair at once if those routes keep the bound beside the new ones.

**Test.** `unknown_settling_time_delays_no_repair_that_keeps_the_bound`.

**Cost.** A further repair of that flow waits for up to one bound. A repair that must wait is searched again at each backoff.

**Wrong guess.** That the egresses' confirmation had erased the settling time.
