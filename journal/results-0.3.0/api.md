# Client API

Results as published with release 0.3.0, which "today" and "current" mean here. [Newer figures](../../docs/performance.md) replace them.

```sh
flatwire bench api --flows-per-round 0 [--node-executable FLATWIRE_0.2.0]
```

Ten relay processes run on one 32-core AMD EPYC virtual machine. 400 endpoints at 8 substation relays hold 12,000
protected flows to one dual-homed receiver, and each flow sends a 128-byte alarm at the same instant, five times a run.
Latency counts from that instant to the receiving application. During each burst, 40 trips with a bound of 40 ms cross the
same relays, to the alarms' receiver and to another endpoint.

The alarm flows have a bound of 400 ms, so that a late alarm is still timed. **With a bound of 40 ms, admission allows one relay
[about 7,000 alarms](../../docs/api.md#limits), not 12,000.** Receivers at different relays divide the work.

Figures are median [range] of three alternating runs. All columns use today's benchmark and client library. On the shared
machine, builds were paused but other programs ran.

| | Idle machine: relays of 0.2.0 | Today | Shared machine: 0.2.0 | Today |
|---|---|---|---|---|
| Two API hops through one relay, p50, ms | 0.28 | 0.25 | 0.58 | 0.59 |
| **Last alarm of a burst**, ms; the target is 40 | 29 [21–42] | **19 [16–25]** | 32 [21–41] | **19 [13–32]** |
| At an egress's admission limit (`--receiver-homes 1 --alarms 7000`) | | 13 [11–22] | | 18 [13–28] |
| At the ingresses' limit (`--substations 2 --alarms 6000`) | | 15 [11–22] | | 27 [18–38] |
| Trip to the alarms' receiver, p50, ms | 1.7 | 1.5 | 1.7 | 1.5 |
| Slowest trip of a run, ms; none was missed | 4.5 [3.4–4.7] | 2.9 [2.8–3.3] | 5.4 [5.0–6.2] | 4.1 [3.1–14.1] |
| Peak memory of a relay with 3,000 flows, MiB; the target is 64 | 39.3 | 45.0 | 38.5 | 45.1 |
| The same with 12,000 flows | 62.4 | 57.9 | 60.7 | 58.2 |

The limit rests on such measurements and is no proof. On a shared machine its margin is thin at an ingress with hundreds of connections,
and no limit covers a host that stalls for most of a bound. The sender of a late alarm is told.
[The journal](../alarm-burst.md) has the cost of each stage.

## Short-lived flows

```sh
flatwire bench api --alarms 3000 --flows-per-round 15000
```

While 3,000 flows stay open, ten rounds open, use and close 150,000 more. In one run on 12 cores the largest relay peaked at
55.9 MiB, under the target of 64. An egress keeps a closed flow for its bound plus 1 s.
