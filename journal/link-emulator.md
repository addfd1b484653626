# The link emulator

The kernel may lack netem, and the demo must run without root, so latency is added in user space.
A relay takes a link out of service if its least round trip exceeds the declared one by 300 µs, and
computes message ages from the declared least latency. So the emulator may add little and must never
be early.

**No wake-up on arrival.** The kernel timestamps each packet, and nothing that arrives now is due
before the latency has passed. A direction is therefore read only when its queue is empty, once per
latency. Waking on arrival would put an inter-processor interrupt inside the pacer's send call; it
was not built or measured.

**A backup thread instead of route-aware assignment.** Routes are not known when threads are assigned,
and they change. Each direction has a lock, a primary thread, and a backup thread on another core that
serves it once it is 254 µs overdue. A stalled thread delays only the direction whose lock it holds.

**Links inside a site bypass it.** They are most of a large grid's links, and their 50 µs are below
the emulator's resolution.

**The tick.**

| Tick | Result |
|---|---|
| 50 µs, released 50 µs early on average | Accurate, but 2.1 cores for 112,000 packets a second on a loaded host, where a wake-up cost 36 µs |
| 125 µs, 100 µs early | Being early lowers the declared least latency. That added 1.6 ms to 8-hop bounds, and trips were refused |
| 127 µs, never early | Chosen. The least round trip read -45 to +90 µs against the model on all links of three 24-relay runs |

A tick that divides the slot period is in phase with it, so every packet of a link gets the same
rounding error, which may be the whole tick. With 127 µs the error cycles, and the relays' minimum
filter sees its least value.
