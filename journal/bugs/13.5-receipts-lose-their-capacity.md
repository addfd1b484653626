# 13.5: other traffic takes the receipts' booked capacity (partly open)

**Found by** two model testers, on release 0.12.0. With no fault, up to 81% of the delivered messages ended `unconfirmed`.

| What took it | Fix |
|---|---|
| The copies of trips had 75% of the free space before control records | They have none while a receipt has waited 50 ms |
| Setups and their refusals had equal shares with receipts | Beyond the control share, late receipts get 16 bytes for one of each other group |
| A status for every 48 received cells exceeded the control share of a slow reverse direction | Those statuses take at most an eighth of the share |

**Wrong guess.** I first gave late receipts that weight within the control share too. Link state and consensus then had 6% each of a saturated link's share, in place of 20%.

**Tests.** `receipts.rs`.

**Open.** An admitted burst with a long budget takes every guaranteed byte for seconds, and admission books receipts only beside the peak rates. A relay cannot let receipts pass such a burst: it knows neither their booked rate nor
the records still to come, so it could make a record late. The fix needs that rate in both the link's demand test and the relay, and was not built. `burst_leaves_receipts_their_capacity` is the expected failure.
