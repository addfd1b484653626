# Removing a flow's last service raised a critical `circuit_outage`

- **Found by** a model tester: 5 of 5 removals sent `raised` and `cleared` with "flow_down: a peer has no route in service". Release 0.13.0 does the same, and 0.12.0 did it for 0 of 5.
- **Cause.** The sender sees the flow `down` just before it ends, and the gateway drops the service up to 0.5 s later. The console passes on an ended `flow_down` as an outage between two polls.
- **Fix.** The console records when a version removes a flow of `services.csv`, and drops an ended `flow_down` or `peer_lost` of its sender that began within 3 s of that.
- **Test.** `removal_of_a_flow_is_no_outage_and_hides_no_earlier_one`.
- **Cost.** A real outage that begins in those 3 s gets no notification. The gateway still raises `flow_unavailable` ("the flow was closed") for a minute, as in 0.12.0.
