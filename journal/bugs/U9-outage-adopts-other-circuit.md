# U9, U5: the poll for a circuit took any circuit, and fenced a successor

Found by a model tester on 0.6.0. After a stall of both homes, a service moved for good to a circuit that lacked one of its peers. A replaced gateway's queued poll fenced its partner (U5).

- **Cause.** While its flow was `down`, the gateway called `attach_flow`, which checks no contract, also with no home in reach.
- **Fix.** It calls `open_flow` with its own parameters, and only while a home answers. A flow that was open for 2 s is also reopened at once after its close.
- **Test.** `test_outage_does_not_move_a_service_to_a_circuit_with_other_parameters`.
- **Cost.** One open every 2 s for each online flow that is down.
