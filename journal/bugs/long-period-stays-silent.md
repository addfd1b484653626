# A link with a period above 100 ms stayed `silent`

**Found by** a model tester, by reading. Reproduced in virtual time, with periods of 200 ms and 1 ms in the two directions.

**Cause.** A link's active time advances at its own slots, and a cell counts as received at the previous one. One step thus exceeded the silence timeout of the faster direction.

**Fix.** The timeout is at least that step.

**Test.** `link_with_a_long_period_stays_in_service`.

**Cost.** None for the periods that `plan` chooses, which end at 50 ms.
