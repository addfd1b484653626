# The gateway's silent losses

Release 0.3.0 confirmed frames for a LAN without carrier, kept a gateway active after it lost its LAN, and let one publisher
at 2,000 frames a second cost another 22 of 30 trips. Alternatives without numbers were rejected by argument, not built.

## Confirm after the send, and ask for the carrier first

`receive` confirms as it returns, before the gateway has touched its socket. `forward_message` splits taking from
acknowledging. A negative acknowledgement needs no lease, because the lease was valid when the message was taken.

That alone is not enough: without carrier the kernel installs the `noop` queue, and `send` succeeds.

| Option | Verdict |
|---|---|
| `PACKET_QDISC_BYPASS`, which tests the carrier atomically | Drops frames whenever the transmit ring is busy, and hides them from `tcpdump` |
| `ETHTOOL_GLINK` or a netlink query for each frame | Can wait for the kernel's RTNL lock on the trip path |
| Transmit timestamps | Asynchronous, and not every driver has them |
| `SIOCGIFFLAGS` before each send | Chosen: one lock-free call, and it also serves UDP and TCP |

No option sees a pulled cable before the PHY does. An interface that goes down leaves `ENETDOWN` on the socket, and the next
call returns it whatever the present state, so a failed send is repeated once.

A thread waits on a netlink socket and evaluates every service again after any notification. It parses none of them, so a lost
notification does no harm. The same state serves the alarms and the pair's heartbeats.

## The pair compares its faults

An active gateway that resigns on any fault would leave no gateway when both have lost the same port. Heartbeats therefore
carry a fault weight, and only a strictly lower one takes over, which cannot oscillate. Failures to open a socket are not
counted: a standby opens none, so it would always look better, and the two would exchange roles for ever.

The reverse case was not in the report. If heartbeats use the station LAN, a standby that loses its cable hears nothing, takes
over and fences the healthy gateway. It now stays on standby while its own ports are down.

## Reserves in one bucket

| Option | Verdict |
|---|---|
| A flow for each publisher | Publishers are often not listed, and each flow needs its own burst on every link |
| A larger default burst | Costs cover and delay on slow lines, and a storm empties any bucket |
| A fixed bucket for each publisher | Wastes the idle publishers' rate, and does nothing for repeats |
| Queue the frames, new states first | The policer works on origin times, so waiting gains no token unless the age is understated |
| Each frame must leave a reserve that depends on its kind | Chosen |

The reserve for repeats is 2k − 1 tokens for k control blocks, up to half the burst. On paper, a reserve of k loses a state when
three control blocks each change three times 20 ms apart, and a fixed half drops repeats of a lone publisher that repeats after
1, 2, 4, 8 and 16 ms. The cost is that a lone publisher can send 7 copies of one state at once, not 8.

A share is charged for offered frames, not sent ones. Otherwise a lone storm conforms at the flow's rate and keeps the bucket
empty, and the first frame of a publisher that has not been seen yet is lost. New states have their own meter, so a device that
floods repeats still gets its trip through. Beside a storm of 2,000 frames a second, 120 of 120 frames of 30 trips now arrive.

A device that cycles through hundreds of control block references still shrinks every share's rate. Each keeps a burst of 4.

## Datagrams reserve 1,472 bytes

Splitting a datagram over messages would keep the reservation, but it needs a header that a peer with the plain client API would
not understand, and one datagram would have several outcomes. The reservation grows 2.9 times for C37.118 and 4.8 times for DNP3.

## Real-time share

The limit was 75% of a core, and a pacer takes about 40%, so a flood just under the limit exceeded the kernel's 95%. It is now
30%. With a relay and the gateway on one core and a Python sender at four duty cycles, 3 s each:

| Duty cycle | 0.2 | 0.4 | 0.7 | 1 |
|---|---|---|---|---|
| Share of the core at `SCHED_FIFO`, 0.3.0 | 0.18 | 0.26 | 0.28 | 0.00 |
| The same, now (debug build, with the windowed pacer) | 0.02 | 0.00 | 0.00 | 0.00 |

The host was overloaded by builds, and neither version showed a 50 ms gap between cells (at most 22 and 19 ms in the floods,
and 34 and 36 ms without one). The run shows the share, and does not reproduce the original stall.

## Replacing a flow

The planner cannot change a flow in place. Closing, opening and rolling back interrupts a working flow at every restart, and
another request can take its capacity meanwhile. A probe under another name interrupts nothing, but needs room for both flows.
If it is refused for capacity, a second probe asks only for the increment. That is an estimate, so the rollback remains, and the
attempt is made once.
