# 23.90: new flows took a flapping link although a detour fitted them

- **Found by** a model tester, on real processes, before the release of 0.15.0. It was a regression: 10 of 10 opens took the link, and none with 0.14.0.
- **Cause.** [Change 3](../leader-under-flapping-links.md) reuses routes across a flapping link if their own search found no detour. That search may have failed only for its flow's short deadline, or because a link of the detour was out of service.
- **Fix.** Such routes serve no flow with a longer deadline or less traffic, and the return of any stable link outdates them.
- **Tests.** `routes_across_a_flapping_link_are_not_reused_for_a_less_demanding_flow` and `routes_across_a_flapping_link_are_outdated_by_the_return_of_any_stable_link`.
- **Cost.** Not timed. It can take back a part of change 3, which together with change 4 saved a tenth of the searches for opens.
- **Remains.** A detour that was full, or flapped too, gets its next search only after 63 opens or when the link stops flapping.
