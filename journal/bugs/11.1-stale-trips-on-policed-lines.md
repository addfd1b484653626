# 11.1: stale trips on a policed line

**Found by** a model tester, on release 0.12.0.

**How it showed.** Three links of 2.048 Mbit/s had fast ports, and took 13 ms forward and 0.5 ms back, within their declared limit of 15 ms. 30 of 30 trips that were 205 ms old were delivered
with an age of 189 ms, and `confirmed`, against a bound of 200 ms.

**Cause.** A hop charges its round trip less the least delay of the reverse direction. That delay included the reverse cell's serialization whenever the round trip was long enough to hold it. Here the
forward latency made it long enough, and the policed line had serialized nothing.

**Fix.** A hop takes off only the declared least latency. [The design entry](../ages-without-serialization-credit.md) has the options. An age can now exceed the true one by a reverse cell, so that time is in:

- the age uncertainty of the search and of `configure` (`compute_hop_uncertainty_ns`), and the planner's limits on slot sizes and periods;
- the error that an egress states to its receivers (`age_error.rs`);
- the test of routes that a repair combines, and from cluster version 4 on that of a new network version (`check_changed_bound`).

The other things that lower an age rest on the promises' assumptions: the client hops' declared least latency, and a trip's timestamp less 200 ppm.

**Test.** `no_age_is_understated_on_a_line_that_keeps_its_least_latency` runs 324 pairs of directions: serializing, shaped at another rate and policed; fast, slow and above the limit; in order and reordering.

**Cost.** One reverse cell's serialization for each hop. Eight hops of 2.048 Mbit/s no longer fit 40 ms.
