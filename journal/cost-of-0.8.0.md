# The cost of 0.8.0

This table was on the results page of release 0.8.0.

Both ran alternately, three times each, on a large host. The row of `plan` precedes the last fixes of 0.8.0, and those of `bench relay` and `bench leak` are from 0.7.0.

| Command | Figure | 0.5.0 | 0.8.0 |
|---|---|---|---|
| `demo` | Missed of 8,609 trips | 0; 0; 0 | 0; 0; 0 |
| | Over 8 hops, p50 in ms | 16.4; 16.4; 16.4 | 16.4; 16.5; 16.5 |
| | The same, p99 | 18.7; 18.3; 18.5 | 18.7; 18.8; 18.9 |
| | Runs in which P1 was `host_limited`, and `violated` | 2 and 0 | 2 and 0 |
| `bench admission --flows 50000 --storm-seconds 3 --overload-opens 2000` | Grants a second | 22,213; 23,952; 21,388 | 19,088; 18,592; 16,191 |
| | p99 through a leader crash, in ms | 160; 145; 168 | 174; 187; 185 |
| | Gap at a leader crash, in ms | 126; 111; 119 | 130; 132; 137 |
| `bench relay` | Highest rate, thousand cells a second | 304; 252; 215 | 267; 304; 244 |
| | Late cells per million at 200,000 | 0; 0; 3,075 | 486; 971; 0 |
| `bench leak --network netns --snapshot-bytes 64 --watch ingress,control-center,transit,idle`, random seeds | Corrected p; **each is a leak** | 0.001; 0.001; 0.001 | 0.001; 0.002; 0.001 |
| `plan` of `lab generate --relays 400 --seed 4101` | Trips and alarms with full protection | all 13,000 | all 13,000 |
| | Cover between and within sites, in Mbit/s | 8,118 and 10,195 | 9,928 and 14,481 |
