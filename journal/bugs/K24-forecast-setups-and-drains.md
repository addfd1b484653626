# K24: forecast setups are refused, and `drain` cannot move some circuits (open)

**Found by** the project's simulations.

**How it showed.** After the crash of a control center's relay on 400 relays (seed 4101), 21 of 16,000 forecast setups were refused for capacity.
With the default plan, `drain` names circuits other than trips that it cannot move.

**Cause.** The plan sizes the room for online flows from one order of requests and a statistical margin, and the leader's search need not take the
planned paths. It plans replacement routes only for trips and for the classes that have setups.

**What changed.** One simulation of that grid after the fixes of 2.9 and K16 refused 6 setups for capacity, on two links, all within 2.3 s of the crash.
Which fix helped was not measured.

**Not fixed.** A larger margin only lowers the rate, and one of three seeds is within half a point of the target for cover. Room for every circuit is
what `--full-failure-headroom` buys, at 1.7 to 2.1 times the cover. Neither was made the default. Both refusals name their cause, and no flow is harmed.

**Test.** `every_circuit_can_leave_a_draining_transit_relay`, expected to fail. The refused setups need a grid too large for a test.
