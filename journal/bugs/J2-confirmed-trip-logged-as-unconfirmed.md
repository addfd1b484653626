# J2: an egress logged confirmed trips as unconfirmed

**Found by** a model tester, before release.

**How it showed.** With no fault, an egress logged 30 of 3,662 confirmed trips twice: as `delivered`, and 1.5 s later as `unconfirmed`.

**Cause.** The recorder sees an acknowledgement at once, and the edge may get it later. If the booked copy arrived in between, the edge passed it on to replace the provisional one.
The recorder took it for a new trip, which the receiver never acknowledged again. An acknowledgement that preceded both copies gave two `delivered` rows, which another model tester reported as O3.

**Fix.** The recorder remembers each acknowledged trip for its bound plus 1 s, and ignores further copies.

**Test.** `copy_that_follows_the_acknowledgement_adds_no_outcome`.

**Cost.** One map entry for each trip during that time.
