# Spacing send calls, and decoy stalls

**Problem.** The trace described in [pacer-stalls.md](pacer-stalls.md) showed that 1% to 13% of a slot's first send calls
started over 5 µs late, and up to 17% of later calls over 1 µs. A call that waits for something shows how long that took, and most
things take 5% to 20% longer in a storm. In addition, all noise had one correlation time, 0.3 s, so every statistic of a 60 s
window was nearly constant and a small change stood out.

## The timer tick

Late starts were 6% to 13% on the ingress and control-center relays and 1% to 3% on the transit relay.
I suspected the links' calls of colliding. Folding the late starts by `CLOCK_MONOTONIC` modulo 4 ms put most of them within
100 µs: the kernel's tick, which is phase-locked to a 2 ms period, fell into the noise range of those two relays. The
pacer now predicts the tick and moves a call behind it, by a secret margin, since a fixed one would leave a sharp
edge to measure against.

## One gate for all links

Release spacing and cell gaps were two mechanisms, and both gave up late in a slot: after a stall the cells left back to back.
Any window with a stall then had the bare duration of a call as its minimum spacing. One gate now spaces every call from the
actual start of the previous one. With the tick avoided and the gate in place, 0.2% to 4% of first calls still start over 5 µs late on
most hosts, and 8% on the slowest. The share still follows the load (1.7% against 2.1% on one core, z = 4.2 over 700 blocks).

## Masking the remainder

| Option | Outcome |
|---|---|
| More stationary noise | Not tried: each microsecond costs eight on a trip, and it averages out |
| Delays of single cells | Rejected on reasoning: a real stall hits all links, so two taps tell them apart |
| One heavy-tailed decoy with a wandering rate | Rejected on reasoning: the rate of long decoys gives away that of short ones |
| Stalls of the whole gate in seven octave bands, each with its own 1/f rate | Chosen |

Decoys are fractions of the slack before the end of the window, so they cannot make a cell late by themselves. Residuals above
250 µs went from about 0.2% of slots to 1% to 4%, while storms change the host's own share by about 0.05%.

The gain of the decoys by themselves is **not demonstrated**: a one-core control center without them also passed 700 blocks
(p = 0.67), although its trace differed between calm and storm. They stay because the trace shows the signal that they cover.

## Short periods

The benchmark's links have 2 ms periods, so I forced 250 µs on the five links of the watched relay. The window then ends at
the next cut-off and has no slack for decoys. A first run of 200 blocks gave p = 0.046, and I wrongly set the matter aside.
Runs of 600 blocks:

| Decoys | Ingress | Control center | Transit, 2 cells a slot |
|---|---|---|---|
| Within the window | **p = 0.001** | **p = 0.001** | not run |
| Up to 500 µs after the slot time, at a quarter of the rate | p = 0.63 | p = 0.41 | p = 0.023 |

The leak was in delays of 50 to 200 µs, probably fills that overran. Decoys up to 880 µs at the full rate delayed 15% of the slots
by over 250 µs, which is why they are shorter and rarer. The second row is weak evidence: that build could stay 50 ms behind its
schedule once it was late, and the decoys set that off, so 13% and 1% of the first two runs' cells were late. With that bug fixed, the
same two gave p = 0.84 and 0.53, with 0.02% and 0.05% late.

The gate also caused a bug of its own at short periods. Its two waits for a late slot added up to about one period, so a link with 2 cells
every 250 µs never caught up. My tests of the gate had covered catching up only at 2 ms. Each wait is now at most a tenth of the period.

## What stayed unmasked in release 0.2.0

[pacer-gaps.md](pacer-gaps.md) continues with both.

A cell that is delayed inside its call. The gate counts from the start of a call, so that cell ends up closer to the next than noise
ever puts it, and decoys only lengthen gaps. In two one-core runs, gaps under 26 µs between two links numbered 124 and 301 in calm, and
174 and 401 in storm. The shortest gap is also what failed a one-core control center over an hour (p = 0.009). I tried counting from the end of any
call that took over 20 µs, in single runs of 24 s with 157,000 cells on a busy host:

| Variant | Gaps under 22 µs | Under 26 µs | Late cells |
|---|---|---|---|
| Unchanged | 115 | 164 | 70 |
| From the end, if the remaining calls fit the window at normal speed | 10 | 70 | 129 |
| From the end, if they fit even when all are this slow | 52 | 161 | 80 |

The first can make cells late on a host whose calls are all slow, and the second gains too little to adopt without another hour
of captures. Neither is used. The next thing to try is a decoy that shortens a gap.

The gaps within a GSO call. With 12 cells a slot on veth their 10th, 50th and 90th percentiles were 0.19, 0.20 and 0.26 µs in both calm
and storm on a dedicated core (p = 0.88 in 200 blocks). On one core, 500 blocks gave AUCs of 0.56 and 0.57 with that
spacing as the strongest feature (p = 0.041), so a longer run would probably find a leak. A call for each cell takes 8 to 10 µs, which 200,000 cells a second cannot afford, and this kernel has no
queueing discipline that honors a transmit time.
