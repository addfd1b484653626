# 2.6: trips' retransmissions waited behind telemetry bursts

**Found by** a model tester, on release 0.5.0.

**How it showed.** At 1% cell loss, with admitted telemetry bursts on their links, 7 to 24 of 30,000 protected trips were missed.

**Cause.** Retransmitted and overdue records got only what the guaranteed stream left. That stream also sends records that are not due for seconds.

**Fix.** A spare record that is due within 100 ms may take guaranteed bytes, as a debt that the control share repays. It does so only behind every record
that is due before the repayment ends, which keeps the proof (docs/delay-bound.md). Retransmissions that are not urgent no longer precede an overdue trip.

**Tests.** `retransmitted_and_overdue_trips_do_not_wait_for_a_burst`, and `overdue_records_make_no_record_late_on_a_link_that_is_booked_to_the_limit` for the proof.

**Cost.** While a burst lasts and a debt is open, control records have half of their share.

**Rejected.** Sending by deadline across both streams breaks the bound of a link that is booked to the limit. The unused control share alone is 85 bytes a slot, so
one lost cell of telemetry would delay a trip by 35 ms. Booking capacity for retransmissions would refuse flows that stored ledgers hold.

**Limit.** The spare copies of trips still wait for a burst. Their volume equals that of the trips, which the control share cannot repay.
