# One table of services

One RTU took three edited files and eight commands, and restarted two gateways. With a flow for each device, the reference grid admitted a third of 12,000.
Options without numbers were rejected by argument.

## How a gateway gets its rows

| Option | Verdict |
|---|---|
| `configure` writes each gateway's file, and a signal reloads it | Needs a copy to each host, and the two ends can differ for days |
| An event on the client's stream | A control center's rows are megabytes, ahead of its trips. It also changes the protocol of every client |
| A paged management request, polled twice a second | Kept. An unchanged version costs one small call, and the rate does not depend on the load |

A thread of its own fetches, converts and compares the rows. An unchanged service is the same `Arc` in the next catalog, so the forwarding thread touches only the changed groups.

## Sharing a flow

- **The protocol is part of the key.** A flow books its largest message for each token, so one UDP service of 1,490 bytes would multiply the booking of 200 RTUs by six.
  So is the protection: "the strongest available" and `relay` have no maximum that satisfies both.
- **TCP reserves 3 messages a second for each service,** because it can wait: one for the keepalive of a connection, and two for data and acknowledgements. Any service may use the whole flow.
- **Turns are reservations in a token bucket, not a lock.** A stream that held a lock could wait for its device's address meanwhile, and stop 199 others.
- **Frames and datagrams cannot wait,** so their contracts add up, and each service is policed alone. They borrow nothing from each other, unlike the control blocks of a file's service.
  One row for each control block also removes [C10](bugs/C10-goose-shares.md).
- **A circuit never shrinks.** The client library moves a sender without a loss only to a circuit that covers its contract. The gateway only attaches, and takes the circuit's contract: had it
  requested its own, a home that has the version before the circuit is in effect would refuse it, or open an online flow.

## 12,000 services in one gateway

`measure_reload.py`, with 12,000 TCP services on each of two gateways, and a trip after every 5 ms. The first version woke each service twice a second, looked up its
route and neighbor, and opened all new sockets at once. Three changes were measured only together: a listener has no timer and a device is checked when its ARP request is due;
listeners on one address share a LAN state; and services without trips start 16 a millisecond. Three alternating runs on 32 cores, of `b0752ce3` and `6512eeb7`:

| Figure | Before | After |
|---|---|---|
| Idle cores, listening | 0.21 to 0.25 | 0.04 |
| Idle cores, connecting | 0.74 to 0.83 | 0.35 to 0.37 |
| Slowest trip while idle (3 to 5 ms without RTUs) | 15, 48 and 33 ms | 6, 7 and 6 ms |
| Slowest trip in the 2 s after publishing all 12,000 | 8, 1,365 and 12 ms | 9, 9 and 6 ms |
| The same after one more RTU, of nine | 8 to 14 ms | 4 to 28 ms |

The last two rows have a flaw: their window began when `publish` returned, and a gateway has often reloaded by then. The script now includes `publish`. With that window, a debug build on three cores
that also ran both relays and the planner took 2.2 to 4.5 s from the start of `publish`, and its slowest trips took 35 to 54 ms. None was lost, but the flow's bound was 4 s.
The connecting gateway's remaining CPU time is probably one route lookup a second for each device, on the LAN monitor's thread.

With a 40 ms bound and 60 flows, on four cores, the reload did lose trips. Stopping all services in one step blocked the forwarding thread; they now stop 16 a millisecond, as they start.
The loss at the start ended when the gateway began to enlarge its descriptor table ahead of time: each doubling waits for an RCU grace period in a process with threads. That cause is inferred
from the change, not traced. Each row has only one of the two changes in play. The runs were not alternated, and "before" is one run.

| Trips missed, and the slowest | Before | After, in four runs |
|---|---|---|
| 12,000 RTUs are added | 1 of 726 | 0 of 2,416; 14, 15, 10 and 22 ms |
| All are removed | 5 of 321 | 0 of 1,706; 21, 25, 15 and 7 ms |

At first those losses seemed to raise no alarm. The test never read its syslog socket, and the logger waited 1 s for it before each line on standard error. It now waits once.

The first runs also raised `peer_lost` for a whole flow when one gateway had a version 1.5 s before the other. Published services may now differ for 30 s.

## The trip profile for 2.048 Mbit/s

`flatwire plan`, for a ring of 1 ms lines and a protected trip each way between two neighbors. The figures include the probes.

| Bytes, burst, rate | 3 or 4 relays | 5 relays | 6 relays |
|---|---|---|---|
| 512, 9, 260 (`goose`) | Refused | Refused | Refused |
| 256, 5, 110 (`goose_compact`) | 40 ms | Refused at 40 ms, admitted at 50 | Refused at 50 ms, admitted at 60 |
| 256, 2, 110; 256, 3, 30; 200, 5, 110 | Not run | Refused at 40 ms | Refused at 40 ms |

I expected a smaller burst to reach larger rings. It does not: the long way round is limited by its hops, so the profile keeps a burst of 4.

## The importer

`roxmltree` refuses an undeclared prefix, which vendors' files have, and holds the whole tree. `quick-xml` streams, and an element counts if it has the prefix of the root. In the two
public sample files, with each IED at its own site, it writes 1 and 4 services, and names 2 and 8 subscriptions: control blocks without an address, and references to `Bus1TripEventCn`
where the block is `Bus1TripEventCb`. The data of those would identify the block, but that would be a guess. The import rewrites `services.csv`, and not a second table, since the
deletion of a second file would remove trips without an error.

## What is left

- **Each version carries the whole table** to every relay, and each gateway fetches all its rows again. Circuits already travel as changes.
- **`flatwire plan` does not read the table.**
- **TCP turns are equal, not weighted** by `reserved_messages_per_second`.
- **The frame size is not imported.** It needs the data type templates.
