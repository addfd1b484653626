# The control transport

## Problem

One transport carries small receipts, Raft heartbeats, pages of a thousand grants and snapshots,
over links from 2 Mbit/s to 1 Gbit/s, with 1% loss on each of 8 hops, through relay crashes. The
plan was small requests with a fixed window.

## Window

Measured in virtual time with the crate's test grid (1 ms a hop, one FIFO of 500 ms for each link),
changing one rule at a time. The runs are deterministic, one seed each.

| Rule | 100 kB, 8 hops at 10 Mbit/s, 1% loss each | 400 kB, 4 hops at 2 Mbit/s | A small message during that transfer |
|---|---|---|---|
| Fixed window of 12 packets | 758 ms | expired at its 2 s timeout | 4 ms |
| Delay-based, halved for each lost packet | 309 ms | 1,863 ms | 65 ms |
| No delay signal, 4 packets less for each loss | 184 ms | 1,864 ms | 503 ms |
| **Delay-based, 4 packets less for each loss** | 184 ms | 1,863 ms | 65 ms |

A fixed window that is harmless on slow links starves everything else. A window that only loss
limits fills the link's queue. The last row was chosen. Its 65 ms is more than the 25 ms target:
the window doubles for one more round trip before the delay shows.

`quinn-proto` was not measured. A record holds 299 bytes, so each 1,200-byte QUIC datagram would
need five records, and at 8% record loss a third of the datagrams would be lost.

## Another route before link state reacts

With a transit relay crashed and no link-state change, the worst of 10 crash positions delayed a
message by 46 ms. With the alternative routes disabled it was never delivered. The route variant is
a counter that both peers follow, because the acknowledgements usually cross the same dead relay.
Sending everything on two routes would double the control load on the slowest links; it was not built.

Peers first stayed on the alternative for 3 s. Once link state has repaired the cheapest route, the
alternative is the route that avoids the repaired one, a long detour. In the simulated 400-relay storm
(`lab generate --relays 400 --duration-s 5`, one seed), the setups requested 0.6 to 0.8 s after the relay
crash had a p50 of 82 ms and a p90 of 151 ms, against 54 and 64 ms before it. Returning 150 ms after the
alternative first answers gave 56 and 65 ms. The p99 of the whole storm fell only from 191 to 182 ms: the
opens during the crash remain, and senders with a dead home relay then waited one bound to start.

## Link state

A link counts as up until an end says otherwise, so control routes exist before any flooding. Two
wrong guesses:

- The 500 ms boot delay, meant for links that have yet to come up, also hid links that came up and
  failed. A planner test with a 250 ms reroute limit found it. A failure now ends the delay.
- Links alone do not say whether a route delivers. The simulator showed senders reporting
  `protected` while a restarted egress had links but no grants. Advertisements gained
  `is_starting`. A restarted relay needs a round trip to learn its last sequence number, so its own
  advertisement would trail the neighbor's "link up"; the neighbor therefore advertises the bit for
  it. The cost is that a cold start floods two advertisements for each relay instead of none.

## Opens

Results return by token in a separate message, not as the reply to their batch, so an open that
waits for a dead egress delays no other. The result carries the ingress's own installation, which
saves a round trip. Fencing by (term, applied index) for each flow lets the leader pipeline batches;
a sequence number for each relay would force a retry on every reordering. These were decided by
reasoning and not compared by measurement.
