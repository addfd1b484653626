# Pauses in the setup storm

## Problem

In release 0.2.0, grants paused for 119 to 610 ms without a crash, and p99 was 148 to 706 ms against a target of 100.
The shared disk was the suspect.

## Method

The planners logged every disk write, ledger lock and search over 15 ms, and the benchmark every gap over 30 ms, on one clock.
Those timers became the [activity metrics](../crates/daemons/flatwire-planner/src/protocol.md#slow-setups). Figures are from an idle 32-core machine unless noted.

| Suspect | Measurement | Verdict |
|---|---|---|
| Disk | Three processes that only sync: p50 0.3 to 0.7 ms, maximum 7. Planner transactions: about 1 ms, and none over 50 ms. | Not the cause |
| Copying the ledger for a snapshot, under its lock | 23 to 59 ms, on all planners at nearly the same time | Gaps of up to 48 ms |
| Purging the log in Raft's core task | A gap followed most purges on the leader | Gaps of 31 to 50 ms |
| Benchmark threads on a pacer's core | The kernel's run-queue delays showed nothing during a gap (busy machine). With them pinned, 0.2.0 still had gaps of 155 and 448 ms. | Not the main cause |
| Repairs after a brief link outage | See below | The long gaps |

I fixed the snapshot and the purge first, because on a busy machine they had caused gaps of 100 ms. The ledger's flows are now
in copy-on-write pages of 64, and each append deletes 16 purged entries. No lock of over 15 ms then coincided with most
snapshots. But gaps of 140 to 840 ms remained, and p99 had not improved.

## The cause

During a gap the leader received requests and committed entries as usual. The relays' logs, which I had not read, had the
answer: the long gaps of that run (busy machine) began when a link between two control centers left service as `HighLatency`,
mostly for 100 to 400 ms. That degrades every flow on the link, and every first repair search preceded every open that is not a
trip. The idle machine has such outages too, in about one second of four. Why the links' latency rises was not traced.

| Option | Assessment |
|---|---|
| Repair only after an outage has lasted 500 ms | Avoids the work, but delays restoration after every real failure. Not built. |
| No precedence for any repair | New flows could take the capacity that flows stranded by a relay crash need. Not built. |
| While all relays are reachable, only trips and alarms have precedence; other repairs have 64 uncommitted at a time | Chosen. After a link failure, new flows can take capacity ahead of those other repairs. |

| Storm without a crash | Longest gap, ms | p99, ms |
|---|---|---|
| 0.2.0 | 224, 485, 505 | 251, 494, 511 |
| Snapshot and purge fixed (8 s storms, another machine) | 555, 574, 282 | 617, 591, 242 |
| All changes, those to the pacer and the benchmark's affinity included | 55, 25, 10 | 105, 87, 53 |

The repair rule was not timed by itself on real processes. In virtual time, an open during such repairs is granted
within 50 ms, and is not without the rule.

## The median

A hop takes 2 ms plus half of a 1 ms slot. The source and the egress are each one or two hops from the leader, and a commit is
a one-hop round trip and a 1 ms sync. A grant therefore needs 22 to 32 ms, and takes 45. A commit takes 10 ms instead of 6. The
rest is presumably pacer guards and thread wake-ups between planner, relay and pacer; it was not broken down.

Raising the spacing from 0.1 to 0.4 ms for each batch in flight nearly halved the syncs, and left the median at 45 ms.
