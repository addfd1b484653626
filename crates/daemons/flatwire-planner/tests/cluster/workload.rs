//! The test network, flow requests, and the checks that all tests share.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use flatwire_control::messages::{Operation, OperationResult};
use flatwire_model::{
    EndpointId, FlowChange, FlowClass, FlowId, FlowPut, FlowSpec, Link, NS_PER_MS, NS_PER_S,
    Network, NodeId, PlannerId, Policy, Protection, RelayId, Schedule, Site,
};
use flatwire_planner::{FlowPhase, FlowRecord};

use crate::harness::{Cluster, derive_key};

static NEXT_REQUEST_ID: AtomicU64 = AtomicU64::new(1 << 62);
const RELAY_COUNT: u16 = 8;
/// The home relay of the source of [`create_spec`].
pub(crate) const INGRESS: RelayId = RelayId(1);
/// The home relay of the destination of [`create_spec`].
pub(crate) const EGRESS: RelayId = RelayId(5);

/// Creates a ring in which each relay also links to its second neighbors. Endpoint `i` is on relay `i`.
pub(crate) fn create_network(planner_count: usize, cells_per_slot: u16) -> Network {
    let mut network = Network::default();
    network.policy = Policy::allow_all();
    let site = Site { name: "site".into(), is_control_center: true, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    for index in 0..RELAY_COUNT {
        let relay = network.add_relay(&format!("r{index}"), site).unwrap();
        network.relays[relay.to_index()].public_key =
            derive_key(NodeId::Relay(relay)).to_public_key();
        // Only links limit admission.
        network.relays[relay.to_index()].speed_percent = flatwire_model::MAX_SPEED_PERCENT;
        network.add_endpoint(&format!("e{index}"), &[relay]).unwrap();
    }
    for (index, step) in (0..RELAY_COUNT).flat_map(|index| [(index, 1), (index, 2)]) {
        let relays = [RelayId(index), RelayId((index + step) % RELAY_COUNT)];
        let schedules = [Schedule { cells_per_slot, ..Schedule::default() }; 2];
        network
            .add_link(Link { schedules, ..Link::new(relays, NS_PER_MS, 1_000_000_000) })
            .unwrap();
    }
    [0, 2, 4, 6, 0].into_iter().take(planner_count).for_each(|relay| {
        add_planner(&mut network, RelayId(relay));
    });
    network
}

pub(crate) fn add_planner(network: &mut Network, relay: RelayId) -> PlannerId {
    let id = network.add_planner(&format!("p{}", network.planners.len()), relay).unwrap();
    network.planners[id.to_index()].public_key = derive_key(NodeId::Planner(id)).to_public_key();
    id
}

pub(crate) async fn start_cluster(seed: u64) -> Cluster {
    Cluster::start(create_network(3, 64), seed).await
}

pub(crate) fn create_spec(class: FlowClass) -> FlowSpec {
    FlowSpec {
        source: EndpointId(INGRESS.0.into()),
        destinations: vec![EndpointId(EGRESS.0.into())],
        class,
        deadline_ns: 100 * NS_PER_MS,
        max_message_bytes: 100,
        burst_messages: 1,
        message_interval_ns: NS_PER_S,
        protection: Protection::Full,
    }
}

/// Creates the first attempt of a new process's request.
pub(crate) fn create_put(source: EndpointId, name: &str, change: FlowChange) -> Operation {
    let request_id = Some(NEXT_REQUEST_ID.fetch_add(1, Ordering::Relaxed));
    let put = FlowPut {
        name: name.into(),
        change,
        expected: Default::default(),
        request_id,
        is_sole_home: false,
    };
    Operation::Put { source, put, is_id_ambiguous: false }
}

pub(crate) fn edit_put(mut operation: Operation, edit: impl FnOnce(&mut FlowPut)) -> Operation {
    let Operation::Put { put, .. } = &mut operation else { panic!("{operation:?} is no put") };
    edit(put);
    operation
}

pub(crate) fn create_open_with_spec(name: &str, spec: FlowSpec) -> Operation {
    create_put(spec.source, name, FlowChange::Open(spec))
}

pub(crate) fn create_open(name: &str) -> Operation {
    create_open_with_spec(name, create_spec(FlowClass::Trip))
}

pub(crate) fn create_close(name: &str) -> Operation {
    create_put(EndpointId(INGRESS.0.into()), name, FlowChange::Close(None))
}

#[track_caller]
pub(crate) fn expect_grant(result: OperationResult) -> FlowId {
    let OperationResult::Granted(flow) = result else { panic!("expected a grant, got {result:?}") };
    flow
}

impl Cluster {
    pub(crate) async fn open_flow(&mut self, name: &str) -> FlowId {
        expect_grant(self.run_operation(INGRESS, create_open(name)).await)
    }

    /// Submits all `operations` at once and waits for their results.
    pub(crate) async fn run_operations(
        &mut self,
        operations: impl Iterator<Item = Operation>,
    ) -> Vec<OperationResult> {
        let tokens: Vec<_> =
            operations.map(|operation| self.submit_operation(INGRESS, operation)).collect();
        let mut results = Vec::new();
        for token in tokens {
            results.push(self.wait_for_result(token).await);
        }
        results
    }

    pub(crate) fn read_records(&self, planner: PlannerId) -> Vec<FlowRecord> {
        self.planners[&planner].handle.read_state(|state| state.iter_flows().cloned().collect())
    }

    pub(crate) fn read_leader_records(&self) -> Vec<FlowRecord> {
        self.read_records(self.find_leader().expect("a planner leads"))
    }

    pub(crate) fn list_followers(&self) -> Vec<PlannerId> {
        self.planners.keys().copied().filter(|id| Some(*id) != self.find_leader()).collect()
    }

    /// Checks that within 3 s every planner is trusted and holds exactly the `expected` flows with
    /// no retired route, and that the relays hold the same grants.
    pub(crate) async fn assert_converged(&mut self, expected: impl IntoIterator<Item = FlowId>) {
        self.advance_time(3_000).await;
        let records = self.read_leader_records();
        let flows: BTreeSet<_> = records.iter().map(|record| record.grant.flow).collect();
        assert_eq!(flows, expected.into_iter().collect());
        for (id, planner) in &self.planners {
            assert!(planner.handle.get_status().is_trusted, "planner {id} is not trusted");
            assert!(self.read_records(*id) == records, "planner {id} differs from the leader");
        }
        for relay in [INGRESS, EGRESS] {
            let installed = self.relays[&relay].flows.values().map(|(grant, _)| grant);
            assert!(
                installed.eq(records.iter().map(|record| &record.grant)),
                "relay {relay} differs"
            );
        }
        for record in &records {
            assert_eq!(record.phase, FlowPhase::Active);
            assert!(record.iter_booked_routes().eq(record.grant.iter_routes()));
            assert!(self.relays[&INGRESS].flows[&record.grant.flow].1);
        }
    }
}
