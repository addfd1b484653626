# Routed IP in idle padding

## Problem

The firewall leaves nothing but cells on a leased line. Ping, FTP and multicast had no path, and a 1 MB disturbance record took 20 s on a `management` flow, beside megabits of padding.
A transfer had to reach half of the narrowest link's idle padding over 4 hops. It must delay no trip or copy, starve no control traffic, and not show in the cells.

## Where bulk records go in a cell

Only the last option was built. The others fail by construction, so they have no measurement.

| Option | Why not |
|---|---|
| A seventh control priority | A record in progress holds its stream. Up to 306 bytes would take the control share, and the stream precedes flooded copies |
| The lowest rank of the copy stream | The same: a trip's copy waits for up to 306 bytes, which is 1.2 ms on a line of 2 Mbit/s. Bulk records would also fill the history that copies need |
| A message with no booking | It has receipts, a resequencer and a timer at the egress. The receipts are control traffic, which the transfer would then multiply |
| **A fifth stream, written last** | It is preempted at every cell, and has a history of its own |

The segment header had no fifth `kind`: 8,972 × 4 × 464 leaves 125,184 of its 2²⁴ values. The bulk stream takes the timeline's marker with another kind, and 2 more bytes in each segment.
`saturating_bulk_flows_change_no_delay_of_a_record_a_copy_or_control_traffic` runs one load with and without four saturating flows, at 1% cell loss. Every age, every control record's arrival, every cell's time and size, and every counter of the link are equal.

A packet travels *beside* a flow. The flow supplies the route, the keys, the repair after a failure, and the policy's decision, so the planner and the ledger did not change.
A quota on a flow's rate would mean nothing if bulk packets passed it. They therefore need a rule without one, and no policy of an earlier release with quotas got weaker.

## Queues

| Queue | Limit | Rule |
|---|---|---|
| Ingress, for each flow | 100 ms of the first link | Flows take turns, at that link's rate. The pacer's ring is first in, first out, so a burst in it would delay a trip |
| Link | 200 ms | Start-time fair queueing. A flow may start a packet while its backlog is below the free space; once a fragment is dropped, so are the packet's others |
| Egress | 1,024 records | |
| A client's stream; a proxy's lane | 128 KiB each | Drops. Their windows of 4 MiB would hold 1.5 s |

A packet has six fragments. With a plain tail drop, a flood would lose one of nearly every packet. In the test, three flows that offer 3.6, 1.2 and 0.45 times the link get counts within 10 packets of each other,
a sparse one loses nothing, no packet arrives in part, and over 97% of the padding carries their bodies. At 1% cell loss a packet crosses 16 cells, so 15% would be lost without the links' retransmission.

## The gateway

The forwarding thread loses its real-time priority above 30% of a core, and its gRPC stream has 256 KiB that a trip cannot overtake. So the TUN devices have a thread and connections of their own, and the client library did not change.

Sending each packet on the booked flow while there is a token would reorder every transfer, and TCP takes that for loss. So a whole connection is either sparse or busy. Ping and NTP keep the booked share during a transfer.

The ingress knows neither whether the peer is subscribed at its egress, nor whether a link has padding left. The gateways therefore tell each other, in one byte of every packet, through which homes they hear each other.
That one rule replaces refusals for the version, the policy and the route. It costs two small packets a second for each home.

The manual's unit override was run once, with the Debian package in three containers that boot systemd. Pings passed over IPv4 and IPv6; without it, `device_error` named the cause. CI does not repeat that.

## Throughput

`measure_transfer.py`: one CUBIC stream of 6 s over 4 hops, ten relays on an idle host with 32 cores, three runs each. `wireguard-go` crosses three routers whose lines have the cells' wire rate.
The kernel had neither WireGuard nor `netem`, so its lines have no latency or loss, which favors it.

