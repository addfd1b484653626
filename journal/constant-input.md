# Constant input

## The question for the cluster

One host cannot answer it: relays that share a machine leak each other's load. Does a two-core virtual machine hide the heavy storm once its packets, wake-ups and system calls are constant?

The runs are chosen in advance. Each uses grids of `benchmarks/grids.py leak` (10 relay hosts and a load host), side by side, and one pooled test for each layout.

1. **Pilot,** 300 blocks, seed 71: release 0.8.0; the tick alone; the attachment with a padded window of 0, 100 and 200 µs. It selects the window.
2. **Final,** 1,500 blocks, seed 72: two grids with the attachment, one with the attachment on one-core relays, and one with release 0.8.0.
