//! Standing circuits in the ledger: their admission, their changes and the release of their routes.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, find_placement};
use flatwire_config::{KeyKind, SecretKey, SignedNetwork};
use flatwire_control::messages::OperationResult;
use flatwire_control::operator::{OperatorReply, OperatorRequest};
use flatwire_model::{
    AdminState, Circuit, EndpointId, FlowClass, FlowId, FlowSpec, Network, Protection, Refusal,
    RelayId, Route,
};
use flatwire_planner::{Backup, Storage};
use rand::{RngExt, SeedableRng};

use crate::disk::Disk;
use crate::harness::Cluster;
use crate::network::{call_leader, create_next_version, create_stage, update_relays};
use crate::workload::*;

/// How long the leader keeps a flow open beside the circuit that replaces it.
pub(crate) const HANDOVER_MS: u64 = 5_000;

/// Returns a circuit whose routes avoid the relay `avoided`.
pub(crate) fn create_circuit(name: &str, spec: FlowSpec, avoided: u16) -> Circuit {
    let network = Arc::new(create_network(3, 16));
    let mut outages = Outages::default();
    let ports = &network.get_relay(RelayId(avoided)).ports;
    outages.directions.extend(ports.iter().flat_map(|&port| [port, port.to_reverse()]));
    let placement = find_placement(&Ledger::new(network), &outages, &spec).unwrap();
    let (bound_ns, legs) = (placement.bound_ns, placement.legs);
    Circuit { name: name.into(), spec, bound_ns, legs, replacements: Vec::new() }
}

fn create_trip(name: &str, avoided: u16) -> Circuit {
    create_circuit(name, create_spec(FlowClass::Trip), avoided)
}

fn create_larger_spec() -> FlowSpec {
    FlowSpec { burst_messages: 2, ..create_spec(FlowClass::Trip) }
}

struct Grid {
    cluster: Cluster,
    key: SecretKey,
}

impl Grid {
    async fn start(circuits: Vec<Circuit>, seed: u64) -> Self {
        let key = SecretKey::generate(KeyKind::Authority);
        let mut network = create_network(3, 16);
        (network.version, network.authority_keys) = (1, vec![key.to_public_key()]);
        network.circuits.set_circuits(circuits);
        Self { cluster: Cluster::start(network, seed).await, key }
    }

    fn sign_circuits(&self, circuits: Vec<Circuit>) -> SignedNetwork {
        create_next_version(&self.cluster, &self.key, |network| {
            network.circuits.set_circuits(circuits)
        })
    }

    async fn run_command(&mut self, request: OperatorRequest) {
        assert_eq!(call_leader(&mut self.cluster, request).await, OperatorReply::Done);
    }

    /// Commits a version, and gives it to the running relays.
    async fn stage_circuits(&mut self, circuits: Vec<Circuit>) {
        let next = self.sign_circuits(circuits);
        self.run_command(create_stage(&next, false)).await;
        update_relays(&mut self.cluster, &next);
        self.cluster.advance_time(100).await;
    }

    async fn complete_version(&mut self) {
        let version = self.cluster.network.version;
        self.run_command(OperatorRequest::CompleteNetwork { version }).await;
    }

    async fn publish_circuits(&mut self, circuits: Vec<Circuit>) {
        self.stage_circuits(circuits).await;
        self.complete_version().await;
    }

    fn list_circuit_flows(&self) -> Vec<FlowId> {
        self.cluster.network.circuits.get_entries().iter().map(|entry| entry.flow).collect()
    }

    fn list_booked_routes(&self) -> Vec<Route> {
        let records = self.cluster.read_leader_records();
        records.iter().flat_map(|record| record.iter_booked_routes().cloned()).collect()
    }

    fn list_sending_routes(&self) -> Vec<Route> {
        let flows = self.cluster.relays[&INGRESS].flows.values();
        let grants = flows.filter(|(_, is_enabled)| *is_enabled).map(|(grant, _)| grant);
        grants.flat_map(|grant| grant.iter_routes().cloned()).collect()
    }

    fn restart_relay(&mut self, relay: RelayId, network: &Arc<Network>) {
        self.cluster.crash_relay(relay);
        let current = std::mem::replace(&mut self.cluster.network, network.clone());
        self.cluster.start_relay(relay);
        self.cluster.network = current;
    }

