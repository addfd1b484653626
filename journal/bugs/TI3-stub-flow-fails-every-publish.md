# TI3: one flow through a stub relay made every `publish` and `drain` exit 1

- **Found by** a model tester, before release. It was a regression from the fix of [TD3](TD3-route-through-stub-counts-as-protection.md).
- **Cause.** The list of flows to drain included those through any stub, whichever version had made it one.
- **Fix.** It includes only the stubs of the latest version. The flow stays `degraded` afterwards.
- **Test.** The second half of `flow_that_cannot_leave_a_new_stub_relay_is_degraded_and_listed`.
- **Cost.** None since [TK2](TK2-publish-forgets-new-stub-relays.md).
