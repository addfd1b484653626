# U3: a cut heartbeat path caused nine takeovers

Found by a model tester on 0.6.0. The roles changed for 1.1 s, and about 40 trips were lost.

- **Cause.** A replaced gateway asked the relays only after 1 s without heartbeats, but took over after 120 ms.
- **Fix.** A fence shows that the partner runs, so every replaced gateway asks the relays until it hears a heartbeat.
- **Test.** `test_cut_of_the_heartbeat_path_changes_the_roles_at_most_once`.
- **Cost.** A partner that dies within one heartbeat interval of its takeover is replaced within 2 s.
