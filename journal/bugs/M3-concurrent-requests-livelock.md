# M3: concurrent requests each asked one home until the timeout

**Found by** a model tester, on real processes.

**How it showed.** Two attaches of unknown names, 20 ms apart, ended as `pending` after 15 s.

**Cause.** All requests shared the index of the next home, and flipped it for each other.

**Fix.** Each request has its own index. The shared one only initializes it.

**Test.** `concurrent_attaches_each_query_both_homes`.

**Cost.** None.
