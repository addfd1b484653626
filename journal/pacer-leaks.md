# Leaks in the pacer

The first pacer already took the usual precautions: it woke early, finished all payload work, spun to the
release time and added dither and wander. `flatwire bench leak` found nothing in 20 to 40 blocks. That showed
only that the noise hid whatever was there from a short test, so I removed the noise and measured the
signal itself.

This file ends at release 0.1.0. [pacer-stalls.md](pacer-stalls.md) and [pacer-masking.md](pacer-masking.md) continue it.

The figures are single runs of 14 to 90 one-second blocks, on veth links with 2 ms periods, on a 32-core
virtual machine that was also compiling. They guided the work and are not results. "Shift" is storm less
calm, over six captured links.

## The kernel's send path goes cold

The send call started on time, yet the median cell reached the wire 3 to 9 µs later in a storm on a
dedicated core, and 8 to 17 µs later on a shared one. Payload work evicts the kernel's code and data. In that
run all links released together, so each send also inherited the delay of those before it. With the
releases 50 µs apart:

| Variant | Shift of the median, µs | Shift of the mean (clipped at 100 µs) |
|---|---|---|
| Shared core, sleeping | −5.1 to 0.5 | −8.9 to 1.0 |
| + a warm-up send on loopback | 0.2 to 3.1 | −1.8 to 2.9 |
| + feedback from transmit timestamps instead | −0.4 to 0.0 | −3.1 to 0.3 |
| + both | −0.4 to 0.5 | −0.7 to 1.5 |
| Dedicated core, kept awake, both | 0.0 to 0.3 | −0.4 to 0.1 |

Both stayed. Feedback pins the median but cannot change the spread, which the warm-up narrows. Timing the
send call itself would be simpler than reading timestamps, but the call includes work after the cell has left.

## An idle core wakes late

I expected the storm to be the late one. On a shared core calm often had the longer tail (90th percentile
89 µs against 24 µs on one link), because a halted virtual CPU wakes slowly. Waking 667 µs early instead
of 300 µs left 90th percentiles of 11 to 57 µs. An idle-priority spinner cut them to 2 to 12 µs on five
of the six links. A sleeping one-core run of 90 blocks also failed the leak test (p = 0.009), in part on the
99th percentile of the residual. So `auto` keeps even a single core awake. The risk is that a small virtual
machine whose only core is always busy gets throttled; `sleep` remains for such hosts.

## Gaps within a GSO call

On veth the segments of one call are 0.3 to 0.5 µs apart, and that gap was up to 50 ns longer in a storm. No
noise covered it, and it was the strongest feature of the failed run (z = 4.2). A real line hides it,
because serializing a cell takes longer. Making the lab serialize would have passed the test and left relays
on virtual links exposed, so slots of up to 8 cells now go out cell by cell with noisy gaps. The first
version let gaps and spacing add up to more than 1 ms in the worst case; both are now capped.

**Still open:** larger slots need GSO for speed. A tap with nanosecond timestamps on a link that does not
serialize them can see this signal.

## Changes made on reasoning alone

- **Faster wander.** An observer compares the moments before and after a suspected change. A walk with a
  3 s correlation time moves about 14 µs in 100 ms, and hides little from that. It is now 0.3 s.
- **Dither of varying amplitude.** Constant dither adds a known variance, so a change in spread shows after
  enough samples.
- **35 µs between releases.** When one send waits for another, two taps see the first call's duration.
- **Noise ends before the next cut-off.** With 250 µs of noise on a 500 µs period, filling one link
  competed with releasing another.

## Disk interrupts

With the changes above, runs of 60 blocks found no leak on one core (p = 0.88) or with a dedicated core
(p = 0.56). Runs that short detect a planted shift of only 16 µs or more.
Runs of 600 blocks on 8-core
machines then did find leaks: AUC 0.70 to 0.72 on the tail of the residual, and 0.62 to 0.67 on the gaps
between cells.

`/proc/interrupts` on the development machine showed every disk interrupt on the last CPU, which is where
the pacer put itself, and a storm means Raft writes. The pacer now takes the CPU with the fewest device
interrupts. In the same commit the allocator stopped returning memory, which causes TLB flushes on the
pacer's CPU, and the shortest cell gap grew from 30 µs to as much as 90 µs, since a slow send call had
probably been setting it. The three were not measured apart. A run of 125 blocks afterwards found no leak
(p = 0.13), but its 18 late cells were all in storm blocks. [leak-test.md](leak-test.md) has the long runs. A
host with one core cannot avoid its own disk interrupts.
