//! Changes of the cluster version and of the pre-shared key, which the ends of a link learn at different times.

use std::sync::Arc;

use flatwire_crypto::SymmetricKey;
use flatwire_model::{ClusterVersion, LinkId, Network, PortIndex, Schedule};
use flatwire_proto::SuiteId;

use crate::harness::{Harness, MS, create_line};

/// A cluster version, and the seed of a pre-shared key.
type Requirement = (ClusterVersion, Option<u8>);

const VERSION_1: Requirement = (ClusterVersion::V1, None);
const VERSION_2: Requirement = (ClusterVersion::V2, None);
const VERSION_3: Requirement = (ClusterVersion::V3, None);
const VERSION_4: Requirement = (ClusterVersion::V4, None);
const VERSION_5: Requirement = (ClusterVersion::V5, None);
const KEY_1: Requirement = (ClusterVersion::V2, Some(1));
const KEY_2: Requirement = (ClusterVersion::V2, Some(2));
const CHANGES: [[Requirement; 2]; 14] = [
    [VERSION_3, VERSION_5],
    [VERSION_4, VERSION_5],
    [(ClusterVersion::V4, Some(1)), (ClusterVersion::V5, Some(1))],
    [VERSION_1, VERSION_4],
    [VERSION_3, VERSION_4],
    [(ClusterVersion::V3, Some(1)), (ClusterVersion::V4, Some(1))],
    [VERSION_1, VERSION_3],
    [VERSION_2, VERSION_3],
    [KEY_1, (ClusterVersion::V3, Some(1))],
    [VERSION_1, VERSION_2],
    [VERSION_1, KEY_1],
    [VERSION_2, KEY_1],
    [KEY_1, KEY_2],
    [KEY_1, VERSION_2],
];

fn to_suite((cluster_version, seed): Requirement) -> SuiteId {
    let pre_shared_key = seed.map(|seed| SymmetricKey::from_bytes([seed; 32]).to_pre_shared_id());
    SuiteId { cluster_version, pre_shared_key }
}

fn create_network(requirement: Requirement, latency_ns: u64) -> Network {
    let mut network =
        create_line(2, Schedule { period_us: 4_000, ..Schedule::default() }, 2_000_000);
    (network.links[0].latency_ns, network.links[0].min_latency_ns) = (latency_ns, latency_ns);
    SuiteId {
        cluster_version: network.cluster_version,
        pre_shared_key: network.links[0].pre_shared_key,
    } = to_suite(requirement);
    network
}

fn set_requirement(harness: &mut Harness, relay: usize, requirement: Requirement) {
    let network = create_network(requirement, harness.network.links[0].latency_ns);
    harness.nodes[relay].exchange.handle_network(Arc::new(network));
}

fn set_keys(harness: &mut Harness, relay: usize, seeds: &[u8]) {
    let keys = seeds.iter().map(|&seed| SymmetricKey::from_bytes([seed; 32])).collect();
    harness.nodes[relay].exchange.set_pre_shared_keys([(LinkId(0), keys)].into());
}

/// Starts two relays that have `requirements` and the keys with `seeds`.
fn start_pair(requirements: [Requirement; 2], seeds: [&[u8]; 2], latency_ns: u64) -> Harness {
    let mut harness = Harness::new(create_network(VERSION_1, latency_ns));
    for relay in [0, 1] {
        set_requirement(&mut harness, relay, requirements[relay]);
        set_keys(&mut harness, relay, seeds[relay]);
    }
    harness.run_for(6_000 * MS);
    harness
}

fn assert_suite(harness: &Harness, expected: Requirement) {
    for node in &harness.nodes {
        assert_eq!(node.exchange.get_established_suite(PortIndex(0)), Some(to_suite(expected)));
    }
}

