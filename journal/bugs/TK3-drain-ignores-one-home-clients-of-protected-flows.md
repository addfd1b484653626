# TK3: `drain` exits 0 although a protected flow's client reaches only that home

A model tester found it; 0.7.0 does the same. Once the home stopped, 20 of 20 trips failed, with a notice.
The flow has a route at the other home, so `drain` does not name it, but its client cannot use that route.

- **Cause.** The list came from the ledger alone, which does not know where clients are attached.
- **Fix.** The leader asks the homes of each flow with a route at a draining home, and counts only the routes that its clients can use. A home that does not answer leaves the flow listed.
- **Test.** `drain_names_a_protected_flow_until_its_client_reaches_the_other_home`.
- **Cost.** Each `publish` exits 1 while such a client exists, and for 4 s after it ends. Each of its polls queries those homes.

## A respecified circuit

A lead: `drain` moved a respecified circuit off its sender's only home. The sender still used the earlier flow, so the homes reported none for the circuit.
A home now reports the sender of any flow with the circuit's name (`sender_of_a_flow_is_present_for_the_circuit_with_its_name`).
