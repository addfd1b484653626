# TK3: `drain` exits 0 although a protected flow's client reaches only that home

A model tester found it; 0.7.0 does the same. Once the home stopped, 20 of 20 trips failed, with a notice.
The flow has a route at the other home, so `drain` does not name it, but its client cannot use that route.

Open: it was found too late for a fix or a test.
