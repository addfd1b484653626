# 23.91: proxies admit fewer flows of a shorter bound than in 0.14.0

- **Found by** a model tester, on real processes, before the release of 0.15.0. No promise is broken: the open is refused and names the frames.
- **Cause.** Since [change 7](../leader-under-flapping-links.md), an online flow beside circuits of its bound gets a short window in the frames. It then takes the early frames, which a later flow with a shorter bound needs.
- **State.** Open, as the cost of that change, which lowered a storm's refusals for capacity from about 190 to 150.

Two relays had proxies with default frames, and 48 alarm circuits of 200 ms with bursts of four. Online alarms of 200 ms were opened, and then other flows until a refusal. Every message has 1,000 bytes.

| Online alarms of 200 ms | Later flows | Admitted by 0.14.0 | By 0.15.0 |
|---|---|---|---|
| 150 | Trips of 100 ms | 111 | **42** |
| 100 | Alarms of 100 ms | 143 | **100** |
| 100 | Trips of 40 ms | 34 | 38 |
| 0 | Alarms of 200 ms | 251 | 244 |
