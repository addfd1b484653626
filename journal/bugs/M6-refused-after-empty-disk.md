# M6: a receiver returned seconds after its restarted home

**Found by** a model tester, on real processes.

**How it showed.** A home restarted with an empty disk. Its circuit was `protected`, and lost every trip for up to 2 s.

**Cause.** The relay refused the endpoint until it had fetched the network version that adds it, and the library then waited 1 to 3 s.

**Fix.** The interval after a refusal is a sixteenth of the duration of the refusals, from 100 ms to 2 s.

**Test.** `refused_client_retries_within_1_s`.

**Cost.** A client that stays refused makes about 50 more attempts in its first 32 s.
