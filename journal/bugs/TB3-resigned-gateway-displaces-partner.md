# TB3: a resigned gateway returned without a relay, and displaced its partner

- **Found by** a model tester on 0.7.0. After a loss of carrier of 1.25 s, a second takeover cost 10 to 12 trips.
- **Cause.** A standby first asks the relays after 500 ms. Until then, the guard of [U6](U6-disconnected-gateway-displaces-partner.md) saw no answer, but no missing one either.
- **Fix.** A gateway that had no relay at its resignation counts as having none until one answers.
- **Test.** `test_resigned_gateway_does_not_return_before_a_relay_answers`. The tests of U6, W1 and L5 are unchanged.
- **Cost.** With a dead partner, such an outage lasts up to 500 ms longer.
- **Rejected.** Asking the relays after every resignation would add that time to each flap of a cable, which was L5.
