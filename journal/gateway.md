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
