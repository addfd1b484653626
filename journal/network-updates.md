# Network updates under traffic

## Problem

The ledger and hundreds of relays cannot switch versions at one instant. If the ledger goes first,
it books capacity that a link does not supply yet. If the relays go first, a smaller schedule can
undercut flows that were admitted in between.

## Decisions

- **Two phases.** The ledger first checks its demand against the new schedules and books nothing on
  changed links; it opens them once the relays have the version. Marking those links as draining
  needed no change to admission. Pausing all admission was rejected, because one slow relay would
  then refuse trips everywhere.
- **The check runs when the entry is applied.** Bookings pipelined behind it were searched on the
  old network, so each batch names its version and replicas reject the stale ones.
- **The file enters the log in 8 KiB chunks**, one commit after another. 100 kB in one entry would
  hold heartbeats back for 0.4 s at 2 Mbit/s. That is arithmetic; the single entry was not tried.
- **Neighbors pull.** A push from the leader would send one copy for each relay over the control
  center's links. A relay offers a version only once it knows that it is committed, since a signed
  file copied onto one host might have been refused.
- **The leader's relay completes the update**, not the command line, so an interrupted command
  leaves no link closed.

## Results

`crates/tools/flatwire/tests/operations.rs`: four or five relay processes, a trip every 10 ms, a 1 s
deadline, on a heavily loaded host. One run each.

| Change | Missed trips |
|---|---|
| New schedule on the flow's only live route | 0 of 430 |
| Add a relay; drain, stop and remove another | 0 of 490 |
| Rotate every relay's key and the planner's in one version | 0 of 123 |
| Revoke a relay and replace its hardware | 0 of 502 |

In the simulator, with 40 ms deadlines and a trip every 5 ms, replacing every relay's key and every link's
schedule missed no trip, on unprotected flows either, with the relays switching 0, 7 and 200 ms apart.
That test hands the version to the relays; the planners do not take part.

A wrong guess: revocation was first "publish another key for the relay". The old relay then kept its
links for about a minute, because a rotation must overlap keys and the two cases look alike.
Revocation is now a removal, which acts at once, and the same test fell from 61 s to 6 s.

## Relays that miss a version

A relay that was unreachable during a schedule change returns with its old schedules, so updated
neighbors keep its links advertised as down until it has the version. That left a gap: a link between
two relays that both missed the version stayed up, and a flow using only such links was admitted
against the new schedule. The ingress of such a flow is itself outdated, so instructions now name the
latest completed version, and an outdated relay applies no grant. Having outdated relays advertise
all their links as down was not built: it would also stop the existing flows, which fit both versions.
