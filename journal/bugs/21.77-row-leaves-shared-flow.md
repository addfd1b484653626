# 21.77: a row that moves to a new flow waits for that flow's circuit (open)

- **Found by** the developer of [21.71](21.71-added-subscriber-stops-service.md), from the code. One of several rows of a flow gains a subscriber, or a row changes its class or protection. Its messages are rejected, with an alarm, until all relays of the new circuit have the version.
- **Cause.** The other rows keep the old name, so the row needs a new flow, and the gateways use that as soon as they have the table.
- **Options, none built.** The gateways could keep the row on its old flow until the new one is open, but a receiver must then accept it on both, in order. `configure` could book the circuit in one version and move the row in the next, which doubles each change.
- **Test.** `row_of_a_shared_flow_that_gains_a_subscriber_stays_on_a_running_flow` is an expected failure.
