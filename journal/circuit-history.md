# The history of a circuit

An idle circuit stayed `protected` in the console with its far gateway stopped, and a 10 s cut of both routes left no record. Ten idle GOOSE control blocks
evicted a real trip's rows in 11 hours. Options without numbers were rejected by argument.

## Who decides the state

| Option | Verdict |
|---|---|
| The planner leader, in the ledger | It sees no probe, and a cut that separates it from a site is the one to record. Each change would be a commit |
| The console stores what it polls | A cycle takes 25 to 70 s on a large grid, and each control center would have another history |
| Each ingress, from the outcomes of the probes | It knows neither the other home, the LAN nor the publisher |
| The gateway at the source decides, and both homes store | Kept. It alone sees all of these, and the two records are equal, so one fills the other's gaps |

A relay handles two small requests a second for each gateway flow, as many as its probes, and writes a row only for a change. Neither follows the load, so the
fourth stream has no padding and adds no sync to a round. A trip circuit without a gateway gets the state of its routes from the ingress. Other classes get none: a
control center's relay has thousands of alarm circuits, and 100 flaps of one link would evict 300,000 rows of the trips' history.

## Dating an outage

A row states for how long its state has held, and overrides earlier rows. A fault therefore counts from its start, not from its detection a second or two later.

| Fault, on the tutorial's grid | Lasted | Read |
|---|---|---|
| Both lines drop every cell | 10 s, plus the start of `nft` | 9.96 to 9.97 s in five readings; 9.98 s with a home killed and restarted meanwhile |
| The far gateway is stopped | 10 s, four times | 9.98 to 10.33 s on the trip flow, and 9.88 to 10.35 s on a TCP flow |
| The gateway at the source is stopped | 4.34 s | 4.25 s |

In six stops each, `peer_lost` followed a stopped gateway after 1.8 to 2.0 s, and `device_silent` a stopped publisher with a `timeAllowedToLive` of 2 s after 1.8 to 2.4 s.

A cut is exact because the link's 100 ms of silence at its start and the 50 ms of hold-down at its end nearly cancel. The probes would prolong it by up to 0.5 s, so the tracker ignores
those that had no route. For faults that only probes show, the start is the middle between two probes (±0.25 s). The gateway then probes at the booked 10 a second, so the end is within 0.1 s.
Probing at that rate always would date the start as well, for five times the relays' work on an idle circuit.

Three rules keep a row from denying an outage:

- A gateway that returns from `no_gateway` cannot date its state earlier than its return. After `SIGCONT` it would claim to have been healthy throughout.
- A relay that has stalled for 1.5 s records a gap. The merge takes the better of two homes, so a paused one would hide the other's outage.
- A home that has seen no gateway since its start knows only the routes, and yields to the other.

A crash gap used to begin at the preceding row, which in this stream can be a day old. The writer now sets the time of its run marker after each round. That costs no write
and no sync. The same time tells a reader up to when a quiet record is valid, also if the disk has failed. A daily row for each circuit bounds how far back a reader must go.

## Failed trips

Copying each failure into the history would let a flood evict it. The report reads the trips' stream instead, with a filter at the relay, and merges the two homes by sequence number.

## Repeats

| Option | Rows of ten idle control blocks in an hour, at one relay that is both ends |
|---|---|
| A row for each (0.10.0) | 108,000 |
| Count the repeats of one state for each event, with a row every 10 minutes | 210 |

The key includes the event, so the first delivery of a state whose first frames were lost has its row. Failed repeats are counted too, after 16: otherwise a long outage
would evict the trip that failed in it. The price is that the console's count is a lower limit if the relay restarts within 15 minutes of such an outage.

## What marks a probe

0.10.0 took any trip that began with `\0fwprobe` for a probe, and stored no row. The envelope has no spare bit, and a byte would be booked for every trip.
A client now states in `Attach` that it is a gateway. Its devices' messages never start with a zero byte, and what it receives with that prefix reaches no LAN, so each end can decide alone.

## Gaps that the issue's sentences showed

| Found | Change |
|---|---|
| A row that the peer could not run was tolerated for 30 s, like a version on its way | The probe carries the version, in the form of a client that 0.10.0 ignores. Equal versions get no tolerance |
| One trip of a shared flow had no LAN at the peer, and the flow was healthy | A probe needs the LAN of every trip service |
| Every frame exceeded `max_message_bytes`, and the flow was healthy | That is a fault |
| A silent publisher was reported up to 1.5 s after `timeAllowedToLive` | The check is timed by the deadline: 0.6 s |
| A test set's frames stood in for a dead publisher | Simulated frames do not count |
| `circuit test` printed a 91 ms confirmation beside a 40 ms bound | It prints the bound only for the one-way latency |

## What is left

- The console learns of a fault by polling, so up to a cycle after the gateway's alarm. A push would need a request between relays that changes state.
- While both homes are down, the record has a gap although the circuit is down: a gateway reports only its present state.
- `flatwire flow list` shows only the routes.
- The report has read four relays, not 400.

## Two wrong answers that a model tester found

| Fault | Report | Cause and fix |
|---|---|---|
| A gateway and one of its homes paused together for 3.5 s, and 148 trips were lost | 100% available | The resumed gateway dated `healthy` back over that home's gap, which then overrode the other home's `no_gateway`. An available state is now dated back only while reports arrive |
| A gateway was killed for 4.5 s, and 187 trips were lost | No failed trip, and `complete` | Nothing counts them then. Any time with `no_gateway` now makes `complete` false |
