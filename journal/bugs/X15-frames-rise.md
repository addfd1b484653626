# X15: the frames rose for a flow that was not refused (a rest is open)

- **Found by** a review of [constant frames](../constant-frames.md).
- **Cause.** Only a new flow of an attached endpoint could be refused.

| Case | Now | Test |
|---|---|---|
| A replacement that exceeds the frames of another relay than the submitting one | Refused; the old flow stays | `replacement_that_exceeds_the_frames_is_refused_and_leaves_the_flow_open` |
| The proxy is connected, and the client has not attached yet | Refused | `frames_limit_an_endpoint_that_has_yet_to_attach` |
| The proxy connects after the open | Its frames carry the flow from their start | `online_flow_from_before_the_attachment_gets_constant_frames_for_its_burst` |
| The client moves to a smaller proxy, or a repair moves the flow to one | **Not refused.** The frames still rise once ([22.30](22.30-admitted-flow-loses-its-frames.md)). Beyond their largest number the flow has no booking, and the relay reports a fault | `admitted_flow_keeps_its_bound_if_its_receiver_moves_to_smaller_frames`, `flow_that_stays_without_room_takes_none_from_a_trip_and_is_booked_once_it_fits` |
| Circuits exceed eight frames | **Not refused.** Those that do not fit have no booking, so trips keep theirs | `circuit_that_does_not_fit_takes_no_capacity_from_a_later_trip` |

`frame_admission.rs` stays, since only the relay knows its proxies ([design](../frames-in-the-bound.md)).

**Cost.** A flow to an endpoint that has never used one at its relay is limited by a proxy that may serve it, even if it later attaches directly.
