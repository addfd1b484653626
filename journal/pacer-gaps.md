# Gaps between cells on one core

**Problem.** With release 0.2.0 a one-core control center failed the leak test over an hour (p = 0.009), in the shortest gap
between cells of two links. That verdict has too little power to compare fixes.

**Method.** A patched pacer recorded each send call: its planned release, start, transmit timestamp and end. Four variants took
turns every 330 ms within one `bench leak --one-core` run, on 8-core AMD EPYC virtual machines. The *gap error* is the gap on the
wire less the secret gap that the gate chose. It is what remains for an observer who could subtract all noise.

## Two causes of short gaps

The gate counted from the start of a call, so anything that delayed a cell inside its call shortened the next gap.

1. **Stalls inside the call.** Of 275 gaps under 26 µs, 233 followed a cell that had reached the device over 5 µs late.
2. **Cold caches.** I had not expected this one. The median latency of a period's first call was 10.5 µs in calm and 11.7 µs in
   storm, of another link's first call 6.9 and 7.2 µs, and of further cells 5.0 µs in both. Each link had one latency controller for
   all three, so the difference, which follows the load, went into every gap.

A control center, 400 blocks, a million gaps in all. Each pair is calm / storm.

| Variant | Gaps under 22 µs, per million | Gap error at 0.1%, µs | At 1% | Median after the period's first call |
|---|---|---|---|---|
| As in 0.2.0 | 270 / 532 | −23.7 / −29.2 | −10.5 / −11.6 | −1.37 / −1.86 |
| The gate counts from the transmit timestamp | 31 / 8 | −11.6 / −12.5 | −7.6 / −8.3 | −0.49 / −0.55 |
| A controller for each of the three kinds of call | 374 / 362 | −21.3 / −27.2 | −7.0 / −7.0 | 0.54 / 0.44 |
| Both (chosen) | 25 / 0 | −8.0 / −8.0 | −5.2 / −5.2 | −0.02 / 0.04 |

On an ingress relay (240 blocks, 1.7 million gaps) the error at 0.1% went from −47.4 / −47.3 to −5.3 / −4.6 µs. With both changes,
58 of the control center's 61 gaps under 26 µs came late in the window, where the gate compresses its spacing on purpose.

[Earlier attempts](pacer-masking.md) counted from the end of a slow call, which also includes the kernel's work after the cell has
left, and made cells late. The timestamp does not. Reading it costs about 2 µs for each call; before, that was paid once for each slot.
The decoy that shortens a gap, which I had planned, was no longer needed.

## The event loop's timer

A stall now lengthens one gap, as a decoy does. But 0.8% of the calls were over 20 µs late in calm and 1.3% in storm (z = 7.1 over
blocks). I expected the interrupts with which clients wake the event loop. `perf record -e 'irq_vectors:*_entry'` on that core
showed none of those in a send call; the pacer has the higher priority, so the kernel has no reason to send one. The excess was the
event loop's own timer, whose interrupt fires whatever the priority.

| Option | Outcome |
|---|---|
| Timer slack, so that the timer expires with the pacer's | Rejected on reasoning: Linux ignores slack for a real-time thread, and 1.5 ms of it would use up the egress's allowance |
| The pacer checks the loop's next timeout whenever it becomes idle | Chosen |

| Runs of 60 and 200 blocks on one machine (calm / storm) | Calls with a timer interrupt | Calls over 15 µs late |
|---|---|---|
| Kernel timer | 0.71% / 1.70% | 1.23% / 1.39% |
| The pacer's timer | 0.013% / 0.034% | 0.56% / 0.53% |

The second run also had the wider links of [leak-test.md](leak-test.md), and its last column includes the host's changing noise. The
relay's slow timers and a few ticks remain. A period's first call is still 0.2 µs later on average in a storm (z = 3.3), under
250 µs of noise.

## The tick on a busy relay

If the calls of a period fill the window, there was no slack to move one behind the timer tick. That cell then left right after the
tick, at a phase that an observer can fold for and no noise covers. On the ingress relay the 10th percentile of that phase was 48.2 µs
in calm and 50.2 µs in storm (z = 2.1, so only suggestive). The leak test has no such feature; I found it in the call latencies, whose
99th percentile was 62 µs. The move may now use the time up to the next cut-off. At 200,000 cells a second, slots that start 20 to
70 µs after a tick fell from 64 to 0.9 a second on two links.

## The gaps within a GSO call

These are the time that the kernel takes to hand one segment to a veth device. Medians of one link, calm / storm:

| Relay | Blocks | Gap, ns | z |
|---|---|---|---|
| 40 cells a slot, own core | 200 | 239.7 / 235.8 | −2.0 |
| 40 cells a slot, one core | 200 | 235.2 / 231.7 | −1.7 |
| 12 cells a slot, one core | 300 | 235.2 / 232.0 | −2.2 |
| The same, but **without any flow** (`--watch idle`) | 300 | 236.8 / 232.9 | −2.4 |

My guess had been the relay's own cold caches, which would lengthen the first gaps of a slot in a storm. Instead all gaps are about 1.5%
*shorter*, and equally so on a relay that carries nothing. So they measure the CPU's speed, which follows what the machine's other cores
do: in calm they spin. Whether that is clock frequency or a shared physical core cannot be seen from the guest.

I found no fix in the relay. Nothing that it passes to the kernel changes this time by a small secret amount. Mixing in separate calls
would move the test's quantiles, but an observer can drop those long gaps, so that would only defeat the test. A call for each cell
takes 8 to 10 µs, and 200,000 cells a second allow 5. A physical line removes the channel, since a cell takes 4.6 µs at 1 Gbit/s.
The benchmark still judges the captures as taken; `audit capture --line-rate-bps` answers separately whether anything else leaks.

## The final runs

[The results](results-0.3.0/leak.md) include three leaks among the runs of 1,500 blocks.

I had predicted the two at 200,000 cells a second. I had not predicted that the one with its own core would still leak after
serialization, in stalls over 400 µs. That build padded reads and fills for send calls of 47 µs, while a captured link's call takes
about 100 µs, so it fell behind whenever the host slowed down. The padding now follows the measured calls. Whether that also removes this
leak is not known: no machine time was left for another run.

The control center with its own core failed with p = 0.002; one of 12 clean runs does so about once in 40 series. Its gaps between two links
averaged 46.40 µs in calm and 46.06 µs in storm. Two checks on its captures suggest that the gate's wander matched the labels by chance:

- A real shift would appear as a step where the label changes. Over 100 ms on either side, that step was +0.02 ± 0.09 µs, not −0.34.
- The gaps correlated about as much with the labels of the next two blocks as with those of the previous two (z = −1.4 to −2.2).

One repeat, announced before it started, gave p = 0.144. Its cell spacing was also shorter in storm (z = −0.7 to −2.6), so a small real effect is not
excluded. The first verdict stands.

The shortest gap between two links was the strongest feature in none of the six one-core runs. All six had more late cells in storm than in
calm, though, and the control center's hour came close to failing on stalls (p = 0.019). Those stalls are the next thing to trace.
