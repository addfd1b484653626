# What the fixes of 0.6.0 cost

Both ran alternately, three times each, on a large host whose hypervisor was busy. No difference exceeds the spread of the runs, apart from one run
each of grants and late cells, and the last row. The highest cell rate was not measured.

| Command | Figure | 0.5.0 | 0.6.0 |
|---|---|---|---|
| `demo` | Missed of 8,609 trips | 0; 0; 0 | 0; 0; 0 |
| | Over 8 hops, p50 in ms | 16.8; 16.9; 16.5 | 16.4; 16.9; 16.7 |
| | The same, p99 | 20.1; 20.2; 18.7 | 19.0; 20.1; 19.3 |
| | Runs that violated P1 | 2 | 2 |
| `bench admission --flows 50000 --storm-seconds 3 --overload-opens 2000` | Grants a second | 20,841; 18,756; 26,742 | 20,584; 11,988; 27,736 |
| | p99 through a leader crash, in ms | 132; 155; 143 | 156; 164; 130 |
| `bench relay --accuracy-only --duration-s 2` | Late cells per million, last row of the output | 0; 135; 270 | 7,146; 135; 0 |
| `plan` of `lab generate --relays 400 --seed 4101` | Trips and alarms with full protection | all 13,000 | all 13,000 |
| | Cover between and within sites, in Mbit/s | 8,118 and 10,195 | 7,947 and 12,343 |

Later, on a quiet host, `bench relay` gave highest rates of 319; 281; 304 thousand cells a second for 0.5.0, and 252; 304; 252 for 0.6.0.
Late cells per million were 135; 0; 0 and 782; 27; 189.
