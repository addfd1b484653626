# A delivered copy stayed `unconfirmed` with two destinations at one egress

- **Found by** a model tester, as a lead. Reproduced in virtual time.
- **Cause.** The egress kept one `booked_sequence` for the flow. A booked record to one destination suppressed the receipt for a spare copy to the other.
- **Fix.** That state is kept for each destination.
- **Test.** `booked_route_to_one_destination_withholds_no_receipt_for_a_copy_to_another`.
- **Cost.** About 40 bytes for each flow at an egress.
