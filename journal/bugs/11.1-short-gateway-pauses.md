# 11.1: a gateway misses pauses under 15 ms (reduced)

**Found by** reading [1.15](1.15-stale-commands.md).

**Cause.** The gateway sampled its clock every 5 ms, and took only a gap of 15 ms for a stall. A frame that waited in the adapter through a shorter pause of the virtual machine was stamped after it, and looked fresh.

**Fix.** It samples every 2 ms, and a gap of 5 ms is a stall. The runtime's timer has a resolution of 1 ms, so a shorter limit would count ordinary ticks.

**Test.** `packets_stamped_at_the_end_of_a_short_pause_are_as_old_as_the_pause`.

**Cost.** Twice the idle wake-ups. A frame that arrives within an eighth of a stall of 5 to 15 ms from its end counts as old as that stall.

**Open.** A pause under 5 ms, and one that stops the guest's clock, are not seen.
