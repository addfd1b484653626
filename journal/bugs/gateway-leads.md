# Five leads in the gateway

Model testers found these by reading 0.7.0.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| A move between two circuits could reorder messages | `OrderFilter` told only circuits from online flows | It compares the flows' identifiers | `only_an_overtaken_message_of_the_same_peer_is_refused` |
| After a row was changed and restored, the gateway stayed on the replaced circuit, which needs a planner after a restart | It looked for circuits only while its flow's identifier was not a circuit's | It adopts any later circuit with its parameters | `test_running_gateway_moves_to_its_published_circuit` |
| TCP data that had waited for a stall was sent | The check applied only if the read followed the stall closely, but a read can wait for a token | It uses the kernel's arrival time of the latest data | `test_command_that_waits_for_a_token_after_a_pause_is_discarded` |
| One late receipt removed the wait for the previous flow | The latest round trip stood for the route's delay | The shortest of eight does | `only_a_lasting_delay_shortens_the_wait_for_the_previous_flow` |
| An open without a planner delays the move from a down flow | A home checks its circuits once for each attempt, which lasts 5 s | The pause of 2 s between opens now includes the open. A circuit that reaches the home during an attempt still waits for its end | None |

The second and third were reproduced on real processes, and the others only read.

**Cost.** Every gateway lists its flows every 10 s, and opens each down circuit every 2 s.
