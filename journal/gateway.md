# Gateway

Devices cannot be changed, cannot remove duplicates and cannot be told of a failure. The alternatives below were
rejected by argument, not built.

## The redundant pair shares one endpoint

A heartbeat cannot tell a dead partner from a paused one, so two gateways with separate endpoints would both forward
after a pause. Removing duplicates by content at the receiver would thin out genuine GOOSE repeats. With one endpoint,
the relays' session fencing decides who is active, and the heartbeat decides only when to try. In the suite, with a frame
every 11 ms, killing or pausing the active gateway cost 10 or 11 frames each way and duplicated none.

## Loops are excluded by the filter

Each gateway of a pair sees what the other injects. A cache of injected frames would have to reach the partner before
the frame does. Instead a gateway refuses to inject any frame that its own capture filter selects, which needs no state.

## Age starts in the kernel

A frame that waits in the socket of a paused gateway would enter the overlay with age zero. The gateway passes the
kernel's receive timestamp to the client library. This also keeps frames that bunch up during a stall within the contract.

## TCP is terminated at each gateway

Tunnelling IP packets would retransmit a stale command. The gateway numbers its segments and resets on a gap. It does
not reset on `unconfirmed`, which may mean only a lost receipt; a keepalive with the next number reveals a lost last
segment within 1 s. Device sockets have a zero linger time until both directions have ended, so a gateway crash is a
reset and not a clean end of file.

## The GOOSE profile reserves 512 bytes, not 1,518

The sample capture's largest frame has 246 bytes. At 1,518 bytes, a burst of 8 is 48 records. On 8 hops of 100 Mbit/s and
0.5 ms, `flatwire plan` refused a 48-record burst (at 1,500 messages a second) with a least deadline of 59.85 ms, and
admitted the profile's 16 records at 40 ms. A larger frame raises an alarm that gives its size.

## Wrong guesses in the tests

- I sized the test links with one large forecast flow. It was infeasible, so the schedules were not sized for it and the
  real flows were refused. The forecast now lists the real flows.
- The libiec61850 test first failed with frames missing and no alarm. The subscriber library does the same on a bare
  bridge: it reported its first frame four times and missed the next two. The test now warms it up before counting.

## The latency tail

The first benchmark timed two gateways and a relay together: p50 0.28 to 0.40 ms and p99 1.3 to 8.6 ms, against a target
of 0.5 ms for one gateway. The virtual cores had waited 18 to 49 s for their host in each run, so the result did not
identify a cause. A preloaded library now timestamps each process's wake-up and write, and two controls alternate with
the messages. On a host that waited under 0.1 s a run, the Python driver cost at most 49 µs at p99. `cat` as a gateway,
which is little more than one wake-up, cost 85 to 130 µs without load.

The gateway had two problems of its own:

- **Other processes preempted it.** With a busy loop on each core, the ingress took up to 3 ms at p99, much of it after
  the wake-up. It now runs at `SCHED_FIFO`. A LAN flood at that priority could starve a relay on the same core, so the
  gateway drops to normal priority while it is saturated.
- **TCP data passed two queues before the device write.** By the order of the tasks, the acknowledgements to both relays
  were written first. The receive loop now wakes the stream's task directly.

Ranges over three alternating runs of `2d149ba` and `758060a`, in µs. The second commit also has an unrelated pacer
change (`8eee1d5`).

| Figure | Before | After |
|---|---|---|
| Ingress p99, busy cores | 626–3,037 | 96–174 |
| Egress p99, busy cores | 218–770 | 96–155 |
| Ingress p99, no load | 184–244 | 142–232 |
| Egress p99, no load, GOOSE and UDP (priority alone) | 319–380 | 156–223 |
| Egress p99, no load, TCP (both changes) | 486–571 | 227–266 |
| Egress p50 after the wake-up, TCP minus UDP (the queue alone) | 61–85 | 17–21 |
| Ingress p50, no load | 69–97 | 87–127 |
| Device to device p50, no load, GOOSE and UDP | 294–342 | 284–404 |

The last two rows are the cost: without load the median rose, and the device-to-device p99 of GOOSE and UDP barely
changed. We suppose that a real-time thread is more often woken on a halted core, but did not check it.

Two alternatives were each tried once, on a contended host, and rejected. Ingress p99 with busy cores was 1.8 to 2.1 ms
at normal priority, 2.1 to 2.5 ms with a 0.3 ms scheduler slice (which needs no privilege), and 0.5 to 0.6 ms with
`SCHED_FIFO`. Idle-priority loops that keep the cores from halting left it at 0.7 to 1.5 ms. On that host the final code
also missed the target, at 0.6 to 1.0 ms, and so did `cat`, at 0.7 to 0.8 ms.

One egress sample read 4.5 s in a run whose largest total was 2.8 ms. That matches the second home relay timestamping the
previous protocol's last message after the records were cleared. The script now waits before it clears them.
