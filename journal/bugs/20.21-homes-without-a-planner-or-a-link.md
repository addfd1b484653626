# 20.21: wrong states of a flow whose client's homes differ

Found by two model testers on 0.13.0.

## Fixed: circuits counted as degraded without a planner

- **Cause.** One flow stood for a whole connection. If that was an online flow, which a restarted home lacks without a planner, the client's circuits looked as if they reached one home.
- **Fix.** One flow stands for a connection's circuits, and one for its online flows. Preferring a circuit for both would have shown the online flows as protected.
- **Test.** `online_flow_that_the_other_home_lacks_does_not_degrade_a_circuit_of_its_client`.
- **Cost.** One more identifier in a query, for a connection with both kinds.

## Open: the sender's only home is cut off

`flow list` shows the routes of the other home. `flow_is_down_while_the_only_home_of_its_sender_is_out_of_service` is the expected failure. The options were rejected by argument; none was built.

| Option | Why not |
|---|---|
| The leader keeps the last report of a home that is out of service | The sender may since have reached the other home, which reports only differences. The flow would be `down` while it delivers, and the leader would request routes from the dead home |
| The other home also reports each sender that it has while its partner is out of reach | It adds a report of thousands of flows to every crash, on the lines that the repairs need. It still misses a sender that loses the other home after the cut, which looks like one that has exited |
| A flow without a known sender is `down` | Every idle flow would be, whenever a home is out of service |