    /// Checks that the ledger and the relays hold exactly the latest version's circuits.
    async fn assert_only_circuits_remain(&mut self) {
        self.cluster.advance_time(3_000).await;
        self.cluster.assert_converged(self.list_circuit_flows()).await;
        let network = self.cluster.network.clone();
        let mut expected = Ledger::new(network.clone());
        for circuit in network.circuits.iter_circuits() {
            expected
                .book_routes(&circuit.spec, circuit.iter_routes(), Purpose::Restoration)
                .unwrap();
        }
        let leader = &self.cluster.planners[&self.cluster.find_leader().unwrap()].handle;
        let links = leader.read_state(|state| state.get_links().clone());
        for direction in network.iter_directions() {
            assert_eq!(
                links.compute_utilization(direction),
                expected.compute_utilization(direction)
            );
        }
    }
}

fn list_routes(circuit: &Circuit) -> Vec<Route> {
    circuit.iter_routes().cloned().collect()
}

#[tokio::test(start_paused = true)]
async fn open_attaches_to_a_circuit_and_close_is_refused() {
    let mut grid = Grid::start(vec![create_trip("a", 3)], 1).await;
    assert_eq!([grid.cluster.open_flow("a").await], grid.list_circuit_flows()[..]);
    let other = create_open_with_spec("a", create_larger_spec());
    assert_eq!(
        grid.cluster.run_operation(INGRESS, other).await,
        OperationResult::Refused(Refusal::Conflict)
    );
    let result = grid.cluster.run_operation(INGRESS, create_close("a")).await;
    assert!(matches!(result, OperationResult::Refused(Refusal::Policy(_))), "{result:?}");
    grid.assert_only_circuits_remain().await;
}

#[tokio::test(start_paused = true)]
async fn circuit_that_fails_the_admission_test_refuses_its_version() {
    let mut grid = Grid::start(Vec::new(), 1).await;
    let mut late = create_trip("late", 3);
    late.bound_ns /= 20;
    let mut unprotected = create_trip("unprotected", 3);
    unprotected.legs[0].routes[1] = unprotected.legs[0].routes[0].clone();
    let spec = FlowSpec { burst_messages: 100, ..create_spec(FlowClass::Trip) };
    let large = create_circuit("", spec, 3);
    let many = (0..100).map(|index| Circuit { name: format!("c{index}"), ..large.clone() });
    let cases =
        [(vec![late], "deadline"), (vec![unprotected], "protection"), (many.collect(), "capacity")];
    for (circuits, cause) in cases {
        let next = grid.sign_circuits(circuits);
        let reply = call_leader(&mut grid.cluster, create_stage(&next, true)).await;
        let is_explained = |text: &str| text.starts_with("circuit e1/") && text.contains(cause);
        assert!(matches!(&reply, OperatorReply::Refused(text) if is_explained(text)), "{reply:?}");
        let result = Storage::open_backend(Disk::default()).unwrap().initialize(next.get_network());
        assert_eq!(result.is_ok(), cause == "protection");
    }
    grid.assert_only_circuits_remain().await;
}

#[tokio::test(start_paused = true)]
async fn change_books_both_routes_and_waits_only_for_its_own_relays() {
    let (old, new) = (create_trip("a", 3), create_trip("a", 7));
    let mut grid = Grid::start(vec![old.clone()], 1).await;
    grid.stage_circuits(vec![new.clone()]).await;
    let booked = grid.list_booked_routes();
    assert!(old.iter_routes().chain(new.iter_routes()).all(|route| booked.contains(route)));
    for (waiting_relay, expected) in [(EGRESS, &old), (RelayId(7), &new)] {
        grid.run_command(OperatorRequest::OpenLinks {
            version: 2,
            waiting_relays: vec![waiting_relay],
        })
        .await;
        grid.cluster.advance_time(1_000).await;
        assert_eq!(grid.list_sending_routes(), list_routes(expected));
    }
    grid.complete_version().await;
    grid.assert_only_circuits_remain().await;
}

#[tokio::test(start_paused = true)]
async fn removed_routes_stay_booked_until_the_egress_has_the_version() {
    let circuit = create_trip("a", 3);
    let mut grid = Grid::start(vec![circuit.clone()], 1).await;
    let first = grid.cluster.network.clone();
    grid.cluster.crash_relay(EGRESS);
    grid.publish_circuits(Vec::new()).await;
    grid.cluster.advance_time(3_000).await;
    grid.restart_relay(EGRESS, &first);
    grid.cluster.advance_time(3_000).await;
    assert_eq!(grid.list_sending_routes(), []);
    assert_eq!(grid.list_booked_routes(), list_routes(&circuit));

    grid.restart_relay(EGRESS, &grid.cluster.network.clone());
    grid.assert_only_circuits_remain().await;
}

