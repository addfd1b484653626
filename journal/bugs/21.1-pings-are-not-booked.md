# 21.1: the pings of many receivers behind one proxy can outlast their lease (open)

- **Found by** the developer of [13.1](13.1-order-in-the-frames.md), from the rule. With 2,000 receivers on one default frame, and an admitted burst, a planner and an export filling it, pings wait for over 850 ms.
- **Cause.** Pings have a third of the guaranteed sixteenth, which holds about 400 receivers for each frame.
- **Options, none built.** A booking for each attached stream would let a client that attaches take an admitted flow's capacity, or be refused. One for each endpoint that the certificate permits
  would take most of a frame from a relay with thousands of endpoints and a wildcard certificate. Priority within the share only triples the limit, and starves a planner there.
- **Test.** `pings_of_many_receivers_cross_within_a_lease_beside_full_frames` is an expected failure.
