# A2: an ingress that missed its egress's restart lost trips

**Found by** a model tester, on release 0.5.0.

**How it showed.** An ingress was cut off for 2.5 s, and its egress restarted meanwhile. Afterwards the flow was `protected`, and its first trips ended `unconfirmed`.

**Cause.** An ingress learned of a restart only from the advertised state `is_starting`, which lasts about 500 ms. One that missed it sealed messages with a key that the egress no
longer had, until the egress asked for a handshake. A second restart within that state was missed too.

**Fix.** Each advertisement names its relay's boot. A relay whose session belongs to another boot stops counting on that key and starts a handshake. A link that returns is advertised
as up only after the neighbor has sent its database, so the ingress knows of the restart before it has a route.

**Test.** `cut_off_relay_learns_of_a_restart_before_its_links_are_up`.

**Cost.** 4 bytes for each advertisement. A link returns to service later by the time that the database takes.

**Rejected.** A new key after every partition needs no change of the protocol, but delays the return of a route after each stall of its egress.

**Limit.** If a packet from the middle of the database is lost, the link can be up 50 ms before its retransmission.
