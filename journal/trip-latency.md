# Trip latency on fast links

In release 0.1.0 the median 8-hop trip took 4.40 ms above propagation, against a target of 4 ms, and p99.99
10.8 ms against 10 ms. In virtual time the same schedule took 2.3 to 2.6 ms, so the model was missing half.

Figures are three runs of `trip_latency.py` with 250 µs periods on an idle 32-core AMD EPYC virtual machine.
`trip-latency.patch` applies to 0.1.0, and holds the tracing and a switch for each variant below.

## Where the time went

Each record was timestamped at every stage. Means in µs:

| Stage | Times | 0.1.0 | With the chosen variant |
|---|---|---|---|
| Application to ingress relay | 1 | 133–147 | 131–144 |
| Ingress and egress logic | 1 | 64–72 | 51–59 |
| Command ring, and the wait for the first cut-off | 1 | 155–158 | 136–141 |
| Fill to release | 8 | 104–108 | 62–64 |
| Release to arrival, less propagation | 8 | 176–180 | 153–158 |
| Arrival to the next fill | 7 | 158–160 | 150–153 |
| Last arrival to its read | 1 | 121–125 | 84–87 |
| That read to the relay's event loop | 1 | 312–328 | 100–103 |
| Egress relay to application | 1 | 132–146 | 115–123 |

Most of "release to arrival" is the link emulator's tick and wake-up: about 1 ms of a trip that is not the
relay's. It stays in the reported figures.

Two rows surprised me. The design gives 175 µs from fill to release, but the pacer slept until the cut-off and
woke about 60 µs late. It thus had less margin than intended, and the rest of the guard bought nothing. And a
received record waited longer for the wake-up of the event loop than for a whole hop's slot, because the pacer
sent that wake-up only before it slept, and in many periods it had no time to sleep.

## Variants

A fill that ends after the release time delays the cell by a time that depends on the load, which is a leak.
The last column is therefore the price of each variant.

| Variant | Median above propagation, ms | Fills that ended after the release time |
|---|---|---|
| 0.1.0: cut-off 125 µs before the slot time | 4.29–4.33 | 0.6–1.2% |
| Phases aligned along the route, 80 µs a hop | 4.18–4.28 | 0.7–2.4% |
| Wake the event loop after every read | 4.02–4.04 | 0.7–0.8% |
| Cut-off 50 µs before the slot time | 3.75–3.81 | 0.5–2.9% |
| A cut-off for each link, 65 µs before its release | 3.21–3.25 | 1.6–3.0% |
| One cut-off, 65 µs before the relay's first release | 3.33–3.44 | 0.7–2.2% |
| + awake 50 µs before the cut-off | 3.40–3.51 | 0.2–0.5% |
| **+ read every 50 µs and wake the event loop while waiting for it** | 3.39–3.46 | 0.2–0.4% |

The last row is faster than 0.1.0 and overruns less often, so it became the default, with two differences.
The read interval stayed at 100 µs. The lead is computed from the schedules, since 65 µs suits only two small
slots: a relay at 200,000 cells a second keeps the whole guard. So does one that shares its core.

The noise of the next slot is known in advance, so counting back from the release takes the noise out of every
hop's delay at no cost in secrecy. The cut-off never depends on payload. It is never earlier than before, and
the proof of the delay bound needs only that a slot is filled no earlier than the guard time before it.

**Aligned phases** were tried with one offset only. Noise and the emulator spread arrivals over most of a period,
so no offset catches them all. In virtual time, with 2 ms periods, alignment took one direction of a line from
10.5 to 5.2 ms and the other from 10.8 to 12.0 ms. A mesh has conflicting routes. Relays also have no common
clock, so they would have to steer their phases by their neighbors' cells, and a neighbor's failure would then
show in the schedule. Alignment is not used.

**The bound's allowances did not shrink.** A 0.1.0 relay adds the 300 µs guard to each deadline itself, so a
planner that booked less would be wrong during an upgrade, and a busy relay still needs all of it.

## The tail

In all 24 runs the slowest trip, 8.5 to 14 ms above propagation, was sent 110 ms after the crash. The trace
put its delay between the application and the ingress relay. That is when the ingress learns of the failure and
reports 3,040 flows as degraded, which it did in one step. The relay now serves trips first and does such work
in slices. With that and the lab's real-time trip devices, not measured apart, p99.99 is 4.5 to 7.3 ms on a
host that keeps time.

On a host short of physical cores the median still reached 4.8 ms. The trace put the excess in the three wake-ups
of idle virtual cores at the edges, 0.3 to 0.8 ms each; the hops were unchanged.

## A pacer that never caught up

The first runs with the schedules of `flatwire plan`, two cells every 250 µs, had good latency, but 7,585 to
11,512 of 256,000 captured cells were late, by up to 39 ms. A run with one cell a slot missed 685 trips. The
captures showed 740 cells in 100 ms where 800 were due, for most of a second. The new send gate held a late slot
after its fill and again after its first cell, for times that suited 2 ms periods. With the calls and the forced
sleep, a late slot then took longer than a period. Each hold is now at most a tenth of the period. On a busy host
that took one run from 23,279 late cells to 51.

I then tried `bench relay` with eight links and short periods, and found an older form of the same fault, which
0.1.0 has too. At one cell every 250 µs, 16% to 100% of the cells were late while the pacer spun half of the
time. Each late slot waited for its latency compensation, which was too short to fill another slot in, so the
eight waits added up. A relay with over 10,000 slots a second now sends a late slot at once. Six trials of 1 s on
a busy host went from 95–100% late cells to none in five and 2.6% in one. The price is that such a relay's late
slots show the duration of their fill.
