# Faults of the client API

**Found.** By model testers. Each row is a bug of its own.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A client with over 65,536 flows never reconnected | Its claims overflowed the request queue | The queue also holds the 131,072 claims that a relay accepts | `request_queue_takes_the_most_claims_of_a_reconnect` |
| Lists delayed another endpoint's trip open | Pages shared one queue with grants, without a limit | Pages have the lowest priority, and an endpoint has at most 4 lists at the planners | `one_endpoint_has_at_most_4_lists_at_the_planner` |
| A half-close dropped a reply | The stream ended with the last request | It ends with the last reply | `operation_before_a_half_close_gets_its_reply` |
| A default channel of gRPC's C library was reset | The HTTP/2 server refuses the `%` in its `:authority` | The Unix listener replaces that character | The unit test of `api/authority.rs` in the relay |
| Paced sends were rejected | One sleep on a slewed clock | `wait_for_capacity` checks again | `wait_for_capacity_outlasts_a_fast_runtime_clock` |
| A cancelled open fenced a later sender (C4) | The late grant still started a session | Dropping the future cancels that start | `cancelled_open_does_not_fence_a_later_sender` |
| One home given twice showed `protected` (C5) | Homes were told apart by index | The second attachment to a relay is refused | `one_home_given_twice_does_not_protect_a_flow` |
| `attach_flow` took 4 s (C8) | It waited for a silent home to be disconnected | 400 ms of silence suffice | `attach_does_not_wait_4_s_for_a_silent_home` |
| A repeated open lost receipts (C13) | A new claim deleted the previous one's messages | The previous claim is kept for its receipts | `replaced_sender_still_gets_its_receipts` |
| A 5 MiB name disconnected the client (C14) | It exceeded the batch limit | The library refuses it | `oversized_name_is_refused_at_once` |
| A closed client's flow stayed `protected` (C15) | The state came from the stopped core | It has no state | `flow_of_a_closed_client_has_no_state` |

The tests are in `crates/tools/flatwire/tests/client_api.rs` and `crates/core/flatwire-edge/tests/delivery/`.
The testers' scripts for the C rows were lost, so their tests are reconstructions from the descriptions.

**Cost.** A flow starts `degraded` or `down` sooner if a home is silent.
