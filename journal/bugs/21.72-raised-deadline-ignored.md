# 21.72: a raised `deadline_ms` of a service had no effect

- **Found by** a model tester of 0.13.0. The bound stayed 100 ms with a deadline of 400 ms, although `configure` and the manual advise a longer deadline.
- **Cause.** `add_service_flows` kept the shorter deadline of the previous circuit, so that deleting a row interrupts no other.
- **Fix.** A flow gets the shortest deadline of its rows in each version that raises the deadline of one of them. Deleting a row still changes nothing.
- **Test.** `circuit_gets_a_longer_deadline_only_from_a_changed_row`.
- **Cost.** The new circuit does not cover its senders, so a gateway attaches to it when the old flow ends, and rejects messages for about 200 ms (its poll interval). A deadline that was raised and published under 0.13.0 takes effect only when it is raised again.
- **Open** for a row that shares its flow with an unchanged one: see [22.43](22.43-longer-deadline-interrupts-other-rows.md).