#[tokio::test(start_paused = true)]
async fn old_disks_never_use_released_routes() {
    let (old, new) = (create_trip("a", 3), create_trip("a", 7));
    let mut grid = Grid::start(vec![old.clone(), create_trip("b", 3)], 1).await;
    let first = grid.cluster.network.clone();
    grid.publish_circuits(vec![new.clone()]).await;
    grid.assert_only_circuits_remain().await;
    grid.cluster.list_planners().into_iter().for_each(|id| grid.cluster.crash_planner(id));
    for relay in [INGRESS, EGRESS] {
        grid.restart_relay(relay, &first);
    }
    for _ in 0..3_000 {
        grid.cluster.advance_time(1).await;
        assert_eq!(grid.list_sending_routes(), []);
    }

    // They catch up from their neighbors, the ingress first.
    for (relay, expected) in [(INGRESS, Vec::new()), (EGRESS, list_routes(&new))] {
        let (now_ns, network) = (grid.cluster.get_now_ns(), grid.cluster.network.clone());
        grid.cluster.relays.get_mut(&relay).unwrap().control.handle_network(now_ns, network);
        grid.cluster.advance_time(300).await;
        assert_eq!(grid.list_sending_routes(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn predecessor_of_a_circuit_runs_for_the_handover_and_is_then_closed() {
    let mut grid = Grid::start(vec![create_trip("standing", 3)], 1).await;
    let predecessors =
        [grid.cluster.open_flow("standing").await, grid.cluster.open_flow("online").await];
    let names = ["standing", "online"];
    grid.publish_circuits(names.map(|name| create_circuit(name, create_larger_spec(), 7)).into())
        .await;
    for (name, predecessor) in names.into_iter().zip(predecessors) {
        assert_eq!(grid.cluster.open_flow(name).await, predecessor);
        let open = create_open_with_spec(name, create_larger_spec());
        let flow = expect_grant(grid.cluster.run_operation(INGRESS, open).await);
        assert!(grid.list_circuit_flows().contains(&flow));
    }
    grid.cluster.advance_time(HANDOVER_MS - 1_000).await;
    assert_eq!(grid.list_sending_routes().len(), 8);
    grid.cluster.advance_time(1_000).await;
    grid.assert_only_circuits_remain().await;
}

#[tokio::test(start_paused = true)]
async fn added_home_gets_the_circuits_of_its_source_and_their_predecessors() {
    let create_unprotected =
        |spec| vec![create_circuit("a", FlowSpec { protection: Protection::None, ..spec }, 3)];
    let (mut grid, home) =
        (Grid::start(create_unprotected(create_spec(FlowClass::Trip)), 1).await, RelayId(7));
    grid.publish_circuits(create_unprotected(create_larger_spec())).await;
    let next = create_next_version(&grid.cluster, &grid.key, |network| {
        network.endpoints[INGRESS.to_index()].home_relays.push(home)
    });
    grid.run_command(create_stage(&next, false)).await;
    update_relays(&mut grid.cluster, &next);
    grid.complete_version().await;
    grid.cluster.advance_time(3_000).await;
    assert_eq!(grid.list_sending_routes().len(), 2);
    assert_eq!(grid.cluster.relays[&home].flows, grid.cluster.relays[&INGRESS].flows);
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_circuit_names_the_replaced_circuits_that_are_still_open() {
    let create_version = |burst_messages| {
        let spec = FlowSpec {
            burst_messages,
            max_message_bytes: 500,
            message_interval_ns: 400_000,
            ..create_spec(FlowClass::Trip)
        };
        vec![create_circuit("a", spec, 3)]
    };
    let mut grid = Grid::start(create_version(1), 1).await;
    for burst_messages in 2.. {
        let request = create_stage(&grid.sign_circuits(create_version(burst_messages)), false);
        if let OperatorReply::Refused(cause) = call_leader(&mut grid.cluster, request).await {
            return assert!(cause.contains("replaced circuits"), "{cause}");
        }
        grid.publish_circuits(create_version(burst_messages)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restored_ledger_adopts_the_circuits_of_the_relays() {
    let mut grid = Grid::start(vec![create_trip("moved", 3), create_trip("removed", 3)], 1).await;
    grid.stage_circuits(vec![create_trip("moved", 2), create_trip("staged", 3)]).await;
    let leader = &grid.cluster.planners[&grid.cluster.find_leader().unwrap()].handle;
    let backup = leader.create_backup().unwrap().to_bytes();
    grid.publish_circuits(vec![create_trip("moved", 7), create_trip("added", 7)]).await;

    let latest = SignedNetwork::sign(&grid.cluster.network, &grid.key).unwrap();
    let planners = grid.cluster.list_planners();
    planners.iter().for_each(|&id| grid.cluster.crash_planner(id));
    grid.cluster.disks.clear();
    let disk = grid.cluster.disks.entry(planners[0]).or_default().clone();
    let storage = Storage::open_backend(disk).unwrap();
    storage.restore_backup(Backup::from_bytes(&backup).unwrap(), &latest).unwrap();
    drop(storage);
    planners.iter().for_each(|&id| grid.cluster.start_planner(id));
    grid.assert_only_circuits_remain().await;
}

/// Debug builds also compare the leader's speculative ledger with the applied one after each entry.
#[tokio::test(start_paused = true)]
async fn random_changes_between_faults_never_send_on_a_released_route() {
    for seed in 0..4 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut grid = Grid::start(vec![create_trip("a", 3), create_trip("b", 7)], seed).await;
        let (mut versions, mut crashed) = (vec![grid.cluster.network.clone()], None);
        for _ in 0..12 {
            match random.random_range(0..6) {
                0 | 1 => {
                    let mut circuits = Vec::new();
                    for name in ["a", "b", "c"] {
                        let avoided = [0, 2, 3, 7][random.random_range(0..4)];
                        circuits
                            .extend(random.random_bool(0.7).then(|| create_trip(name, avoided)));
                    }
                    grid.stage_circuits(circuits).await;
                    versions.push(grid.cluster.network.clone());
                }
                2 => grid.complete_version().await,
                3 => match crashed.take() {
                    Some(relay) => grid.cluster.start_relay(relay),
                    None => grid
                        .cluster
                        .crash_relay(*crashed.insert(RelayId([3, 7][random.random_range(0..2)]))),
                },
                _ => grid.restart_relay(INGRESS, &versions[random.random_range(0..versions.len())]),
            }
            for _ in 0..random.random_range(1..120) {
                grid.cluster.advance_time(10).await;
                if grid.cluster.find_leader().is_some() {
                    let booked = grid.list_booked_routes();
                    assert!(
                        grid.list_sending_routes().iter().all(|route| booked.contains(route)),
                        "seed {seed}"
                    );
                }
            }
            let (now_ns, network) = (grid.cluster.get_now_ns(), grid.cluster.network.clone());
            grid.cluster.relays.get_mut(&INGRESS).unwrap().control.handle_network(now_ns, network);
        }
        crashed.into_iter().for_each(|relay| grid.cluster.start_relay(relay));
        grid.complete_version().await;
        // A circuit that was removed and added again between two completions has a predecessor.
        grid.cluster.advance_time(HANDOVER_MS).await;
        grid.assert_only_circuits_remain().await;
    }
}

fn create_burst_circuit(burst_messages: u32) -> Circuit {
    create_circuit("a", FlowSpec { burst_messages, ..create_spec(FlowClass::Trip) }, 3)
}

#[tokio::test(start_paused = true)]
async fn every_replaced_circuit_is_released_after_an_outage_of_all_planners() {
    let mut grid = Grid::start(vec![create_burst_circuit(1)], 1).await;
    let mut flows = grid.list_circuit_flows();
    for burst_messages in [2, 3] {
        grid.publish_circuits(vec![create_burst_circuit(burst_messages)]).await;
        flows.extend(grid.list_circuit_flows());
        grid.cluster.assert_converged(flows.clone()).await;
    }
    let planners = grid.cluster.list_planners();
    planners.iter().for_each(|&id| grid.cluster.crash_planner(id));
    grid.cluster.advance_time(2 * HANDOVER_MS).await;
    planners.iter().for_each(|&id| grid.cluster.start_planner(id));
    grid.cluster.advance_time(HANDOVER_MS + 2_000).await;
    grid.assert_only_circuits_remain().await;
}

#[tokio::test(start_paused = true)]
async fn replaced_circuit_stays_while_a_failure_makes_its_successor_worse() {
    let spec = FlowSpec { protection: Protection::None, ..create_spec(FlowClass::Trip) };
    let mut grid = Grid::start(vec![create_circuit("a", spec.clone(), 3)], 1).await;
    let predecessor = grid.list_circuit_flows()[0];
    let spec = FlowSpec { destinations: vec![EndpointId(3)], ..spec };
    grid.publish_circuits(vec![create_circuit("a", spec, 7)]).await;
    grid.cluster.crash_relay(RelayId(3));
    grid.cluster.advance_time(3 * HANDOVER_MS).await;
    assert!(grid.cluster.relays[&INGRESS].flows.contains_key(&predecessor));
    grid.cluster.start_relay(RelayId(3));
    grid.cluster.advance_time(HANDOVER_MS + 3_000).await;
    let records = grid.cluster.read_leader_records();
    assert!(records.iter().map(|record| record.grant.flow).eq(grid.list_circuit_flows()));
}

#[tokio::test(start_paused = true)]
async fn circuit_keeps_its_routes_until_the_new_ones_are_in_service() {
    let (old, new) = (create_trip("a", 3), create_trip("a", 7));
    let mut grid = Grid::start(vec![old.clone()], 1).await;
    grid.cluster.crash_relay(RelayId(3));
    grid.publish_circuits(vec![new.clone()]).await;
    for _ in 0..3_000 {
        grid.cluster.advance_time(1).await;
        assert_eq!(grid.list_sending_routes(), list_routes(&old));
    }
    grid.cluster.start_relay(RelayId(3));
    grid.cluster.advance_time(3_000).await;
    assert_eq!(grid.list_sending_routes(), list_routes(&new));
    grid.assert_only_circuits_remain().await;
}

async fn assert_refused(cluster: &mut Cluster, next: &SignedNetwork, cause: &str) {
    let reply = call_leader(cluster, create_stage(next, false)).await;
    assert!(matches!(&reply, OperatorReply::Refused(text) if text.contains(cause)), "{reply:?}");
}

#[tokio::test(start_paused = true)]
async fn version_that_replaces_a_circuit_by_an_equal_one_is_refused() {
    let mut grid = Grid::start(vec![create_trip("a", 3)], 1).await;
    let next = create_next_version(&grid.cluster, &grid.key, |network| {
        network.circuits.set_circuits([]);
        network.circuits.set_circuits([create_trip("a", 3)]);
    });
    assert_refused(&mut grid.cluster, &next, "replaced by an equal one").await;
}

#[tokio::test(start_paused = true)]
async fn circuits_count_toward_max_flows_with_the_online_flows() {
    let mut grid = Grid::start(Vec::new(), 1).await;
    grid.cluster.open_flow("online").await;
    let sign_version = |names: &[&str]| {
        create_next_version(&grid.cluster, &grid.key, |network| {
            network.policy.rules[0].max_flows = Some(2);
            network.circuits.set_circuits(names.iter().map(|name| create_trip(name, 3)));
        })
    };
    let (excessive, permitted) = (sign_version(&["a", "b"]), sign_version(&["a", "online"]));
    assert_refused(&mut grid.cluster, &excessive, "max_flows").await;
    grid.run_command(create_stage(&permitted, false)).await;
}

#[tokio::test(start_paused = true)]
async fn drain_names_a_flow_whose_other_home_is_dead() {
    let mut grid = Grid::start(Vec::new(), 1).await;
    let next = create_next_version(&grid.cluster, &grid.key, |network| {
        network.endpoints[EGRESS.to_index()].home_relays.push(RelayId(7));
    });
    grid.run_command(create_stage(&next, false)).await;
    update_relays(&mut grid.cluster, &next);
    grid.complete_version().await;
    grid.cluster.advance_time(100).await;
    grid.cluster.open_flow("a").await;
    let next = create_next_version(&grid.cluster, &grid.key, |network| {
        network.relays[EGRESS.to_index()].state = AdminState::Draining;
    });
    grid.run_command(create_stage(&next, false)).await;
    update_relays(&mut grid.cluster, &next);
    grid.complete_version().await;
    for expected in [vec![], vec!["e1/a".to_owned()]] {
        grid.cluster.advance_time(2_000).await;
        let reply = call_leader(&mut grid.cluster, OperatorRequest::ListFlowsToDrain).await;
        assert_eq!(
            reply,
            OperatorReply::Flows { flow_count: expected.len() as u64, names: expected }
        );
        grid.cluster.crash_relay(RelayId(7));
    }
}
