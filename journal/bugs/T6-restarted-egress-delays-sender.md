# T6: an egress without a planner delayed every new sender

- **Found by** a model tester. An attach took 4 s, or 1 s if the destination had another home.
- **Cause.** A session waits for a restarted egress, so that an open at a cold start returns a usable flow. Without a planner that egress never starts.
- **Fix.** The ingress asks for that wait only in the 2 s after it learns of a restart.
- **Test.** `new_sender_does_not_wait_for_an_egress_that_fails_to_start`.
- **Cost.** If a registration takes longer, an open can return `degraded` or `down`.
- **Remaining.** Those 2 s. Without them, the first trips after a cold start would be lost. `new_sender_does_not_wait_for_an_egress_that_has_just_restarted` is the expected failure.