#[test]
fn change_loses_no_record_while_one_end_lacks_the_version() {
    for ([old, new], updated_relay) in
        CHANGES.into_iter().flat_map(|change| [(change, 0), (change, 1)])
    {
        let mut harness = start_pair([old; 2], [&[1, 2]; 2], MS);
        assert_suite(&harness, old);
        harness.nodes.iter_mut().for_each(|node| node.state_changes.clear());
        set_requirement(&mut harness, updated_relay, new);
        // This outlasts the sessions of the old suite.
        harness.send_stream(&[1, 0], 0..700, 100 * MS);
        set_requirement(&mut harness, 1 - updated_relay, new);
        let bound_ns = harness.send_stream(&[1, 0], 700..750, 100 * MS);
        harness.assert_delivered(0, 750, bound_ns);
        assert_suite(&harness, new);
        assert!(
            harness.nodes.iter().all(|node| node.state_changes.is_empty()),
            "{old:?} to {new:?}"
        );
    }
}

/// The round trip of the long link spans several initiations.
#[test]
fn relay_that_missed_a_change_connects() {
    for ([old, new], latency_ns) in
        CHANGES.into_iter().flat_map(|change| [(change, MS), (change, 150 * MS)])
    {
        for requirements in [[old, new], [new, old], [old, old]] {
            start_pair(requirements, [&[1, 2]; 2], latency_ns).assert_in_service(0, 1);
        }
    }
}

#[test]
fn link_that_lists_a_key_never_runs_without_one() {
    let cases: [(_, [&[u8]; 2]); _] = [
        ([KEY_1, KEY_1], [&[], &[]]),
        ([KEY_1, KEY_1], [&[1], &[2]]),
        ([KEY_1, VERSION_2], [&[1], &[]]),
        ([VERSION_1, KEY_1], [&[], &[1]]),
    ];
    for (requirements, seeds) in cases {
        assert_eq!(start_pair(requirements, seeds, MS).get_statistics(1, 0).received_cells, 0);
    }
    let mut harness = start_pair([VERSION_2; 2], [&[], &[1]], MS);
    set_requirement(&mut harness, 1, KEY_1);
    harness.run_for(3_500 * MS);
    assert!(!harness.get_statistics(1, 0).state.is_in_service());
}

#[test]
fn outdated_session_does_not_resume_after_an_outage() {
    // The requirement changes during the outage, or just before it.
    for (updated_relay, cut_ms) in [(0, 500), (1, 500), (0, 0), (1, 0)] {
        let mut harness = start_pair([VERSION_2; 2], [&[]; 2], MS);
        set_keys(&mut harness, updated_relay, &[1]);
        (0..2).for_each(|relay| harness.get_channel(relay, 1 - relay).loss_rate = 1.0);
        harness.run_for(cut_ms * MS);
        set_requirement(&mut harness, updated_relay, KEY_1);
        harness.run_for(200 * MS);
        (0..2).for_each(|relay| harness.get_channel(relay, 1 - relay).loss_rate = 0.0);
        let count_cells = |harness: &Harness| {
            harness.get_statistics(updated_relay, 1 - updated_relay).received_cells
        };
        let cell_count = count_cells(&harness);
        harness.run_for(2_000 * MS);
        assert_eq!(count_cells(&harness), cell_count);
    }
}

#[test]
fn key_that_arrives_after_its_version_is_used_within_seconds() {
    for (late_relay, delay_ms) in
        [0, 1].into_iter().flat_map(|relay| [(relay, 500), (relay, 3_000)])
    {
        let mut harness = start_pair([KEY_1; 2], [&[1]; 2], MS);
        set_keys(&mut harness, 1 - late_relay, &[1, 2]);
        (0..2).for_each(|relay| set_requirement(&mut harness, relay, KEY_2));
        harness.run_for(delay_ms * MS);
        set_keys(&mut harness, late_relay, &[1, 2]);
        harness.run_for(7_000 * MS);
        assert_suite(&harness, KEY_2);
    }
}
