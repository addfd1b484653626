# Changed checks of 0.14.0: the proxy's frames

| Check | Verdict | Reason |
|---|---|---|
| `admitted_burst_crosses_within_the_allowance_of_its_bound` | Right | It was an expected failure, and now checks both ends for each admitted slack. Its old body remains as the circuits' expected failure |
| `frames_do_not_limit_a_departed_endpoint_that_used_no_flow` | Weaker, by design | The old one was not wrong: the open that it expected is now refused if the small proxy is the only one. With the second proxy it still fails if the departed endpoint counts at the small one |
| attachment `bounds/property.rs` | Stricter | No tolerance, shorter windows, and two more kinds of interference |
| `frames_stay_constant_and_report_a_fault_if_a_receiver_brings_too_large_a_flow` (new) | Replaced | It required an admitted flow to lose its bound ([22.30](bugs/22.30-admitted-flow-loses-its-frames.md)). `admitted_flow_keeps_its_bound_if_its_receiver_moves_to_smaller_frames` requires a whole confirmed burst. The test of circuits beyond the frames still checks the fault |
