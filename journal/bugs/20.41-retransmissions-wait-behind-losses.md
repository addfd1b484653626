# 20.41: retransmissions waited behind later losses

**Found by** a model tester, before the release. It is a regression from [12.4](12.4-reordering-stops-link.md).

**How it showed.** A line took 0.2 ms, declared 0 to 20 ms, kept the order of its cells and lost 1% of them. Of 8,000 trips with a bound of 28 ms, 2 failed, and the age at p99 was 23.8 ms.
Release 0.12.0 lost none, with 6.4 ms. Over three such lines, that age rose from 9.8 to 41 ms.

**Cause.** After each loss, all later cells waited for the link's latency range. They include the retransmissions of earlier losses and the requests of the other direction, so two losses added two waits.

**Fix.** For 10 s after a loss, no cell waits, unless the link has reordered cells within 10 s, or a cell that counted as lost arrives. A line that loses nothing behaves as before.

**Tests.** `further_losses_on_an_ordered_line_delay_no_retransmission` and `line_that_starts_to_reorder_after_a_loss_loses_few_cells`.

**Cost.** A line that starts to reorder within 10 s of a loss has its first overtaken cells retransmitted.

**Open.** The waits still add up on a line that both loses and reorders cells, which release 0.12.0 could not use.
