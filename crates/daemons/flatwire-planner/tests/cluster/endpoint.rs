//! A real dual-homed client and the edges of its home relays, joined to a [`Cluster`].

use std::collections::BTreeMap;

use flatwire_control::EdgeInput;
use flatwire_control::messages::{Instruction, OperationResult, OperationToken};
use flatwire_edge::{ConnectionId, Edge, EdgeOutput};
use flatwire_flow::api::{ClientRequest, RequestId};
use flatwire_flow::{EndpointConfig, EndpointCore, EndpointEvent, EndpointOutput, OperationError};
use flatwire_model::{FlowClass, FlowId, FlowSpec, NS_PER_MS, NS_PER_S, Protection, RelayId};

use crate::harness::Cluster;
use crate::workload::{EGRESS, INGRESS, create_network};

const HOME_RELAYS: [RelayId; 2] = [INGRESS, RelayId(3)];

pub(crate) struct Home {
    /// A paused home leaves the client's requests in its socket buffer.
    pub is_paused: bool,
    relay: RelayId,
    pub edge: Edge,
    pub requests: Vec<ClientRequest>,
    /// Maps the cluster's tokens to the edge's.
    tokens: BTreeMap<OperationToken, OperationToken>,
}

pub(crate) struct TestEndpoint {
    pub cluster: Cluster,
    pub homes: [Home; 2],
    /// The destination of the next open.
    pub destination: String,
    pub core: EndpointCore,
}

impl TestEndpoint {
    /// Starts a cluster in which the endpoint has a quota of one flow.
    pub(crate) async fn start(seed: u64) -> Self {
        Self::start_with_quota(seed, Some(1)).await
    }

    pub(crate) async fn start_with_quota(seed: u64, max_flows: Option<u32>) -> Self {
        let mut network = create_network(3, 64);
        network.policy.rules[0].max_flows = max_flows;
        network.endpoints[INGRESS.to_index()].home_relays = HOME_RELAYS.into();
        let cluster = Cluster::start(network, seed).await;
        let now_ns = cluster.get_now_ns();
        Self::connect(cluster, now_ns).await
    }

    /// Replaces the client with a new process, which has no record of earlier requests.
    pub(crate) async fn restart(self) -> Self {
        let now_ns = self.cluster.get_now_ns();
        Self::connect(self.cluster, now_ns).await
    }

    /// Like [`Self::restart`], and returns the first home with the requests in its socket buffer.
    pub(crate) async fn restart_with_paused_home(self) -> (Self, Home) {
        let [home, _] = self.homes;
        let now_ns = self.cluster.get_now_ns();
        (Self::connect(self.cluster, now_ns).await, home)
    }

    async fn connect(cluster: Cluster, now_ns: u64) -> Self {
        let config = EndpointConfig::new(format!("e{}", INGRESS.0), HOME_RELAYS.len(), false);
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&now_ns.to_le_bytes());
        let mut core = EndpointCore::new(now_ns, config, seed);
        (0..HOME_RELAYS.len()).for_each(|index| core.handle_connected(now_ns, index));
        let homes = HOME_RELAYS.map(|relay| {
            let edge = Edge::new(now_ns, relay, cluster.network.clone());
            Home { is_paused: false, relay, edge, requests: Vec::new(), tokens: BTreeMap::new() }
        });
        let mut endpoint = Self { cluster, homes, core, destination: format!("e{}", EGRESS.0) };
        endpoint.advance_time(10).await;
        endpoint
    }

    pub(crate) async fn open_flow(&mut self, name: &str) -> Result<FlowId, OperationError> {
        self.start_open(name);
        self.wait_for_open().await
    }

    pub(crate) fn start_open(&mut self, name: &str) -> RequestId {
        let spec = FlowSpec {
            source: format!("e{}", INGRESS.0),
            destinations: vec![self.destination.clone()],
            class: FlowClass::Trip,
            deadline_ns: 200 * NS_PER_MS,
            max_message_bytes: 64,
            burst_messages: 1,
            message_interval_ns: NS_PER_S,
            protection: Protection::Full,
        };
        self.core.reserve_flow(self.cluster.get_now_ns(), name.into(), spec)
    }

    pub(crate) async fn wait_for_open(&mut self) -> Result<FlowId, OperationError> {
        loop {
            if let EndpointEvent::Opened { result, .. } = self.wait_for_event().await {
                return result.map(|info| info.flow);
            }
        }
    }

    pub(crate) async fn close_flow(&mut self, name: &str) -> Result<bool, OperationError> {
        self.core.close_flow(self.cluster.get_now_ns(), name.into());
        loop {
            if let EndpointEvent::Closed { result, .. } = self.wait_for_event().await {
                return result;
            }
        }
    }

    /// Makes the client expect a later revision than that of any name other than `unused`.
    pub(crate) async fn learn_revision(&mut self) {
        assert_eq!(self.close_flow("unused").await, Ok(false));
        // The quota may refuse the open, but only after its first attempt was stale.
        if self.open_flow("unused").await.is_ok() {
            assert_eq!(self.close_flow("unused").await, Ok(true));
            self.advance_time(1_000).await;
        }
    }

    /// Lets both homes process their buffered requests.
    pub(crate) async fn resume_homes(&mut self) {
        self.homes.iter_mut().for_each(|home| home.is_paused = false);
        self.advance_time(1_000).await;
    }

    async fn wait_for_event(&mut self) -> EndpointEvent {
        loop {
            match self.core.poll_event() {
                Some(event) => return event,
                None => self.advance_time(1).await,
            }
        }
    }

    pub(crate) async fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.cluster.advance_time(1).await;
            self.core.handle_timeout(self.cluster.get_now_ns());
            while let Some(output) = self.core.poll_output() {
                if let EndpointOutput::Request { home_index, request, .. } = output {
                    self.homes[home_index].requests.push(request);
                }
            }
            (0..self.homes.len()).for_each(|home_index| self.run_home(home_index));
        }
    }

    fn run_home(&mut self, home_index: usize) {
        let (home, now_ns) = (&mut self.homes[home_index], self.cluster.get_now_ns());
        if home.is_paused {
            return;
        }
        for request in home.requests.drain(..) {
            home.edge.handle_request(now_ns, ConnectionId(0), request);
        }
        let results = &self.cluster.results;
        for (key, token) in home.tokens.extract_if(.., |key, _| results.contains_key(key)) {
            let result = results[&key].clone();
            if let OperationResult::Granted(flow) = result {
                let (grant, is_ingress_enabled) =
                    self.cluster.relays[&home.relay].flows[&flow].clone();
                let install = Instruction::Install { grant, is_ingress_enabled };
                home.edge.handle_control(now_ns, EdgeInput::Instruction(install));
            }
            home.edge.handle_control(now_ns, EdgeInput::OperationResult { token, result });
        }
        while let Some(output) = home.edge.poll_output() {
            match output {
                EdgeOutput::Event { event, .. } => {
                    self.core.handle_relay_event(now_ns, home_index, event)
                }
                EdgeOutput::Operation { token, operation } => {
                    home.tokens.insert(self.cluster.submit_attempt(home.relay, operation), token);
                }
                _ => {}
            }
        }
    }
}
