# Constant input

## The question for the cluster

One host cannot answer it: relays that share a machine leak each other's load. Does a two-core virtual machine hide the heavy storm once its packets, wake-ups and system calls are constant?

The runs are chosen in advance. Each uses grids of `benchmarks/grids.py leak` (10 relay hosts and a load host), side by side, and one pooled test for each layout.

1. **Pilot,** 300 blocks, seed 71: release 0.8.0; the tick alone; the attachment with a padded window of 0, 100 and 200 µs. It selects the window.
2. **Final,** 1,500 blocks, seed 72: two grids with the attachment, one with the attachment on one-core relays, and one with release 0.8.0.

The pilot selected 200 µs, and found the leak of 0.8.0 at once. So, before the final run, its fourth grid was changed to four runs of 300 blocks (seed 71) on the same hosts, which compare trips without
the differences between hosts: release 0.8.0, a window of 200 µs, clients on the relays' hosts, and no window. The one-core relays have no window, since they have no time for one.

3. **Added after the final run,** which missed many trips while its one load host, with eight attachments, stalled. Do the misses remain with a load host for each site, and two attachments each?
   Four runs of 120 blocks (seed 73) on the same hosts, alternately with release 0.8.0 and the attachment.