| Narrowest line | Idle padding, Mbit/s | Stream, Mbit/s | Share | `wireguard-go` | Trip p99 before; during, ms |
|---|---|---|---|---|---|
| 4.6 Mbit/s, cells of 512 bytes | 3.71 | 3.10 to 3.16 | 84 to 85% | 4.17 | 8.31 to 8.38; 8.14 to 8.20 |
| The same, 5 ms and 1% loss on each hop | 3.71 | 3.02 to 3.08 | 82 to 83% | 4.17 | 24.32 to 24.79; 24.26 to 24.81 |
| 47 Mbit/s, cells of 1,400 bytes | 43.7 | 37.0 | 85% | 42.3 | 8.22 to 8.23; 8.08 to 8.24 |
| 17.6 Mbit/s, behind proxies, 100 µs of padded time | 16.3 | 7.6 to 9.1 | **47 to 56%** | 16.1 | 10.73 to 10.77; 10.70 to 10.77 |
| The same with 200 µs, the default with an IP row | 16.3 | 13.8 | 84% | 16.1 | 10.68 to 10.89; 10.64 to 10.73 |

The row with 100 µs predates the changes under "Behind a proxy". With them, and still 100 µs, three runs gave 51 to 55%.

No trip was lost. The limit is 85%: 1,448 bytes of TCP data take six records of 1,709 bytes in all on that hop. Of those, 186 are six envelopes; sealing a packet once would give about 93%, but needs a second format and reassembly before authentication.
The rest of the gap to WireGuard is the cells' own overhead of 94 bytes on the wire.

With ten relays on four cores of a busy host, the 47 Mbit/s case reached 78%, and the trips' p99 rose from 11.2 to 14.3 ms. The idle host shows no such rise, so I take that for the competition for those cores.

### Behind a proxy

I expected the frames to be the limit, at 22 Mbit/s. It was the padded tick: bulk packets get only the time that is left, and reading a frame and one empty round of deferred work leave little of 100 µs.
My first run had missed that, with 83%, because relays without a core of their own do not pad. One run each, over 2 hops on eight cores of a busy host:

| Change | Share | Ticks that overran during the transfer, ingress and egress |
|---|---|---|
| Bulk work also in the spin time of both phases | 48% | 59% and 78%; about 23% before the transfer |
| And 100 µs more padded time | 85% | 13% and 16%; 5% before |

The first change gains nothing alone, since there is no second phase below 200 µs. The default padded time now grows by 100 µs at the homes of an IP row, which costs them a tenth of a core. It follows the signed network, so it shows no load.
A relay cannot know of a service in a gateway's file, so the manual says to raise `padding.work_us` for that. Reading and writing the packets is not deferred, only limited by the frames, which explains the overruns.

## Leak test

| Run, with 100 µs of base padded time | Transfers in the storms | Result |
|---|---|---|
| 10 relays on hosts with two cores, behind proxies; 300 blocks; no setups or alarm bursts; 52 captures | 1.3 GB delivered in 150 s | No leak found, p = 0.59. A shift of 4 µs is detected |
| `bench leak --watch ingress` on 8 cores of a busy host; 60 blocks | 100 MB delivered of 300 | No leak found, p = 0.058; late cells p = 0.19. A shift of 16 µs is detected |

In the first, the CPU times of event loops and pacers did not differ between calm and storm. Three relays had 0.2 to 0.4 page faults a second in storms and none in calm; the edge's bulk queues allocate.
That run missed 104 of 28,644 trips at a bound of 60 ms. Two runs without transfers, on other contended hosts, missed 12 and 66 of 19,092. The hosts differ, so that neither shows nor excludes an effect.
The release's test has 1,500 blocks; none of that length has had a transfer.

## Multicast

A datagram is an ordinary message. Two things needed a decision.

- **Loops.** Turning off `IP_MULTICAST_LOOP` makes them impossible on one host, at the price that a subscriber cannot run there. GOOSE's rule would have required `publisher` wherever two sites share a group.
- **Pairs.** At first only the active gateway joined the group, and a takeover lost R-GOOSE trips without an alarm. A standby that listens also hears what its partner sends, and would return that to the peers in a handover.
  Ignoring the gateways' eight source ports for good would silence about one device in 2,000 that picks a random port. So they are ignored only on standby and for 2 s after it.

The source address is not kept. That would need `IP_TRANSPARENT`, and subscribers with a reverse-path filter would drop the datagrams.
