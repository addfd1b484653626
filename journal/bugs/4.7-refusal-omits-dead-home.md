# 4.7: a refusal did not name the dead home relay

**Found by** a model tester, on release 0.5.0.

**How it showed.** With one of two homes down, and one link at the other, a protected open was refused with "no routes".
A flow inside the remaining home was granted `full` instead (K9).

**Cause.** The homes were checked only after the search had found routes, and only if those routes were degraded.

**Fix.** `check_homes` runs before the search, for every protected flow.

**Test.** `refusal_names_a_failed_home_whatever_routes_remain`.

**Cost.** A protected flow inside one relay is refused while the other home of one of its endpoints is down.
