# E7: queued records outlived their key

**Found by** a model tester, after release 0.5.0.

**How it showed.** An egress restarted during a burst that took 1.7 s of its link. Of the messages that were sent after the flow was `protected` again, 2 to 16 were never delivered.

**Cause.** Each queued record with the key of the earlier boot made the egress start a handshake, one every 300 ms. It kept three sessions, so a valid key ended after 0.9 s, while its
records could be queued for 4 s.

**Fix.** A session is removed for a newer one only 5 s after it stopped sending, which exceeds every bound.

**Test.** `repeated_handshakes_remove_no_key_whose_messages_may_be_queued`.

**Cost.** Up to 32 sessions with a peer in place of 3, until the next handshake after that time.

**Rekeys on real processes.** A build whose limits were lowered from 6 hours and 2³⁰ nonces to 2 s and 300 nonces confirmed all 5,443 messages of one unprotected flow in 25 s.
