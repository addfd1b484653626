# Recovery on contended hosts

## A leader whose relay stalls

The simulation has 100 relays, 2,000 setups a second for 4.8 s and `contended-a`. All links of five relays, two of them planners', have [episodes of high latency](control-on-contended-hosts.md#links-that-flap). Each column is one run.

| | 0.14.0 | [Another planner's link state](bugs/23.41-isolated-leader-refuses-opens.md), and spaced retries |
|---|---|---|
| Refused setups, of 9,600 | 2,751 | 737 |
| Those that name a relay which "did not confirm" | 2,212 | 33 |
| Trips protected again, p50, ms | 422 | 311 |
| Failed searches for repairs | 64,111 | 28,564 |
