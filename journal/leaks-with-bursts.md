# Leaks with bursts

**Problem.** Release 0.11.0 passed [its leak test](short-window.md#the-final-run) narrowly, without any burst of alarms. It had shortened the gaps between two links' cells from a range of 40 µs to 8, and that gap was the test's strongest feature.
One-core relays, and clients on a relay's host, leaked plainly.

## Questions for the cluster

One machine cannot answer these, since relays that share it leak each other's load.

1. Do two-core relays behind [constant frames](constant-frames.md) hide a storm with bursts, and which range of the gaps does that need?
2. One-core relays, and relays with local clients only, do not pad their ticks. Is that their channel?
3. Does a real gateway on the relay's host leak as the lab's endpoints do?

## The final run

Chosen after the pilot, and before it ran: two grids with default settings and gaps of 16 µs, so 20 two-core hosts, with seeds 311 and 312 and 1,500 blocks. One pooled test at 1% over both ends of all links decides.
The positive control is a further grid with `--no-proxies`, seed 304 and 200 blocks.
