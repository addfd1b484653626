# U5: a replaced gateway fenced its successor on its return

- **Found by** a model tester, in 3 of 5 cable outages.
- **Cause.** The gateway had queued an attach while its flow was `down`. The reply followed the fence, and started a session with the latest rank.
- **Fix.** An attach that is requested while the client's session is `down` fails if that session is then fenced.
- **Test.** `attach_during_an_outage_does_not_fence_the_successor`.
- **Cost.** A program that does want the flow back must attach again.
