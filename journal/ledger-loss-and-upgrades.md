# A ledger that disagrees with the relays, or with another release

## `init` under running relays

With every disk lost, `init` in place of `restore` gave a ledger in epoch 0. A relay could not tell its
leader from the old one, kept its flows, and was sent flow identifiers that it already held.
`tests/cluster/epochs.rs` stages this.

| Option | Verdict |
|---|---|
| `init` always starts a wall-clock epoch | Every flow identifier would have 45 bits. Not built. |
| A random ledger identity, which relays compare | It must be agreed through the log and kept in snapshots, which changes the stored format. Not built. |
| Poll the relays before the first election | Misses a relay that is cut off then, or waits for it without limit. Not built. |
| Compare each relay's answer to the leader's announcement with the ledger's registrations | Chosen. A relay that has read its flows, but never registered here, read them elsewhere. It needs no stored state and no further round trip. |

The test also showed that the announcement was sent once, with a 2 s timeout. A relay that was cut off
for longer never learned of a new epoch, even after a correct `restore`. It is now repeated until the
relay answers.

openraft has no call that raises the term. The first attempt passed the leader a vote request for itself
in the new epoch; it stayed leader under the old vote and failed a debug assertion. A request for a
node that does not exist makes it a follower, which can then campaign.

## Unreachable relays

The leader treated the largest component of the link graph as running. Nobody reports the links inside
a crashed site, so that site is a component too. This was harmless unless it was at least as large as
the rest: then a flow to an endpoint with one home relay there was never repaired, because the search
required both home relays. The leader now uses reachability from its own relay, as the console does. It
cannot instruct a running partition anyway.

## Releases with different admission tests

Each replica repeated the admission test on apply and skipped a booking that failed. A stricter release
would have dropped granted flows from a replayed log without a message, and refused to load a snapshot.

Keeping every old test and a rule version in each entry would be exact, but only while each change of a
constant is noticed. Instead a committed booking is a fact. The leader's speculative ledger contains the
applied one, so within one release the test on apply cannot fail; the leader still repeats it for new
flows before it instructs a relay. A reroute has lost that second check and gets only a logged error.

Quotas and network updates are still decided on apply, because two requests in flight can race. Up to 0.3.0 a
replica detected a different decision from later commands, and exited. Releases no longer share a group, so that
check is gone. One case remains: a migrated log is replayed by the new release, whose test could accept a version
that was refused, or the reverse. The migration therefore replaces each `StageNetwork` by the outcome that later
batches show.

## Routes after a restore

A restore used to instruct the backup's routes. A flow that had been repaired since then went back to failed or removed links, and lost
messages until its next repair. Sweep seed 477 showed it, and release 0.4.0 excused it in the simulator. The relays hold the later state, so the ledger now takes it from them.

| Option | Assessment |
|---|---|
| Repair first, then serve the relays | The routes work, but ingress and egress switch in any order, from routes that the leader does not know |
| `planner restore` queries the relays | Needs a running local relay, and does nothing for `--lost-planner` |
| Adopt with each relay's registration | Races with repairs, and with the leader's speculative ledger |
| **A step before the first leader of an epoch starts** | Chosen, and the only one built. It uses ordinary `Reroute` commands, so the stored format is unchanged |

The ledger has no field for "recovered". A relay now registers again in each epoch, and the first such entry is the mark. The routes pass the admission
test again, since flows that were closed after the backup are open again and may hold their capacity. My first version tested one move at a time, beside the
backup's retired routes. On real processes with full links, that sent 1 of 12 flows back through a paused relay. All moves are now tested at once.
