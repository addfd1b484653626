# TH1: the neighbor's step for one pause cancelled the next

- **Found by** a model tester, on release 0.7.0. The fix of TC2 added a second trigger, which was never released.
- **How it showed.** After pauses of 150 and 55 ms, 4 to 20 ms apart, ages were 23 ms too low, and trips with a bound of 50 ms were delivered at up to 67 ms.
- **Cause.** The pause time that the report lacks was capped at a round trip, but the whole step for the first pause was subtracted from it.
- **Fix.** A step first covers what the cap has cut off. A filter that restarts also forgets the fall that it was confirming, so that it follows the second pause.
- **Test.** `step_for_one_pause_does_not_cancel_the_next`.
- **Cost.** 8 bytes for each link.
- **Rejected.** Without the cap, a step that is read before its pause is measured would leave ages overstated for hours.
- **Lead.** Two close pauses might leave a round trip that is too short, and so overstate ages. In 175 pairs of 2 to 70 ms, 1 to 120 ms apart, in virtual time, the link was in service with precise ages 2 s later.
