# U12: `send_aged` was rejected for its rate after `wait_for_capacity`

- **Found by** a model tester, with random ages at half of the contract's rate.
- **Cause.** The library and the ingress required a token at the message's origin, while `wait_for_capacity` waits for one at the present time.
- **Fix.** Both admit a message if a token exists by the present time. They still charge it at the origin, so the backlog of a stall conforms. The ingress's shaper keeps the demand on the links within the booking, as before.
- **Wrong guess.** We held that the ingress had to police the origin, and narrowed the method's comment. A sender could always have stated the present time as its origin.
- **Test.** `aged_message_conforms_after_wait_for_capacity`, which now also checks the relay's answer.
- **Cost.** Excess that a stall has delayed until it conforms is now accepted, and can expire instead of being rejected.
