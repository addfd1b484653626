# Which network version a node may trust

## Problem

A node ran the later of its installed and its stored file, and a ledger knew only its own log. Four faults on real processes had
that one cause:

| Steps | Result |
|---|---|
| Restore a backup from before a publish | The ledger admitted 194 flows where 9 fit, and a forbidden one |
| Copy a refused version to a host and restart | `ready`, with all flows down |
| Rotate a key, then lose the disk | The node exited or never rejoined |
| Revert the inventory after a refusal | `configure` kept the refused schedule |

## The proof

| Option | Verdict |
|---|---|
| Trust by origin: only the state directory counts | Needs no cryptography, but a relay whose neighbors' keys all changed could not be given a file, and any neighbor could present a refused version as committed. Not built. |
| A second, Ed25519 key for each planner | Changes every inventory. Not built. |
| Signatures of a majority | Planners are trusted not to lie, so it adds a round and no guarantee. Not built. |
| One planner's XEdDSA signature with its node key | Chosen. Each planner signs what it has applied, so the proof needs no log entry. |

The signer must be a planner of the signed version itself. A relay that has missed many versions can then verify it alone.

## The planner socket carries versions

The relay used to fetch versions from its planner over a control session. That fails exactly when it matters: either side has an
outdated key, or does not know the other. A second connection on the Unix socket now carries each side's latest committed version,
with no key. The same channel repairs a planner with an empty disk and a restored ledger.

A restored ledger cannot refuse the relays' version, so `AdoptNetwork` books the flows again by class and closes the rest. Relays
state their version in `Register` and `Submit`, and the leader serves none that is ahead of it. Holding all admission until every
relay agrees was rejected: one host with a refused file would stop the grid.

## Going back

A refused version can add relays or endpoints, so the committed one has fewer identifiers. Applying it in place would leave
indices out of range in every layer. The node restarts inside its process instead, which only happens on an empty disk.

## An outdated relay held back every link

The transition ended only when no reachable relay was outdated, so one full disk closed all changed links. My first plan was to
complete after a timeout, since neighbors advertise an outdated relay's links as down. That was wrong: they do so only for a link that
comes up later, and one that stays up keeps its confirmation. Two changes replace it. A relay runs a version that it cannot store.
For a relay that cannot apply one, `OpenLinks` opens the links whose two ends both have it.

## Planner membership

Relays end their sessions with a removed planner at once, so it cannot vote for the joint configuration that removes it. Staging
the removal would need a draining state for planners, and would keep a revoked key alive. The leader refuses instead, unless the
voters that stay, answer heartbeats and remain connected are a majority. The price is that a group shrinks below two only by a restore.

## Refusals and `configure`

Continuing always from a saved copy of the last committed version is wrong when the file is published from another machine: the
copy goes stale, and would bring back a removed authority key. Overwriting the refused file breaks `publish --force` after a
refusal. So `publish` saves the version in effect beside a refused file, and the next `configure` or accepted publish deletes it.
