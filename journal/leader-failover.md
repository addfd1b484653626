# Replacing a failed leader

## Problem

Release 0.1.0 detected a failed leader only by Raft's election timeout, 450 to 600 ms after the last heartbeat.
On an idle 32-core machine, `bench admission` had a gap of 691 ms between grants at a leader crash, and its p99 setup
latency rose from 68 to 782 ms against a target of 100 ms (medians of three runs). Yet the leader's relay sees the
socket close at once, and the link state shows a dead relay after about 100 ms.

## Elections on a hint

`c39787e` passes both observations to the followers as hints. Neither proves a failure: a planner can reconnect, and
link state is one relay's view.

| Decision | Reason |
|---|---|
| A hint only starts probes, and a majority must get no answer | A leader that a majority reaches stays |
| The probe timeout is the measured round trip plus four deviations | The transport already estimates it from the heartbeats |
| The follower with the most advanced log campaigns; the identifier breaks ties | The others can vote for it, and need not compete |
| The campaign is an openraft leadership transfer to the follower itself | It needs no election timeout, and Raft's voting rules still decide |
| A follower first checks that the boot rule has enabled its elections | A leadership transfer ignores that setting |
| One check in 10 s for one leader and term | Each check could coincide with a brief stall |

## Two further delays

`fac244c` removed both.

- The new leader announced itself after its first commit, and only then did relays resubmit. It now announces during
  that commit and queues up to 4,096 early requests, which saves a round trip.
- A relay that already knew the new term requeued its operations on the announcement, but requests to the dead planner
  still filled its window, for 2 s. The announcement now discards them. This has no test of its own.

An attempt to start the leader's tenure directly on Raft's role change failed five tests, because openraft rejects writes
until the leader's lease is valid. Analyzing that failure revealed the second delay.

## Timers that follow the links

With 400 relay processes and 12 ms slots, planners were about 70 to 100 ms apart by round trip. A leader was elected,
but the grid was [not ready after 45 s](400-relays-on-one-host.md). openraft discards a heartbeat reply that takes longer
than the interval, which was fixed at 75 ms. The manual had put the limit at "well under 150 ms".

The interval is now 1.5 times the longest round trip that the network file implies between two planners, and at least
75 ms. The election timeouts scale with it. A simulator test admits a flow over 30 ms links with 24 ms slots.

## Results

These are limits that tests assert in virtual time. The changes were not measured apart.

| Case | Limit |
|---|---|
| Simulated ring, leader crash to the next grant | 150 ms; the limit was 1 s |
| 30 opens around a leader exit; 12 seeds, three and five planners | All granted within 100 ms |
| The leader's relay crashes | A new leader within 100 ms of the link-state change |
| 1,200 wrong hints in 24 s, with a 200 ms stall between two checks | The leader and term do not change |

In the simulated reference grid, with a leader crash and a relay crash, p99 setup latency fell from 1,078 ms on `6f1a581`
to 295 ms on `09df1b0`, and the maximum from 4,360 to 383 ms (one run each). The schedules and the client's
[handling of a silent home](retried-requests.md#leaving-a-silent-home) also changed between those commits.
[Admission performance](results-0.3.0/admission.md) has the figures for real processes.

## What remains

- A paused leader gives no hint, so it costs the whole election timeout. So does a crash within 10 s of a wrong hint of the same kind.
- A wrong hint during a stall longer than the probe timeout replaces a live leader.
- The simulator reports the closed socket at each crash of a connected planner, so its figures are those of a process exit.

## On real processes

The virtual-time result did not carry over reliably. In six runs of `bench admission`, the longest gap between grants in
the storm with a leader crash was 120, 283, 265, 719, 692 and 113 ms; 0.1.0 never had less than 620 ms. The two long gaps
equal the election timeout.

I suspected the 10 s limit on checks, and two followers that each find the other's log more advanced. Both are possible, and
are now handled: each kind of hint has its own limit, and a check has three rounds. Neither was the cause. Once followers logged
every hint, a slow failover showed none, and the leader's relay had logged `Connection reset by peer`. A process that dies with
unread data resets its socket, and a `?` in the relay returned before the hint was sent. Only a loaded planner has unread data,
and the simulator has no socket. This fix has no test of its own.

The service also noticed an election only at the next applied entry or after 50 ms, and a first proposal before the lease cost
another 50 ms. It now wakes on the role change and [waits for the lease](setup-overload.md).

Four runs then had gaps of 122 to 161 ms. About 25 ms pass before the hint, 30 in the probes, 60 until the new leader is ready,
and the rest until its first grant.

## Timers after a network update

openraft's configuration is immutable. When a committed network needs an interval over 20% longer, each planner stops its Raft
node and starts another on the same log and replica. The process has forgotten nothing, so it keeps its clearance. Exiting
would have been simpler, but a restart of all planners needs every one of them to be up.
