# 14.4: a home's stall caused elections at 80,000 flows (partly open)

- **Found by** a model tester. Two endpoints with two homes each have 80,000 protected flows, and one home stalls for 10 s. Its return was followed by elections and 45 s of repair.
- **Cause.** Each flow's repair needs an answer from the homes of its clients. The leader examined all waiting flows every 15 ms, in one turn under the ledger's lock, which took up to 667 ms.
  The answers last 500 ms, so many expired unused. The transport has its own task, but a busy tokio worker holds back the task that it has woken last, and can hold back all timers and sockets.
  Three other tasks blocked their workers on that lock. So no heartbeat left, and each new leader started the same work.

## Fix

| Part | Test |
|---|---|
| A turn examines at most 2,048 repairs. In a queue of over 1,024, a flow waits for its home's answer and does not poll. Trips and flows with a failed route still poll | `repairs_that_await_their_homes_are_examined_in_steps_and_not_polled` |
| The installer takes its timers, and the flows to check after a change of the outages, in steps of 2,048 | `installations_are_advanced_in_steps_after_an_outage_change_and_a_timeout` |
| After a turn of 20 ms, the next 1,024 run in `block_in_place` | `other_tasks_run_during_the_turn_after_a_slow_one` |
| The state machine and the two periodic checks yield while they wait for the lock | `wait_for_the_lock_does_not_block_its_thread` |
| The 64 uncommitted repairs beside new flows rise to 256 as the queue grows from 8,192 to 32,768 | The run below only |

Each row is one run of ten processes on four cores of a host with a load of 100, in a debug build.

| Build | Elections | Protected again after the return |
|---|---|---|
| Before | 19 in 77 s | 11,500 of 80,000 after 68 s |
| The first two parts, with a yield after each turn. Relays with four times the cover and a simulation shared the cores | 1 in two stalls | 53 s |
| All parts | 0, and no heartbeat failed beside a turn of 221 ms | 25 s |
| All parts, with 100,000 flows | 0 | 29 s |

**Cost.** A wake-up of a thread for each turn that follows a slow one. A commit of new flows can wait behind 256 repairs, as after a relay's crash.

**Rejected.** A window of waiting flows lets one silent home block every other repair. A thread of its own for the service costs wake-ups in every turn, and must not poll a timer after the runtime's shutdown.

**Remains.** Each flow needs a commit of its own reroute, at 3,000 to 6,000 a second here. The first slow turn still runs on a worker.

## The run on 400 hosts

The [flapping links](../control-on-contended-hosts.md#links-that-flap) were simulated on 100 relays with `contended-a`, 16,302 flows, and crashes of the leader and a relay. A second draw also restarted three of the flapping relays. Both final states were right, and nothing was changed for these findings.

| Finding | Result |
|---|---|
| `down` flows without a recorded fault | Reproduced: 2,619 flows were `down` 5,631 times, for 572 ms at the median. Of the longest, 3 s, I traced one: it began 0.5 s into the high latency of its only home and ended 0.1 s after that, as documented. Its messages arrived meanwhile. None stayed `down`. On real hosts the audit has no record of such latency after the scenario's end, which would make them unexplained; that is inferred |
| Four late outcomes | **Not reproduced.** A stall of the sender's host for over 1 s would cause them, and the audit excuses only injected pauses |
| Three relays not ready after 23 s | **Not reproduced.** The lab needs all of a relay's links in service at one poll, which lasting high latency prevents. That run's logs are gone |

## X19

The manual's simulation of 1,000 relays was run once more, with the installer's steps and this release's earlier changes. The final state had **no error**, at its first inspection, and every relay's counts of flows were right.
Which change removed the 1,345 errors is not known. That run missed 338 of 189,211 trips and 434 of 149,935 alarms, and setups took 110 / 413 ms.

**The cause is still not shown, so the row is back.** Both failing runs preceded the [fix of the hold times](../control-on-contended-hosts.md#closed-flows-that-stayed-booked), and the check's time limit has not changed since.
I tried to get the errors from release 0.11.0, which lacks that fix, at a size that a test could have. Its final state and counts held in the same storm on 100 relays (seed 11912), and in two on 60 relays with 4,000 setups a second
and no failure headroom (seeds 1 and 2). So there is no expected-failure test. What would show the cause is the run of 1,000 relays with that fix reverted; it was not made. The relay that counted one `degraded` flow too many was seen once.

## A second run on 400 hosts

[Release 0.14.0 was traced](../recovery-on-contended-hosts.md). It had no late outcome, and a cause for each `down` flow. One link of an overloaded host was in service for only 0.3 s of the cold start, which confirms how a relay can stay not ready.
The 25 s at 80,000 flows were not worked on.
