# 2.7: lossy links stayed in service

**Found by** a model tester, on release 0.5.0.

**How it showed.** A link that lost 80 consecutive cells of every 100 stayed `in_service`. With one cell every 32 ms, a loss of 67% took 5.6 s to detect.

**Cause.** A gap counted as at most 4 slots of loss, so that an outage would not look like a lossy link. A window needed 128 cells, whatever it showed.

**Fix.** A gap counts in full unless it is as long as the silence timeout, which takes the link out of service anyway. A window of 500 ms above the limit
needs 8 lost cells, not 128 cells. One below the limit ends, so earlier cells dilute no later loss.

**Tests.** `loss_in_bursts_takes_a_link_out_of_service` and `loss_on_a_slow_link_is_detected_within_1500_ms`. `single_gap_is_no_high_loss` and
`light_loss_keeps_a_slow_link_in_service` guard against false alarms.

**Cost.** A slow link with 10% to 25% of loss now leaves service at times, since its windows are short.

**Limit.** Just above 25%, a link with a period of 50 ms needs 1.6 s to lose 8 cells. Fewer cannot be told from the loss that retransmissions repair.
