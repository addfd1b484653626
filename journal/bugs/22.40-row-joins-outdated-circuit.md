# 22.40: a changed row joined a flow that kept its previous circuit

- **Found by** a model tester, before release 0.14.0. A running row gained a subscriber, and so moved to the flow of another row. That flow's larger circuit was refused. `configure` and `publish` exited 0, and the earlier subscriber got nothing from then on. Two rows that changed to the same destinations did the same.
- **Cause.** `list_stranded_rows` of [21.71](21.71-added-subscriber-stops-service.md) took any circuit with the flow's name for the row's circuit, also a previous one that is too small or has other destinations.
- **Fix.** The circuit must have the flow's specification, by the comparison that already names refused trips. Otherwise the row stays as it was, with a warning.
- **Test.** `changed_row_does_not_join_a_flow_that_keeps_its_previous_circuit`.
- **Cost.** None.
