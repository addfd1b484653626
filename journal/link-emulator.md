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

**Long periods are not rounded.** At 12 ms the rounding error alternates between two values that move by
3 µs every two slots, while the relays' filter rises by 6 µs a slot. On 250 idle relays the round trip of 127
emulated links read -15 to +266 µs against the model, whatever the size of their slots. A pacer that masks its
timing added 40 to 185 µs more, as links that bypass the emulator showed, and its links left service
every few seconds. A packet that follows 3 ms of silence is now released at its exact time. In the next
run no link left service in two minutes; the run before had logged 174 such changes in one.

| Other option | Why not |
|---|---|
| A tick of 137 µs | By calculation it saves only about 20 µs in each direction |
| Emulate 200 µs less than the declared latency | It lowers the declared least latency, and flatters every trip |
| Let the pacer state the duration of its fill | Our first guess for the cause. Links with over 40 cells a slot read no worse than those with 10 |
