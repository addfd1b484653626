# U6: a gateway displaced its partner when its only cable returned

Found by a model tester on 0.6.0. A second takeover lost about six trips.

- **Cause.** Its resignation ended after 2 s although no relay answered, so it returned with the later session.
- **Fix.** A resignation lasts until a relay has answered.
- **Test.** The tester's script, with TLS relays on the station LAN; `resignation_without_a_relay_ends_soon_after_one_answers` covers the wait.
- **Cost.** With a dead partner, it resumes up to 360 ms after its relays return.
