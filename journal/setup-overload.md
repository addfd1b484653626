# Setups past the limit

## Problem

Release 0.2.0 refused 30,000 simultaneous opens within 200 ms on a large idle host. Yet on small hosts and thin links
setups took 3 to 14 s. In `bench leak` on 8 cores, grants fell from over 1,000 a second to about 280 and stayed there,
with cores idle, while the leader stepped down and resumed 30 times in one term.

## The collapse: an expired lease

openraft rejects a write unless a quorum has answered a request sent in the last 300 ms. Congested links delay answers
for longer. The planner took any rejection for a loss of leadership: it dropped every request in progress, every relay
resubmitted, and the leader instructed all unconfirmed flows again, over the same links.

A batch now waits for the lease, for up to 600 ms. Retrying a rejected batch was the alternative, but a later batch can be
accepted in between, and batches must stay in order. The same `bench leak` command then granted 1,270 setups a second for
15 s with no step-down (one run, on 12 cores).

## Queues without a time limit

The only limit was 4,096 opens awaiting a search: 0.13 s at 32,000 a second, but 6 s at 670. Nothing limited the
instructions for a relay behind a thin link. The simulator shows both with 2,000 setups a second
(`lab generate --setups-per-second 2000`; one seed each; latency p50 / p99 in ms):

| `lab simulate` options | Rule | Granted | Grant latency | Overload refusal |
|---|---|---|---|---|
| 24 relays; `--search-time-us 1500 --min-period-us 4000 --max-relay-cell-rate 4000` | Queue length | 7,014 | 6,506 / 13,006 | |
| | The oldest open's age | 3,629 | 1,556 / 4,098 | |
| | **Estimated delay** | 3,586 | 937 / 1,839 | 63 / 99 |
| 12 relays; `--min-period-us 4000 --max-relay-cell-rate 2500` | Queue length (0.2.0) | 13,744 | 1,082 / 6,270 | none |
| | Also a relay that is 500 ms behind but has answered in that time | 12,138 | 183 / 4,857 | 648 / 3,197 |
| | Whether or not it has answered; wider batch spacing | 11,749 | 146 / 3,501 | 768 / 2,547 |
| | **And these refusals overtake instructions** | 11,996 | 144 / 3,184 | 487 / 1,824 |

The age reacts late: at threefold overload, an open that has waited 1 s has 3 s of work behind it. The estimate divides
the opens in progress by the rate of results. The long queue grants more in total because it drains for 13 s after
the 8 s storm. The 0.2.0 row also has that release's schedules.

Alarms were at first refused too, past 2 s. That broke the documented queue of 65,536, and was removed.

## What did not help

| Guess | Result |
|---|---|
| The transport's delay-based window collapses: ignore the delay, filter it by a minimum, scale its target with the round trip, or shrink only a full window | With 12 ms slots, p99 was 2.5 to 4.6 s against 3.2 s |
| Spurious timeouts move traffic to thin alternative routes | Without alternatives one scenario fell from 3.2 to 0.56 s, which convinced me. Three further seeds gave 7.9, 3.9 and 4.2 s against 4.1, 4.6 and 4.4 s. |
| A longer probe timeout | No gain |
| Relays resubmit and back off after a 2 s timeout | Identical results with either changed |

A peer does now leave an alternative as soon as a late acknowledgement proves the cheapest route. Traces of real processes
had about one spurious switch a second for each busy peer; no latency gain was measurable.

## What remains

- On saturated links a refusal still takes a second or two. A relay could refuse by itself at no cost in bandwidth, but it
  cannot know that no earlier attempt was booked.
- On an 8-core host with two of the lab's six cores taken by busy loops, and thin links, 21% of the setups still ended as
  `pending` (one run, before the last two rows above). On 63 hosts, 3,826 opens did, all from the control centers. Neither was traced.
  A candidate is the relay's queue: it is first in, first out with a 5 s timeout, so a long backlog sends only operations about to expire.
