# 23.91: proxies admitted fewer flows of a shorter bound than in 0.14.0

- **Found by** a model tester, on real processes, before the release of 0.15.0. No promise was broken: the open was refused and named the frames.
- **Cause.** With [change 7](../leader-under-flapping-links.md), an online flow beside circuits of its bound got a short window in the frames. It then took the early frames, which a later flow with a shorter bound needs.
- **Fix.** That change is reverted.
- **Test.** `circuits_whose_bound_is_no_longer_add_to_that_time`, the change's own test with the opposite expectation for alarms of the same bound.
- **Cost.** It had lowered the planner benchmark's refusals other than for overload from about 190 to 150.

Two relays had proxies with default frames, and 48 alarm circuits of 200 ms with bursts of four. Online alarms of 200 ms were opened, and then other flows until a refusal. Every message has 1,000 bytes.

| Online alarms of 200 ms | Later flows | Admitted by 0.14.0 | With the change |
|---|---|---|---|
| 150 | Trips of 100 ms | 111 | **42** |
| 100 | Alarms of 100 ms | 143 | **100** |
| 100 | Trips of 40 ms | 34 | 38 |
| 0 | Alarms of 200 ms | 251 | 244 |
