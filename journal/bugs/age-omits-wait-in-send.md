# An age omitted the wait for the client's lock

**Found by** a model tester, who saw one `age_us` that was 5 ms too low. That run could not be repeated; this cause was found by reading, and may not be the one.

**Cause.** The sending methods read the clock after they had taken the client's mutex. If another thread was descheduled while it held that, the wait was in no age, so a message could be delivered past its bound.

**Fix.** They read the clock first.

**Test.** `age_includes_a_stall_inside_the_call_that_sends`.

**Cost.** None. A stall of the application before the call, or after `receive` has checked the age, is still invisible.
