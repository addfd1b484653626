# 20.21: wrong states of a flow whose client's homes differ

Found by two model testers on 0.13.0.

## Fixed: circuits counted as degraded without a planner

- **Cause.** One flow stood for a whole connection. If that was an online flow, which a restarted home lacks without a planner, the client's circuits looked as if they reached one home.
- **Fix.** One flow stands for a connection's circuits, and one for its online flows. Preferring a circuit for both would have shown the online flows as protected.
- **Test.** `online_flow_that_the_other_home_lacks_does_not_degrade_a_circuit_of_its_client`.
- **Cost.** One more identifier in a query, for a connection with both kinds.

## Fixed: the sender's only home is cut off

- **Cause.** A home's report of its sole senders stopped counting when the home left service, so `flow list` showed the routes of the other home.
- **Fix.** The leader keeps that report, and asks the other home for those senders once a second, with the query that repairs use. A flow is `down` from an answer without its sender until one with it.
  No format changed, so the homes may run any release from 0.13.0 on. Such a flow gets no move to the dead home.
- **Test.** `flow_is_down_while_the_only_home_of_its_sender_is_out_of_service`, which was the expected failure. It now also has an idle flow, senders that move before and after the cut, and a failover.
- **Cost.** One query a second for each 128 such flows, behind those of opens and repairs, which can wait for one of them. A sender that exits during the outage, without reaching the other home, leaves its flow `down` until the home returns.

| Rejected | Why |
|---|---|
| The last report alone | The sender may since have reached the other home. The flow would be `down` while it delivers |
| The other home reports each sender that it has while its partner is out of reach | It adds a report of thousands of flows to every crash, on the lines that the repairs need |

## Open: the sender loses the other home during the cut

No exact fix exists. In one run the sender's connection to the home in service fails, and it stays at the home that is cut off. In the other the sender's host stops. Every relay and planner in service has the same inputs in both.
The second flow is idle, and [a client that both homes lack changes no state](../../docs/promises.md). The same holds for a sender that starts during the cut, against one that never starts.
`flow_is_down_if_its_sender_loses_the_other_home_during_the_outage` is the expected failure.
