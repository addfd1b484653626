# A planner with an old or empty disk

## Problem

Planners A and B commit a grant while C is cut off. A crashes, and B restarts from an old copy of its
disk. B and C are a Raft quorum that has never seen the grant, while the relays still run the flow.
`old_or_empty_disk_does_not_erase_a_grant` stages this.

## Options

| Option | Verdict |
|---|---|
| Replicate to the suspect planner, but do not count it until it applies an entry with its boot nonce | In openraft, not counting a voter means two membership changes per boot. Not built. |
| Poll a majority at boot | Unsafe; the model checker finds a counterexample. |
| Poll every voter | Safe, and it ends a full restart. But one dead planner of five would block every restart. |
| Stay silent while the leader commits a fresh entry (a fence) | Safe, and needs only a quorum of the others. It cannot end a full restart. |
| Skip the check if the disk reaches a mark in the local relay's memory | Would let two of three continue after one of them restarts. It adds a round trip to the relay to every sync. Not built. |

The poll and the fence both yield a vote to adopt and a log position below which the planner supports
nobody, so both run and the first to finish wins. Once the vote is adopted the planner's
acknowledgements are truthful, so openraft needs no change beyond `allow_log_reversion`.

A poll must report the log in memory, not on disk: a leader may send an entry before its own sync, and
the planner that acknowledged it may be the one that has forgotten.

## Model check

`cargo test -p flatwire-planner --lib boot -- --include-ignored --nocapture`. Three nodes, of which one
may roll back to any prefix of its log:

| Terms | Boots | States | Result |
|---|---|---|---|
| 1 | 2 | 566,156 | safe; runs in every test run |
| 1 | 3 | 5,722,481 | safe |
| 2 | 1 | 207,558 | safe |
| 2 | 2 | 9,454,660 | safe |

Votes are ordered by (term, node), so one term already allows three leaders. Five nodes with one term
and one boot did not finish in several minutes. The model delays replies but not requests, copies whole
logs, and has no membership changes; the simulator and the cluster tests exercise the real code there.

## When data really is lost

A restore, or a start without a lost planner, can drop flows that relays still run. Their capacity
would then be booked twice. The term's upper bits therefore carry an epoch that makes relays read their
flows again. The first version added 1 to the epoch; restoring one backup twice would have reused an
epoch, so epochs now follow the wall clock where it is ahead.
