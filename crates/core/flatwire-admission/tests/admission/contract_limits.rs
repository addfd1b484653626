//! Contracts at and past the limits of their fields.

use flatwire_admission::{MAX_BURST_MESSAGES, validate_spec};
use flatwire_model::*;

use crate::routes::create_parallel_paths;
use crate::support::*;

#[test]
fn rate_that_never_refills_the_burst_is_refused() {
    let mut spec = FlowSpec { burst_messages: 3, ..create_spec(0, 1, Protection::Full) };
    spec.message_interval_ns = MAX_REFILL_NS / 3;
    assert_eq!(validate_spec(&create_parallel_paths(2), &spec), Ok(()));
    spec.message_interval_ns += 1;
    let error = validate_spec(&create_parallel_paths(2), &spec).unwrap_err().to_string();
    assert!(error.contains("peak_messages_per_second must exceed 9.513e-10"), "{error}");
}

/// Tests check integer overflow, so a wrapped intermediate value panics.
#[test]
fn extreme_contracts_are_refused_or_booked_and_released_exactly() {
    let mut network = create_parallel_paths(2);
    let schedule = Schedule { cells_per_slot: 32, ..Schedule::default() };
    network.links.iter_mut().for_each(|link| link.capacity_bps = 10_000_000_000);
    network.iter_directions().for_each(|direction| network.set_schedule(direction, schedule));
    let (mut ledger, mut admitted_count) = (create_ledger(&network), 0);
    for burst_messages in [0, 1, 3, MAX_BURST_MESSAGES, u32::MAX] {
        let longest_ns = MAX_REFILL_NS / u64::from(burst_messages.max(1));
        for message_interval_ns in [0, 1, 1_000, NS_PER_S, longest_ns, u64::MAX] {
            for max_message_bytes in [0, 1, MAX_MESSAGE_BYTES, u32::MAX] {
                for deadline_ns in [0, 1, 40 * NS_PER_MS, u64::MAX] {
                    let spec = FlowSpec {
                        deadline_ns,
                        max_message_bytes,
                        burst_messages,
                        message_interval_ns,
                        ..create_spec(0, 1, Protection::Full)
                    };
                    let Ok(grant) = admit_flow(&mut ledger, &spec) else { continue };
                    admitted_count += 1;
                    let direction = grant.legs[0].routes[0].paths[0].hops[0].direction;
                    assert!(ledger.compute_utilization(direction) > 0.0, "{spec:?}");
                    assert!(ledger.compute_hold_ns(&spec, grant.iter_routes()) > grant.bound_ns);
                    ledger.release_routes(&spec, grant.iter_routes());
                    assert_eq!(ledger.get_booked_bytes_per_second(direction), 0, "{spec:?}");
                }
            }
        }
    }
    assert!(admitted_count >= 8, "only {admitted_count} contracts were admitted");
}
