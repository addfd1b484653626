# Booking a relay's processing time

## Problem

Release 0.3.0 limited the messages that start or end at a relay, but admitted flows still missed their bounds. 120 trip flows
with large bursts, which were exempt, made 20 admitted alarms lose over a tenth. 2,711 endpoints with one 100 ms alarm each missed
0.6 to 7.8%. The limit had no reserve, assumed one kind of host, and summed ingress and egress apart although one thread does both.

## The test

The [test](../crates/core/flatwire-admission/src/admission_test.md#the-admission-test) is a demand test for each distinct bound, in the order that the event loop serves.

| Choice | Why |
|---|---|
| A trip counts in every window, whatever its own bound | Trips are served on arrival. Summing burst ÷ own bound, as before, lets trips with a long bound make 40 ms alarms late |
| Every connection counts in every window | A connection's deadlines are unknown until it is read |
| One connection for each endpoint at most | One for each flow would limit 30 gateways to 240 alarms. An endpoint that opens many connections exceeds the model |
| Other classes may sum to 80%, and all to 100% | "The total stays under 80% unless the new flow is a trip" depends on the order, and a plan's circuits are booked in any order |
| Replacement routes are not tested | They double the load of a surviving home at most, which the factor of 2 covers, and refusing them loses protection |
| The speed test is a fixed loop of seals and socket writes | A test through the real message path would change every stated speed with each release, and reads too low in debug builds |
| The fastest tenth of 200 rounds, and a fault under 70% | An idle machine read 87 to 117 in 25 tests, probably with the host's other tenants. At a load average of 55 it read 81 to 116 |

`lab generate` had put up to 771 endpoints on one relay of the 1,000-relay grid. It now moves those beyond 120 to the least used relay, and states the
speed that each relay needs. With the first, higher record cost, the 400-relay grid needed 75 at 18 substation relays and the 1,000-relay grid 75 at 22 and 125 at 3.
Control centers needed no more than 100, so their servers stayed where they were.

## Costs

`flatwire bench api --at-limit` on an idle 32-core virtual machine, over Unix sockets, with one route for each flow. TLS connections
and small hosts were not measured this way.

The first costs, 4.25 µs a record and 40 µs a connection, were guesses from the old limit, and wrong in both directions. At three
times the limit, 8,129 alarms from 30 connections took only 21 ms, but one alarm to each of 861 connections took 42 ms and 406 were missed in 8 bursts. The
costs are now 2.2 and 50 µs. Two runs of 20 bursts for each case at the measured speed (87 to 114) missed nothing:

| Case | Bound, ms | Messages in a burst | Last delivery: median / slowest, ms |
|---|---|---|---|
| `own-connections` | 40 | 271, 216 | 6.6 / 8.5, 5.8 / 7.2 |
| `trip-bursts` | 40 | 1,344, 1,096 | 6.3 / 7.8, 6.5 / 7.7 |
| `alarms-then-trips` | 40 and 400 | 2,120, 2,020 | 6.6 / 9.0, 7.5 / 8.8 |
| `many-endpoints` | 100 | 628, 555 | 10.8 / 15.0, 10.4 / 13.0 |
| `shared-connections` | 40 | 4,790, 4,156 | 12.2 / 14.6, 10.9 / 13.9 |
| `large-messages` | 40 | 728, 752 | 11.2 / 13.1, 11.6 / 13.2 |
| `fan-in` | 40 | 4,667, 4,350 | 9.3 / 11.7, 9.2 / 11.6 |
| `fan-out` | 40 | 268, 219 | 10.7 / 12.4, 9.3 / 12.7 |

Beyond the limit (`shared-connections --speed-percent 180`), 8,527 alarms from 30 connections took 20.2 ms at the median and 24.3 at
most, with 2.5 µs of CPU each at both edges, receipts included. An earlier run had 2.2 µs at the ingress and 1.8 at the egress. So the old 4.5 µs had described
slow bursts on a shared machine, and the burst path was left alone: its profile is [flat](alarm-burst.md#third-round-the-roofline). Admission stops at about half of such a burst, because of the reserves.

## Messages that arrive one at a time

With `benchmarks/grids.py` in a permanent storm, an ingress handles 1,500 messages and 375 short-lived flows a second. Its event loop
took 17% of a core of the large machine, about 60 µs for each request. In a profile on a busy machine the kernel had 38% of the samples, and three quarters of
that were wake-ups. No function of the relay had 2%: all of it runs with cold caches. `strace` showed two kinds of needless wake-up.

- Linux reports a Unix socket as writable after each read of its peer, and tokio registers every socket for that. Each message woke its sender
  again, and the reader paid for the interrupt. `LocalStream` registers for writability only while a write is blocked. TCP has no such event.
- `Accepted` was written every 4 ms, which at 125 messages a second on a connection is a write for almost every message. Rounds are now 4 ms apart
  for each connection that they write, so that a lone sender waits no longer than before. Deletions of closed flows share a timer.

| Version, three runs | Ingress CPU, ms a second | Wake-ups a second |
|---|---|---|
| Before | 172, 204, 179 | 2,348, 2,248, 2,333 |
| `LocalStream` | 137, 172, 157 | 1,891, 1,729, 1,848 |
| Also fewer rounds and the shared timer | 125, 157, 150 | 1,830, 1,766, 1,781 |

The lab's driver has only four connections to that relay; more connections should gain more from the rounds. Trip latency did not change. The egress showed
no gain that could be told from noise: its figures fall into two groups, probably by whether it hosts the leading planner. Acknowledging every 25 ms instead of 10 showed
none either, and was taken back.

Reading all connections once for each pacer window was not built. The bound allows 1 ms from the application to the ingress pacer, and in that time a
connection brings one message at most, so reads would not merge; wake-ups could fall only from 1,800 to 1,000. One wake-up and one read for each message remain,
with HTTP/2, gRPC and tokio at about a seventh of the samples. A larger gain needs a longer allowance for classes other than trips, paid for in cover.
