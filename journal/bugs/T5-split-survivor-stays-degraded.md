# T5: a flow whose surviving route was split stayed `degraded`

**Found by** a model tester, on release 0.6.0.

**Cause.** A long partner needs smaller budgets on the survivor. Only its first path was refitted, with the whole traffic, which fails even on idle links.
The leader took that for a lack of routes, and searched no further.

**Fix.** Each path is refitted with its share. If the new budgets do not fit beside the old ones, the ordinary release follows.

**Test.** `split_survivor_is_tightened_like_any_other`.

**Cost.** That release takes 2 s and the hold time.
