# 14.1: an endpoint's repeated opens cancel each other without end

- **Found by** a model tester, with `repeated_opens_cancel_each_other_without_end`. After an outage of 18 s, none of 450 opens was ever granted.
- **Cause.** Each open that timed out made the client's next attempt raise the endpoint's floor, which made all its other puts stale and aborted their flows.
  With more than one timeout in the time of a grant, every open timed out again.
- **Fix,** in the library's `abandoned_puts.rs`. A put that repeats the only abandoned one asks for no cancellation, since its own answer raises the name's revision. Older puts ask for none either.
  Where a cancellation is needed, it waits until each put that the previous one made stale has had another attempt answered. No format changes.
- **Options that lost,** by reasoning; none was built. The first rule alone leaves the livelock to an application that follows each `pending` with a new name. A list of cancelled names in each put needs a new request in the API and the
  control protocol, and grows with the outage. A no-op put for each abandoned name holds back the opens that a relay can answer without a planner.
- **Tests.** `repeated_opens_are_granted_after_an_outage`, `cancellations_of_abandoned_opens_starve_no_other` and `put_cancels_unless_it_repeats_the_only_abandoned_one`.
- **A wrong guess.** The first versions of the two outage tests passed without the fix, since the harness granted an open before the next cancellation. They now slow the searches, and fail with 62 and 65 of 1,500 grants.
- **Cost.** A put that needs a second cancellation within one attempt of the first waits for that attempt. A plain gRPC client that sets `cancels_puts` after every timeout still has the bug.

## The starvation of a change of one name

[The earlier fix](same-name-starvation.md) left two limits.

| Limit | Fix | Test |
|---|---|---|
| A reservation lasted 1 s, so a more distant client never used it | It lasts twice the time between the client's two stale attempts, and 1 to 5 s | `requests_of_a_nearer_process_for_the_same_name_starve_no_change`, now also at 1.5 s |
| A competitor with the same refused change shared the reservation | Attempts with one request identifier reserve the name for that request | `nearer_process_that_repeats_the_same_refused_change_starves_no_request` |

The second limit remains for a gRPC client that sends no request identifier.
