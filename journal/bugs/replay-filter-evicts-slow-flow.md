# The replay filter rejected the records of a slow flow

**Found by** a model tester, by reading. It was not run on real processes.

**Cause.** Beyond 8,192 gaps, the filter evicted those that were 131,072 nonces old. A burst with a bound of seconds that shares a key with faster flows can leave more.

**Fix.** A gap is evicted only after the largest bound, when its messages have expired.

**Test.** `accepts_a_burst_whose_odd_nonces_all_follow_the_even_ones`, now with 400,000 nonces.

**Cost.** 16 bytes for each gap in place of 8, for up to 4 s of arrivals.
