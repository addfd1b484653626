# Cutting a handover by position

## Problem

[The first handover](gateway-handover.md) divided the LAN's packets by time: it matched equal bytes within 50 ms on two aligned clocks, and took everything before a certain instant as sent.
Four of the six faults that model testers found were a stall that moved one of those times ([11.4](bugs/11.4-handover-replays-and-loses-packets.md)). The logic was spread over async loops, so no test could place a stall.

## Options

| Option | Assessment |
|---|---|
| Name only the last packet of each socket | Two publishers reach two switch ports in either order, and it cannot place one of three equal datagrams |
| Match each packet to the earliest unused copy | Exact once the bytes change. A device that always sends the same bytes stays off by the packets that preceded the overlap, which loses that many silently |
| Count from the longest pause of each source | Exact for equal bytes, but needs a second rule for skew and a third for stalls |
| Give up whenever the bytes alone are ambiguous | Simple, but a periodic equal datagram would lose 5 to 10 in every handover, which 0.12.0 did not |
| **Keep every alignment of the two sequences, and take the one that needs the least skew** | Built. With times as intervals, the true alignment costs nothing on an ordinary LAN. A stall can make others free too, and if they disagree, the packet is reported and not sent |

The messages and the state keep their encoding. Only their reading changed, so 0.12.0 hands over to this release without a second protocol.
The successor dates its clock 2.6 s early, so that a stalled predecessor of 0.12.0 still lists everything.

## What the models found

`handover/tests.rs` runs about 5,000 handovers in 2 s, and `redundancy/tests.rs` 2,000 random fault sequences of the two roles.

- **A limit of 32 alignments was wrong.** After a stall of 200 ms it dropped the true one, and four datagrams were sent twice. Only alignments that cost far more than the best are dropped now.
- **A missed packet must cost much more than a skew.** At 51 ms against 34 ms, three late copies looked like three missed ones.
- One gateway of each pair took 360 ms to replace a partner without relays ([19.12](bugs/19.12-standby-waits-30-s.md)).
- The models missed that the runtime can fire a timer before it polls a socket. Random pauses of real processes showed it.

## The pause with many flows (H1)

A pair had 400 idle UDP flows in each direction, and carried 150 trips a second each way with a bound of 40 ms. All processes shared four cores of a loaded host. Each run has 8 handovers.
The new gateway is a development build, and 0.12.0 a release build.

| Pair | Relays and peer | Other load | Trips lost | Slowest trip of a handover | Until the exit |
|---|---|---|---|---|---|
| 0.12.0 | 0.12.0 | None | 0 | 20 to 34 ms | 1.1 s |
| New | New | None | 0 | 13 to 30 ms | 0.3 s |
| 0.12.0 | 0.12.0 | 6 busy loops | 65 | Over the bound | 1.2 s |
| New | 0.12.0 | 6 busy loops | **0** | 16 to 32 ms | 0.5 s |
| New | New | 6 busy loops | 816, also outside the handovers | Over the bound | 0.6 s |

The last row probably shows that development builds of the relays cannot carry that load. It was not traced, and no release build was measured.

Of about 19 ms of processor time in the pause, 6 went into starting 1,600 tasks and 1 into aborting them. Both now happen outside it, which leaves about 13: export 1.7, listing and encoding 1.4, transfer 2.5, decoding 2.3, resuming 3.5, and the rest in the first polls.
Opening the sockets also cost the successor its real-time priority for 250 ms, just before the pause. Both gateways now keep it. The two changes were not measured apart under load.

**Not built:** moving the trips' sessions in a transfer of their own. It needs a new format, and gains nothing if most flows carry trips.

**Still open.** With 400 GOOSE flows in each direction, the slowest trips took 100 to 400 ms, and 3 of 7 runs lost some, with alarms. Every GOOSE row has its own raw socket and tap, so the kernel offers each frame to 1,200 sockets of each gateway,
and the exiting gateway closed its own on the same cores. One socket for each interface would remove both.

**With [shared sockets](shared-goose-sockets.md).** With 400 GOOSE flows each way, at a load average of over 100, six handovers of a development build lost 0, 2, 0, 0, 4 and 2 trips, and their slowest delivered ones took 25 to 41 ms.
Three of the release build of 0.13.0 lost 9, 0 and 2. That shows no clear gain, so H1 stays open; the remaining time was not profiled.
