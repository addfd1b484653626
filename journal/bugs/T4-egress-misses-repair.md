# T4: a flow was `protected` and delivered nothing after its egress missed a repair

**Found by** a model tester, on release 0.6.0.

**How it showed.** An egress was cut off while the leader repaired an unprotected flow, and returned after the planners had stopped. 0 of 59 trips arrived.

**Cause.** An egress with the first grant accepted only that grant's ingress. A new egress had no grant at all, and the leader switched the ingress without its answer.

**Fix.** The egress of a leg with one route accepts every home of the source. A reroute that only moves legs to other egresses switches no ingress until one has answered, so the flow stays `down`.

**Tests.** `egress_that_missed_a_repair_delivers_for_the_new_ingress` and `flow_is_down_while_its_new_egress_lacks_it`.

**Cost.** Such an egress advertises its receivers to both homes.

## A repair of several routes

**Cause.** A reroute that also restores another leg or route does not wait, since that would cost messages. Its ingress then counted a route whose egress lacked the flow.

**Fix.** The ingress asks each new egress, 300 ms after the repair and until it has the flow. The route is out of service after a negative answer, or once the egress is cut off without any.

**Tests.** `flow_is_down_while_the_new_egress_of_one_destination_lacks_it` and `replacement_route_counts_only_while_its_egress_may_have_the_flow`.

**Cost.** About 10 bytes each way for each route with a new pair of ends.

**Rejected.** Counting the route only after the answer would delay every repair by a round trip on links that the repairs already fill.
