# One fixed window for the pacer

**Problem.** Release 0.3.0 kept a core busy by default. On 27 two-core virtual machines a tenth of its 8-hop trips took over
40 ms, while a forwarder that slept delivered all of them: the spinning provoked the stalls. The only alternative,
`insecure_coalesce`, leaked by design, and the demo and most lab runs used it. Six masking steps had been stacked up, with unknown
separate effects.

**Decision.** Delete the wait strategies, the standby thread, the keep-awake thread, decoy stalls, tick avoidance, the warm-up send,
latency feedback and split slots. Start again from a window and one delay, and add a step only when a run leaks without it.

## Method

Ten relays, each on a virtual machine of its own, with the clients on an eleventh (`benchmarks/leak_grid.py`, `leak_host.py`).
Nothing kept a core awake, and no timer probe ran. Each host captured its own links, so a run gives ten verdicts. Up to six variants ran
side by side on different hosts, 400 blocks each. Hosts differ a lot (0.02% to 30% of the cells late), and each cell below is one run,
so only large differences mean anything.

The *heavy* storm has 2,000 messages and 500 setups a second, three quarters of them at one pair of relays. The *light* one has 300 and 50.
The tables give the strongest detector's z for the five relays that have clients but no planner; about 3.7 is the 1% level. The two
transit relays leaked in **no** run, not even without any masking: the leak comes from the edge and the planner, not from forwarding.

The variants are in commits 2ed1869 (rounds 1 to 3) and 11bfd30 (round 4), selected by `FLATWIRE_EXPERIMENT`.

## Round 1: where does the edge's work go?

Each gap began at the end of the previous send call.

| Variant, heavy storm | z of the five relays |
|---|---|
| Event loop on the second core, unpadded | 14.4, 13.1, 12.8, 4.7, 7.1 |
| The same, woken in every window | 9.6, 10.5, 13.2, 1.9, 9.9 |
| Event loop on the pacer's core | 14.9, 8.0, 12.1, 12.9, 8.3 |
| Event loop inside a padded window of 150 µs | 8.2, 7.1, 6.7, 3.4, 14.4 |
| Second core, no masking delay | 19.3, 21.1, 20.3, 9.6, 17.1 |
| Padded window, no masking delay | 18.1, 18.5, 18.1, 17.0, 21.3 |

Everything leaked, nearly always in the gap between two links. I had expected cache effects of under 1 µs, which 40 µs of wander would
hide. The captures showed the period's first call lasting 20.6 µs in calm and 15.6 µs in storm (medians; 20.2 and 10.4 on a planner's
host), and later calls 5.8 and 5.7. My reading is that the first call wakes the process behind the virtual interface, which costs an
interrupt between cores only when that core is halted.

## Round 2: pad the call

| Variant, heavy storm | z |
|---|---|
| Calls padded to 35 µs, gaps of 40 µs; second core | 1.2, 3.7, 3.5, 3.4, 1.8 |
| Gaps of 80 µs | 4.4, 3.0, 7.1, 2.2, 5.0 |
| Padded to 55 µs, gaps of 50 µs | 5.8, 1.9, 2.7, 0.9, 0.8 |
| Event loop inside a padded window | 3.3, 8.4, 4.6, 3.1, 7.8 |
| Event loop on the pacer's core, unpadded | 0.6, 2.6, 2.4, 0.7, 0.2 |
| Second core, without the common delay | 4.9, 11.0, 4.0, 1.7, 1.4 |

Padding gained the most of any step, and wider gaps nothing. **The padded edge window lost.** The storm's edge work took about 60% of a
core on these hosts, so it overran any window that a quiet substation could afford, and the window cost 13% of a core more in calm. Had I
capped the work, admitted messages would have waited. So the design's "all work in the window" is not built: only the pacer's CPU use is
independent of the load. The event loop went to the pacer's core, which keeps the relay from loading both cores.

## Round 3: that result did not repeat

On the pacer's core, four groups gave 5.5, 3.8, 3.9, 4.2, 2.4; 3.5, 7.7, 4.7, 4.4, 2.6; 8.0, 3.1, 1.0, 5.0, 4.3; and 5.5, 2.3, 3.8, 1.8, 1.4.
Round 2's clean row had been partly luck with hosts, so the evidence for sharing the core is weak. It stays because it also saves a wake-up
of the second core for every delivery. Two kinds of feature remained: the shortest gap, which an interrupt inside the previous call
shortens, and the spread of slot times on hosts that often wake late.

## Round 4: transmit timestamps, and a lead that wanders

| Variant, heavy storm | z |
|---|---|
| Timestamps; lead of 50 µs plus up to 200 (**chosen**) | 2.5, 9.2, 1.4, 1.4, 1.2 |
| Up to 300, three times the tail, a common delay of 150 µs | 3.7, 0.8, 3.9, 8.4, 0.8 |
| A fixed lead of 250 µs, three times the tail | 1.9, 9.2, 2.3, 1.5, 3.1 |

The two changes were made together. The shortest gap left the two-core hosts' leaks. A wandering lead is not shown to beat a long fixed one,
but costs less CPU on average. The relays that still leaked were on hosts with 1 to 3% of their cells late, or had more long stalls in storm.
More masking gained nothing twice, so I stopped.

Without the gaps, but with everything else, the light storm gave 2.9, 1.6, 3.3, 0.5, 2.6: no leak. Under the heavy storm the gaps were only
ever removed together with the common delay. **So the gaps, the guard and the secret order have no run of their own that leaks without them.**

## What no delay can hide

- **A virtual machine that a storm saturates gets stalled.** A planner leader on two cores had 3 to 18 times as many late cells in the heavy
  storm (AUC up to 1.00), and most one-core relays 1.2 to 2 times as many. Those stalls last milliseconds, and a delay may last 1 ms. With four cores the
  excess was gone in most runs. A dummy load would have to fill the difference between calm and storm, most of a core, and would cause those stalls always.
- **A shared transmit queue.** These hosts have one interface for cells and clients. With four cores, gaps of 2 µs appeared between two links, far below
  the padding, and more often in storm. I infer that another core held the queue while the first cell waited in it. The timestamp arrives too late to help. Waiting
  for it, with a limit, is the next thing to try; so is a rig with two interfaces.

[Performance](../docs/performance.md) has the long runs, which were chosen after round 4. The light storm was added after the heavy one had leaked, so both are reported.

## Other findings

- **Unprivileged relays on two cores never came up.** Twelve pacers wanted 4.8 cores for padding, and skipped slots until their links counted as lossy. A late
  pacer without priority now omits its waits. Yielding in the spin was rejected on reasoning: each yield to a compiler costs a whole time slice.
- **The first window was too long at 200,000 cells a second.** It planned for 75% of the period and added the gaps to calls that had already overrun. On a host
  with CPU steal, 19 to 80% of the slots were late, and the highest rate fell to 126,000 to 289,000 (0.3.0: 178,000 to 341,000). The window now takes 70%,
  keeps a margin of half the send time before the 1 ms limit, and catches up without gaps.
- **Late slots against a probe.** A relay is late about three times as often as a probe that only sleeps. It is awake for a third of the period, releases a
  quarter of a millisecond after the slot time, and needs a window for each missed slot, whereas the probe catches up at once.
