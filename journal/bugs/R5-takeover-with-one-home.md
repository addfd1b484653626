# R5: a gateway's takeover loses 1 s while a home is down (open, listed under K4)

- **Found by** a model tester: 47 or 48 datagrams at 20 ms were lost in 4 of 4 takeovers, against 6 or 7 with both homes.
- **Cause.** The new receiver waits out the lease of 850 ms that the unreachable home may have given to its predecessor.
- **No fix was tried,** since a shorter wait allows duplicate trips. This case has no test of its own.
