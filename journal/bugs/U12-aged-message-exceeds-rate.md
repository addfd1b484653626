# U12: `send_aged` is rejected for its rate after `wait_for_capacity` (open)

- **Found by** a model tester, with random ages at half of the contract's rate.
- **Cause.** The contract applies to the messages' origins, which those ages had reordered. The ingress polices the origins too, so that its own stall rejects nothing.
- **Not changed.** The comment of `send_aged` now states this. Admitting the message in the library would only move the rejection to the relay.
- **Test.** `aged_message_conforms_after_wait_for_capacity` is the expected failure.
