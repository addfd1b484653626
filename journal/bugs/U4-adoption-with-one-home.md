# U4: with one home down, the adoption of a circuit stopped a service for its bound

- **Found by** a model tester. A gateway rejected up to 99 trips as not open.
- **Cause.** The new session waited one bound for an earlier sender at the unreachable home, although this client had been that sender.
- **Fix.** The wait counts from the start of the client's active session on the same name.
- **Test.** `sender_at_one_home_starts_at_once_on_the_next_flow_of_its_name`.
- **Cost.** None.
