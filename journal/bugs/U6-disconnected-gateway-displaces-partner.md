# U6: a gateway displaced its partner when its only cable returned

Found by a model tester on 0.6.0. A second takeover lost about six trips.

- **Cause.** Its resignation ended after 2 s although no relay answered, so it returned with the later session.
- **Fix.** A gateway that resigns without a relay waits like a standby that has lost its LAN.
- **Test.** The tester's script, with TLS relays on the station LAN; `isolated_standby_waits_unless_it_resigned_for_a_dead_partner` covers the wait.
- **Cost.** With a dead partner, it resumes up to 2 s after the cable returns.
