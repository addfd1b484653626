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
| Poll every voter once | Shipped first. Unsafe with five planners; see below. |
| Poll every voter twice | Safe, and it ends a full restart. But one dead planner of five would block every restart. |
| Stay silent while the leader commits a fresh entry (a fence) | Safe, and needs only a quorum of the others. It cannot end a full restart. |
| Skip the check if the disk reaches a mark in the local relay's memory | Would let two of three continue after one of them restarts. It adds a round trip to the relay to every sync. Not built. |

The poll and the fence both yield a vote to adopt and a log position below which the planner supports
nobody, so both run and the first to finish wins. Once the vote is adopted the planner's
acknowledgements are truthful, so openraft needs no change beyond `allow_log_reversion`.

A poll must report the log in memory, not on disk: a leader may send an entry before its own sync, and
the planner that acknowledged it may be the one that has forgotten.

## Model check

`cargo test -p flatwire-planner --lib boot -- --include-ignored --nocapture`. Three nodes, of which one
may roll back to any prefix of its log, with a single poll:

| Terms | Boots | States | Result |
|---|---|---|---|
| 1 | 2 | 566,156 | safe |
| 1 | 3 | 5,722,481 | safe |
| 2 | 1 | 207,558 | safe |
| 2 | 2 | 9,454,660 | safe |

Votes are ordered by (term, node), so one term already allows three leaders. The model delays replies but not requests, copies whole
logs, and has no membership changes; the simulator and the cluster tests exercise the real code there.

## One poll was unsafe with five planners

I took the three-node result as evidence for five. That was wrong: three nodes tolerate one bad disk, and the
bug needs two. Five nodes became tractable by letting only two campaign, sorting the other three, and keeping
only the greatest reports of a poll. One boot was safe (261,804 states). Two boots gave this counterexample
in a search of 147 million states and 43 minutes:

1. R votes for A, restarts from an old disk, and polls everyone but A. None of them has heard of A's campaign.
2. B wins an election with a lower vote and replicates an entry to one follower.
3. A counts R's forgotten vote, wins, and commits with the two remaining nodes.
4. A loses its disk, and only then answers R's poll. R has now heard from all voters and learned nothing.
5. R acknowledges B, which commits over A's entries.

Neither 10,000 simulator seeds nor the runs on real processes had met it. The reports of one poll are taken at
different times, so knowledge can pass from a node not yet asked to nodes already asked.

| Option | Verdict |
|---|---|
| Ignore reports from suspect planners | No full restart would ever end. |
| Repeat the poll until no member's boot nonce changes | Needs a new report field, which 0.1.0 planners do not send. Not built. |
| A second poll after the first has ended; adopt the greater results | Chosen. It adds one round trip to a full restart. |

If the recipient of a forgotten promise still knows it in the first poll, that poll covers it. Otherwise every
use of the promise preceded the end of that poll, and involved a quorum. Fewer than half of the disks are bad, so
a member of that quorum reports it in the second poll.

With two polls, three nodes with two boots are safe (4,280,840 states), as are five with one boot (891,645). After
the history up to A's disk loss, a single poll still gives the counterexample, and two polls give none in 3,361
states. The second poll enlarges the state space several times: wider five-node searches and the larger
three-node bounds were stopped after 10 minutes without a result.

## Two bad disks from the initial state

A search is evidence only if it finds the single-poll defect unaided. Two do.

**Random walks** take 200 steps. Each combination of node, peer and kind of step has a weight from 1 to 8,192, redrawn after
each use, so that some replies are delayed for most of a walk. The table has the first seed that replaces a committed entry:

| Rule | 2 candidates, 1 term, 2 boots | 5 candidates, 3 terms, 4 boots |
|---|---|---|
| Without the floor | 61,867 | 21,761 |
| Without the vote | 37,351 | 239,399 |
| Polls a majority | 5,911 | 5,406 |
| Polls once | 289,097 | 1,693,597 |
| **Complete** | none in 10 million | none in 10 million |

That is 35 and 6 times the walks that the known defect needed, so a much rarer one could remain. The test took 67 minutes on
three busy threads.

**Early reports.** A node's vote and log only advance until it loses its disk, so a report reveals least when it is taken
early. This search takes all but one report of a poll at the poll's start. It finds the single-poll counterexample in under 10
minutes, against 43. For the complete rule it was stopped after 100 minutes on three busy threads, with no counterexample and
no proof. So the general case still rests on the argument above and on the walks.

## When data really is lost

A restore, or a start without a lost planner, can drop flows that relays still run. Their capacity
would then be booked twice. The term's upper bits therefore carry an epoch that makes relays read their
flows again. The first version added 1 to the epoch; restoring one backup twice would have reused an
epoch, so epochs now follow the wall clock where it is ahead.
