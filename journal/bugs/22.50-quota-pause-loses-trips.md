# 22.50: the pause before a CPU quota lost trips at a relay within that quota

- **Found by** a model tester, before the release. A relay of normal priority carried 100 trips a second with a deadline of 20 ms. Its control group's quota was its mean use, 0.11 to 0.15 cores, divided by a utilization.
- **Cause.** The [fix of 15.4](15.4-quota-stops-the-pacer.md) paused the event loop at 90% of the quota in any interval of one period, until enough CPU time had left that interval. The pacer takes most of a quiet relay's time, so the event loop had almost no margin. The kernel would rarely have stopped it.
- **Fix.** The pause is removed, and the event loop is that of 0.13.0 again. Any margin below the quota takes capacity from a relay that fits it. A relay without real-time priority already reports that its links can reveal its load.

| Trips lost, of about 580 in each run | No quota | Utilization 0.75 | Utilization 0.88 |
|---|---|---|---|
| 0.13.0 | 0, 0 | 0, 0 | 0, 0, 8 |
| With the pause | 0, 0, 0 | 7, 0 | 56, 87, 6, 25, 60, 188 |
| Without it | 0 | | 0, 1, 2 |

- **Test.** None: it needs root and a control group, and a host stall would fail it.
- **Cost.** 15.4 is open again.
