# 16.2: `circuit test` passed a circuit that was cut, faulted or delivered nothing

Found by two model testers on 0.12.0.

| How it showed | Cause | Fix |
|---|---|---|
| Exit 0 and 0 lost probes, after a cut or a crash of the sender during the test | Only the gaps between two samples counted | Silence counts as loss at the start, in the middle and at the end. The test waits for one probe past its end. A new run numbers its probes from 0, and a handover does not, so a restart is a loss |
| Exit 0 over a LAN that was down for 5 s | Only the last sample's fault counted | Any sample's does |
| Exit 0 at the receiver of a `faulted` circuit | A probe did not carry its sender's fault | It does, in a pair that earlier releases ignore. The receiver's metric `healthy` follows it too |
| Exit 0 and 100% for a service whose far LAN was down, or whose far socket could not be opened | A probe needed the LAN of only one service without trips, and no socket | It needs both, of every service |

- **Sibling call sites.** The samples of both directions and the metric now call one `find_fault`.
- **Tests.** Those of `commands/circuit.rs`, `test_service_that_cannot_deliver_fails_the_probes_of_its_shared_flow`, the case `circuit_test_passes_a_faulted_circuit`, and the plan `status`.
- **Cost.** A test lasts up to one probe interval longer, or 1.5 s and the bound if it fails. A probe of a faulted sender has 8 more bytes, within the booked size.
  One far LAN that is down makes its whole shared flow `faulted`, as it already did for trips.
