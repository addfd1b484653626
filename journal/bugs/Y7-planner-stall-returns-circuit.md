# Y7: a stall of all planners takes a circuit from its client's only home

- **Found by** a model tester. Trips were rejected for 0.9 s.
- **Cause.** The 4 s for which a request keeps the circuit there end during the stall.
- **Fix.** That timer is deleted. The leader [asks the homes](../client-homes.md) before the return. TA4 is the same bug.
- **Test.** `unprotected_circuit_stays_at_the_sole_home_of_its_client_until_that_reaches_the_other`. It also covers a version that changes the circuit's routes, which had the same effect.
- **Cost.** One query a second to each home while the circuit stays, in place of the relay's requests.
