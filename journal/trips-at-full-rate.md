# Why trips were missed at full rate

## Problem

`benchmarks/single-host.sh full-rate` missed 5,409 of 30,964 trips with release 0.1.0, and the audit counted
1,314 dropped flows. The timer probe saw almost no stalls. Thousands of messages were already older than their
bound at the ingress. [The figures of 0.3.0](results-0.3.0/full-rate.md) are elsewhere; the runs below are
single ones on the default seed unless a count is given, on 32-core virtual machines whose hypervisor had
other tenants.

## Trace

A repeat under `perf record -e sched:sched_switch -e sched:sched_waking` missed 6,145 trips. Its scheduler
events, the history split into 200 ms windows, and the same for a run with pinned threads gave four causes.

| Cause | Evidence | Whose |
|---|---|---|
| Threads waited for a CPU | In the storm, event loops ran 20–55% of the time and waited 10–46%; load driver threads ran 24–45% and waited 15–46%. Their 16 cores were a quarter idle. This guest kernel boots with `sched_vcpu_pack`, which probably explains that. Pinning the unchanged binary's threads at real-time priority left 548 misses | Relay and lab |
| FIFO order behind the alarm burst | 543 of those 548 were within 0.2 s of the 8,640 alarms at 5.0 s. Trips shared the relay's queue, an HTTP/2 connection and a driver thread with them | Relay, client and lab |
| Work over all flows after the crash | One miss; the answer to a trip took up to 30 ms in the second after the crash. The ingress and the client each re-evaluated every flow in one call | Relay and client |
| Two captures on one relay | A captured link's cells are segmented on the sending pacer's core. The relay with two was up to 51 ms behind for 11,300 slots; no other had more than 26 late slots. Its links flapped out of service for high latency | Lab |

**The dropped flows were the same failure.** The audit counts a flow as dropped if its last messages after a
planner fault were all rejected. A rare alarm or command that expired at the ingress was often the last message
of its flow. The examples in the repeat, which counted 869, were all of this kind, and the count fell to 0 with the misses. In
two later runs with a pacer 50 ms behind, about 1,600 flows also ended `down`: after the crash the ladder has one
path, and a late pacer takes its links out of service.

## Changes

In the product:

1. The event loop reads the whole pacer ring and up to 4,000 requests of each stream, serves the trips among
   them, and gives every other kind of work a slice of 200 µs.
2. Scans and timers in the edge handle 64 items a call, and the client's scan 128.
3. The receiving application takes trips first. `incoming_flow` carries the class for that.
4. The event loop has real-time priority, which it gives up while it needs over 90% of a core.
5. `accepted` events, and acknowledgements other than those of trips, share writes.

A separate thread for trips was not built. Trips share HTTP/2 connections, message keys, nonces and replay
filters with other flows, so it would need locks or its own socket, and a slice already limits the wait to about 1 ms.

In the lab: devices with trip flows have their own driver threads, threads are pinned at real-time priority,
and captures prefer directions that share no relay. Latency still counts from the instant at which the driver
begins a batch of offers.

Changes 1 to 3 were measured only together. To separate the product's share from the lab's, a
temporary patch made the new lab start the relays and planners of 0.1.0. On an idle machine the lab's changes alone
removed every miss, and the product's lowered the p99.99 from 21–27 ms to 11–15 ms. On a shared machine the old
relays still missed 1,103 to 2,051 trips, and the new ones none.

## Thread placement

With changes 1 to 3. The hypervisor's load differed greatly between these runs, so they only rank layouts.

| Event loops | Trip devices | Other devices | Missed trips |
|---|---|---|---|
| Normal priority | Normal | Normal | 0 |
| `nice -15` | The same | The same | 3,949 with fewer wake-ups; 7,895 with the cores kept awake |
| Real-time | Normal | Normal | 4,571 |
| Real-time | Real-time | Real-time | Three runs ended when a capture overflowed; 9 without captures |
| Real-time, pinned | Normal | Normal | 100; 137 |
| Real-time, pinned | Real-time, pinned | Real-time, three to a core | 4,159, with 76 s of hypervisor wait |
| Real-time, pinned | Real-time, pinned | Normal | 0; 0, without captures; over 10,000 alarms missed |
| Real-time, pinned | Real-time, pinned | On their home relay's core | 0 in six runs; 1,853 to 3,504 alarms missed |
| Real-time, pinned | Real-time, pinned | On the least loaded cores (chosen) | 0 in three runs; 730 to 733 alarms missed |

About 720 of the missed alarms come from devices whose only relay has crashed. On a busier machine the chosen
layout missed 3,915 alarms and no trip.

## Wrong guesses

- **Real-time priority is enough.** Unpinned, it filled all 16 cores to 95%. The standby pacers and the timer
  probe preempt each core thousands of times a second, and the kernel then migrates a real-time thread.
- **Devices belong on their relay's core**, where a wake-up needs no interrupt. In the burst a control center's
  event loop took 60% of that core and its devices got 21%, so their alarms expired before they were written.
- **Page faults stall the burst.** A first access cost 2.1 to 2.8 µs, and a thread had 100 to 300 of them. A 4 MiB
  resident reserve in the relay showed no gain (2,982 missed alarms) and was dropped. The driver still touches its
  heap at start, because its threads contend for one address-space lock; that was not measured alone.
- **Fewer wake-ups save much CPU.** Limiting an event loop to one wake-up in 700 µs, or keeping the cores
  awake, left the 12 loops at about 3.5 cores in the storm. Batching acknowledgements changed 3.3–3.5 cores to
  3.1–3.6, which is within the noise. The profile is flat; see [the alarm burst](alarm-burst.md) for the cost of a
  cache miss here.

Stamping each 64 offers with the true time, as an experiment, showed that the driver needs 25 to 45 ms to offer the
burst, and that the median alarm then takes 7 to 8 ms. Most of an alarm's reported latency in this run is
therefore the driver's.

## `down` while a flow opens

Seven flows were `down` for 5 ms at their opening, all within the first moments after a cold start. The session
started as soon as both homes had keys, whatever they said about the routes, and an ingress can learn that a link is
in service later than the planner. An open now waits up to 500 ms for a first route and 25 ms for the others. A
first version counted the 25 ms from the start of the session; the test then saw `degraded`, because the two
homes report one after the other.
