# 13.5: the queries about unserved legs take other flows' receipts

- **Found by** a model tester, on release 0.12.0. While 2,610 flows lacked their receiver at a home behind 2 Mbit/s, 58 to 193 of another endpoint's 199 delivered trips were `unconfirmed`.
- **Cause.** The ingress asked about every such leg each 300 ms, the egress answered for each, and it also named 1,024 of them each second. All of that waited in the receipts' FIFO, with a timeout of 2 s.
- **Fix.** `LegQuery`, `LegReport` and `UnservedLegs` leave that channel. The first list about a leg has `Restoration` priority. A repetition has the lowest, and is dropped while the previous one is queued, so the line sets its rate.
  An unserved leg is queried every 3 s, since its egress reports the receiver's return, and the egress does not repeat in an answer what its notices say. The relay queues no `MoveFlow` twice. The script then had 199 of 199.
- **Siblings that stay.** The claims, leases and client queries between an endpoint's two homes, and the advertised receivers, still use the receipts' channel. They need its latency.
- **Tests.** `flows_without_their_receiver_repeat_nothing_beside_the_receipts` and `repeated_lists_above_the_rate_of_a_link_delay_no_receipt_and_arrive_whole`.
- **Cost.** If the report of a receiver's return is lost without a change of the link state, the flow stays `down` for up to 3 s, not 300 ms. No format changes.
