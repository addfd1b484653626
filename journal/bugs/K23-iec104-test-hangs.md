# K23: the IEC 104 master sometimes never connected

`test_iec104_commands_are_each_executed_once` failed in CI: the master's connection did not open within 20 s, with no alarm at either gateway.

The cause is in `c104` 2.2.1. Through a plain TCP proxy, with no flatwire process, its client stayed in `OPEN_MUTED` and sent no byte in 8 of 480
connections. With `Init.MUTED` and one explicit `unmute()`, it did so in 0 of 960. The test and the example now start data transfer that way. Nothing is
retried, and the assertions are unchanged.

The failure of this test that `independent-check.md` records had another symptom, routes out of service on a starved host. It and the other items of K23 were not reproduced.
