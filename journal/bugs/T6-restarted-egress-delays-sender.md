# T6: an egress without a planner delayed every new sender

- **Found by** a model tester. An attach took 4 s, or 1 s if the destination had another home.
- **Cause.** A session waits for a restarted egress, so that an open at a cold start returns a usable flow. Without a planner that egress never starts.
- **Fix.** The ingress asks for that wait only in the 2 s after it learns of a restart.
- **Test.** `new_sender_does_not_wait_for_an_egress_that_fails_to_start`.
- **Cost.** If a registration takes longer, an open can return `degraded` or `down`.

## Those 2 s

- **Fix.** The wait is useful only if a leader runs, as at a cold start. It now applies only to a flow that a leader has installed since the egress restarted, or to a listed circuit, which needs only a key.
- **Tests.** `new_sender_does_not_wait_for_an_egress_that_has_just_restarted`, and the next one for the wait.
- **Cost.** An attach during the restart of an egress returns `degraded` also if a planner runs.
