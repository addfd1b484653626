# 2.13: changing a gateway's service loses its flow or its trips

Found by a model tester (`gateway/*`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lower rate left the service with no flow | A smaller flow was assumed to fit, but trips had taken the reserve that its class must leave | The old flow closes only after a probe of its class was admitted on its routes | `test_shrinking_flow_stays_open_…` |
| With 21 groups, 70% of the trips were lost | The old interval became a rate, and then 1 ns less | The rate is that of the interval plus 0.5 ns | `converted_spec_requests_the_same_flow` |
| A published circuit stayed unused | The gateway opened its flow only after a close | It lists its flows every 10 s while one is online, and asks its homes every 250 ms while that is down | `test_running_gateway_moves_…` |
| A refused or unanswered close stopped the trips | The client ended the session first | See 2.3 | |

- **Cost.** One listing every 10 s for each gateway that has an online flow.
- **Rejected.** Polling with `attach_flow` needs no planner, but it adopts a circuit of that name whatever its contract.
- **Remains.** A planner cannot change a flow in place. If the new flow fits only without the old one, another request can take the capacity between the close and the open.
