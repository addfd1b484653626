//! Flows that were admitted under the rules of format version 1.

use flatwire_admission::{check_bound, version_1};
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

/// `plan --dry-run` of release 0.3.0 prints terms with this sum for the same links and budgets.
#[test]
fn the_former_bound_is_reproduced() {
    let mut network = create_network(&[(0, 1, 1_000), (1, 2, 1_000)]);
    network.links[0].min_latency_ns = 750 * NS_PER_US;
    let mut grant =
        admit_flow(&mut create_ledger(&network), &create_spec(0, 2, Protection::None)).unwrap();
    grant.legs[0].routes = vec![create_chain_route(0, &[13_500 * NS_PER_US, 14 * NS_PER_MS], 0)];
    assert_eq!(version_1::compute_delay_ns(&network, &grant) / NS_PER_US, 37_254);
}

#[test]
fn a_grant_that_kept_its_bound_still_does() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut network = create_network(&Vec::from_iter((0..16).map(|index| (index, index + 1, 0))));
    let mut grant =
        admit_flow(&mut create_ledger(&network), &create_spec(0, 1, Protection::None)).unwrap();
    for _ in 0..5_000 {
        for link in &mut network.links {
            link.latency_ns = random.random_range(0..20 * NS_PER_MS) >> random.random_range(0..12);
            let spread_ns = link.latency_ns >> random.random_range(0..30);
            link.min_latency_ns = link.latency_ns - spread_ns;
            link.capacity_bps = 1_000_000_000 >> random.random_range(0..10);
            link.schedules[0].period_us = random.random_range(250..50_000);
        }
        // Each route is charged the other's age uncertainty.
        let routes = [0, 8].map(|first_relay| {
            create_chain_route(first_relay, &vec![NS_PER_MS; random.random_range(1..=8)], 0)
        });
        grant.legs[0].routes = routes.into();
        grant.bound_ns = version_1::compute_delay_ns(&network, &grant);
        assert_eq!(check_bound(&network, &grant), Ok(()));
    }
}

#[test]
fn a_schedule_without_room_for_the_largest_record_did_not_cover_its_demand() {
    let (mut network, spec) = (create_network(&[(0, 1, 0)]), create_spec(0, 1, Protection::None));
    let (ledger, route) = (create_ledger(&network), create_chain_route(0, &[NS_PER_MS], 0));
    // The record has 142 bytes, and the slots guarantee 482 and 481.
    for (cell_bytes, is_covered) in [(543, true), (542, false)] {
        network.links[0].schedules[0].cell_bytes = cell_bytes;
        let mut next = version_1::create_ledger(network.clone().into());
        next.overbook_routes(&spec, [&route]).unwrap();
        let result = version_1::check_network(&ledger, &next, &network, std::iter::empty());
        assert_eq!(result.is_ok(), is_covered);
    }
}
