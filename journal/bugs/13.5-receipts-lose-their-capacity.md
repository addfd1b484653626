# 13.5: other traffic takes the receipts' booked capacity

**Found by** two model testers, on release 0.12.0. With no fault, up to 81% of the delivered messages ended `unconfirmed`.

| What took it | Fix |
|---|---|
| The copies of trips had 75% of the free space before control records | They have none while a receipt has waited 50 ms |
| Setups and their refusals had equal shares with receipts | Beyond the control share, late receipts get 16 bytes for one of each other group |
| A status for every 48 received cells exceeded the control share of a slow reverse direction | Those statuses take at most an eighth of the share |
| An admitted burst with a long budget took every guaranteed byte for seconds, and admission booked receipts only beside the peak rates | Admission also requires that the booked bursts delay the receipts beyond the control share by at most 300 ms, and a plan sizes its slots for that |

A relay cannot let receipts pass such a burst: it knows neither their booked rate nor the records still to come, so it could make a record late.

**Wrong guess.** I first gave late receipts that weight within the control share too. Link state and consensus then had 6% each of a saturated link's share, in place of 20%.

Sizing a slot by the receipts that exceed its own control share oscillated, and refused 6 of 610 flows; the plan now judges by the slot that the records alone need.

**Tests.** `receipts.rs` of `flatwire-proto`, `long_burst_and_receipts_beyond_the_control_share_exclude_each_other` and `plan_sizes_a_direction_for_receipts_beside_long_bursts`.

**Cost.** A direction with a fixed, small schedule admits either a long burst or many flows' receipts. The reference grid's plan does not change.

**Open.** A trip is not refused for the bursts of other flows, so the receipts of many trips can still wait behind one.

**Is the booking too high?** `burst_starves_booked_receipts` admits 37 of 600 flows. By calculation, its burst holds the guaranteed bytes for about 2 s, in which receipts have only the control share of about 2 kB/s. Admission gives them half of that, at 32 B/s a flow.
So the booking is about half of what this scheduler carries with no other control traffic. Some 400 flows would fit if a relay knew the receipts' booked rate and served them by deadline, which needs that rate in the grants of every relay on their path.
