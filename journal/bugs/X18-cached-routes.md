# X18: an emptied grid admitted a third fewer flows

- **Found by** the check `capacity_leak`, in 10 of 51 fault plans of release 0.11.0. The check was right, and is unchanged.
- **Cause.** No capacity leaked. The [route cache](../lean-leader.md#reusing-routes) reused one pair of routes until its links were full, starting with the pair of the last earlier flow.
  The plans' grid has three transit relays. After the pairs (t1, t3) and (t3, t1), only t2 is left, which is no disjoint pair: 44 flows where 66 fit. One counter for all opens also sent an arbitrary one to a search.
- **Fix.** An open gets a search if the cached links are idle, or if the utilization of their fullest has changed by a tenth since the last search. Each entry counts its own 63 reuses. An emptied grid then makes the choices of a new one.
- **Tests.** `emptied_grid_admits_as_many_flows_as_a_new_one` and `detour_that_is_still_in_use_is_not_reused_until_it_is_full`. Without the two rules, both count 44 flows.

## Options

The plans' grid and probe flows, in the admission crate alone. Each row has 682 runs: an empty cache or one of 30 pairs at the start, and 22 phases of the counter. No row has the rule for idle links, so they show what a loaded grid can do.

| Rule | Searched | New grid | Least, by the first pair |
|---|---|---|---|
| Always search (0.10.0) | 100% | 65 | 65 |
| Reuse whatever fits (0.11.0) | 6% | 66 | 43 |
| Reuse below 70% utilization | 28% | 66 | 48 |
| Above 70%, search at each change of 0.05 | 16% | 66 | 48 |
| Search at each change of 0.2 | 16% | 60 | 52 |
| **Search at each change of 0.1** | 21% | 65 | 55 |

Three other flow sizes gave the same order, with a least count of 82 to 91% of the new grid's under the chosen rule, against 65% before.

The cost on planned grids, with the short-lived flows of seeds 71 and 72:

| | Hits, before and after | Refused: always search, before, after |
|---|---|---|
| 100 relays | 80%, 79% | 0, 0, 0 |
| 100 relays, four times the setups | 77%, 75% | 754, 785, 785 |
| 400 relays | 70%, 69% | 0, 0, 0 |
| 400 relays, four times the setups | 58%, 57% | 6,870, 7,043, 6,974 |

**Wrong guesses.** That links left service during the count, or that a repair's hold outlived its flow. My first version ended an entry at its search, so all opens of a busy pair searched until that result committed.

**Remains.** Admission is greedy, so the count on a loaded grid still depends on the order of the flows.

## The remainder: concurrent opens

- **Cause.** On idle links only the first open searched. The others took the entry of the closed flows until that search had committed, where a new grid has no entry and searches for each.
- **Fix.** Once an open has found an entry's links idle, every open searches until the next grant replaces the entry.
- **Test.** `emptied_grid_admits_as_many_concurrent_opens_as_a_new_one` fills and empties the grid three times for each size of a burst.
- **Cost.** The searches of one commit's time, for a pair of homes whose links carry nothing.

| Opens in a burst | 1 | 2 | 4 | 8 | 16 | 30 | 70 |
|---|---|---|---|---|---|---|---|
| Before: the new grid, and the least of two refills | 66, 66 | 65, 65 | 66, **61** | 66, 66 | 66, **65** | 66, 66 | 65, **49** |
| Search after idle links (chosen): all three fills | 66 | 65 | 66 | 66 | 66 | 66 | 65 |
| Also after each change of 0.1: all three fills | 66 | 65 | 62 | 63 | 65 | 64 | 65 |

So more searches are no gain in themselves, and "always search" was not taken. The independent check's probes are sequential, and its one new grid with 44 flows is not reproduced. That is the count with one transit relay out of service, and that host stalled for 69 ms.

## The 44 flows of release 0.14.0: a certificate, and no leak

`check_capacity_leak` counted 44 flows against 65 in `proxies` and in the rolling upgrades. Those are the plans that publish a certificate for every endpoint.
From cluster version 5 on, the routes of such an endpoint's flows [leave time for the frames](../frames-in-the-bound.md), so their budgets are shorter and take more of a link. One grid of release 0.14.0, with no proxy and no fault:

| Network version | New | Unchanged, published again | With the certificate | Without it again |
|---|---|---|---|---|
| Probe flows | 65 | 65 | **44** | 65 |

- **Wrong guesses.** The route cache, since its fault also gave 44; a leaked booking of the frames, although the refusal named a link; links that still counted as flapping after the restarts.
- **The check was wrong,** since it compared two different networks. These plans now compare the emptied grid with a new one that has the same certificate. It stays a timing check, because a stall during the probe can take a relay out of service.
  `emptied_grid_with_a_certificate_admits_as_many_flows_as_a_new_one` asserts the same in virtual time.
- **Open.** The third is also lost where no proxy runs (`certificate_without_a_proxy_does_not_lower_the_flow_count`). The leader cannot know that none will: a client may move behind a proxy after its flows are admitted,
  and routes without that time then let its messages expire ([X21](X21-frames-outside-the-bound.md)). A fix needs the proxies in the signed network, which is a new setting. It was not built.
