# Console

## The constraint

Monitoring has to fit inside cells. A 2 Mbit/s link guarantees control traffic a sixteenth of its payload,
about 13 kB/s, and all of a control center's queries may share one such link. The default limit is
therefore 96 kbit/s. It counts bytes, not requests, because a report grows with the relay's links and with
the list of down links, which is longest during an outage. Four separate buckets keep browsers from
starving the polling that alerts depend on.

## Where flows are filtered

The first two options were rejected on estimates, and not built.

| Option | Cost at 100,000 flows |
|---|---|
| Copy the ledger with the existing flow listing | At about 100 bytes a grant, 10 MB: 14 minutes of the whole limit, and 2,000 setups a second outrun it |
| One scan at the leader | One small reply, but the thread that sequences repairs scans every flow at once |
| Scans of 8,192 flows at the leader (chosen) | 13 round trips |

A follower would take the work off the leader, but the console would then have to prove it current. Each
step carries the rank of the 50th row so far, so later steps return only rows that displace one.

## Freshness

Against the mock overlay in virtual time, the first cycle over 1,000 relays and their reservations ends
between 60 and 70 s. That is too slow to detect a crash, so reachability is computed from the flooded link
state, which the local relay has anyway. In the same test a crash shows within 2 s and a restart within 4 s.
Unreachable relays are not polled, so their timeouts occupy none of the 32 query slots.

A sample's value is private and readable only before its expiry time. Metrics omit a stale series instead
of repeating its last value, which would look like a quiet, healthy relay.

## Mistakes

- The first flow state tested only whether a route's links were advertised as down. When a whole site
  fails, no relay is left to advertise its internal links, so a flow inside the site stayed `protected`.
  The screenshot at 1,000 relays prompted the check: it listed such links as `unknown`. A route now also
  needs an ingress that the leader can reach, and the browser test crashes a whole site. Before the fix,
  that test showed 1 of 3 flows as protected on real processes when all 3 were down.
- `increase()` misses the first gateway alarm of a kind, because that alarm creates the series. The rule
  also fires for a series that did not exist 5 minutes earlier, and so also when a gateway with earlier
  alarms is first scraped.
- The screenshots showed that selecting a relay on a zoomed map highlighted it off screen. The map now pans.

## Not measured

The console has not run against 1,000 real relays. The 128-byte allowance per query is an estimate, and the
time that one scan step takes on the leader was not benchmarked.
