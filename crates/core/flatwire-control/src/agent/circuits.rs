//! Runs the circuits of the stored network version until the relay has read its flows from a leader.
//!
//! The stored version may be outdated, and an instruction may come from a deposed leader. Until the
//! registration, a route that starts here is therefore used only if this relay's version lists it
//! and every other relay on it has confirmed that version. See `flatwire-control/src/circuit_rules.md`.
//!
//! Every home relay of a destination holds a circuit for as long as its version lists it. An ingress
//! may use the circuit's own routes or those of a repair, and no planner need be there to say which.

use std::collections::BTreeMap;
use std::sync::Arc;

use flatwire_model::{
    CircuitEntry, CircuitRevision, EndpointId, FlowId, Grant, Network, RelayId, Route,
};

use super::witnesses::Witnesses;
use crate::RequestId;
use crate::messages::Instruction;

/// A circuit whose state at the edge is not yet the leader's.
struct LocalCircuit {
    /// From the stored version, or from the latest instruction that enabled the ingress.
    grant: Arc<Grant>,
    is_instructed: bool,
    is_enabled: bool,
    revision: u64,
    /// The stored version's routes that start here, before and after their confirmation.
    unconfirmed_routes: Vec<Route>,
    confirmed_routes: Vec<Route>,
}

impl LocalCircuit {
    /// Returns the installation of the grant without the routes that `relay` must not use.
    fn create_instruction(&mut self, relay: RelayId) -> Instruction {
        // Only an installation that enables the ingress replaces the routes in use.
        self.is_enabled |= !self.confirmed_routes.is_empty() || self.unconfirmed_routes.is_empty();
        if !self.is_enabled {
            return Instruction::Install { grant: self.grant.clone(), is_ingress_enabled: false };
        }
        let (mut grant, mut confirmed) = (Grant::clone(&self.grant), self.confirmed_routes.clone());
        for leg in &mut grant.legs {
            leg.routes.retain(|route| route.ingress != relay || take_route(&mut confirmed, route));
        }
        Instruction::Install { grant: Arc::new(grant), is_ingress_enabled: true }
    }
}

/// Removes one copy of `route` from `routes`, and returns whether there was one.
fn take_route(routes: &mut Vec<Route>, route: &Route) -> bool {
    let index = routes.iter().position(|candidate| candidate == route);
    index.map(|index| routes.swap_remove(index)).is_some()
}

/// Returns whether `relay` is a home relay of `endpoint` in `network`.
fn is_home(network: &Network, relay: RelayId, endpoint: EndpointId) -> bool {
    let endpoint = network.endpoints.get(endpoint.to_index());
    endpoint.is_some_and(|endpoint| endpoint.home_relays.contains(&relay))
}

/// Returns whether `relay` is a home relay of the source or a destination of `entry` in `network`.
fn is_local(network: &Network, relay: RelayId, entry: &CircuitEntry) -> bool {
    let mut endpoints = entry.get_destinations().iter().chain([&entry.source]);
    endpoints.any(|&endpoint| is_home(network, relay, endpoint))
}

/// Derives the edge's instructions from network versions, witnesses and the leader's instructions.
pub(crate) struct StoredCircuits {
    relay: RelayId,
    network: Arc<Network>,
    circuits: BTreeMap<FlowId, LocalCircuit>,
    pub is_registered: bool,
    pub witnesses: Witnesses,
}

impl StoredCircuits {
    pub(crate) fn new(relay: RelayId) -> Self {
        Self {
            relay,
            network: Arc::default(),
            circuits: BTreeMap::new(),
            is_registered: false,
            witnesses: Witnesses::default(),
        }
    }

    /// Applies the circuits that differ in `network`. A registered relay only prepares for those
    /// that no leader has installed, since their ingress may restart before a leader does.
    pub(crate) fn handle_network(
        &mut self,
        network: Arc<Network>,
        is_installed: impl Fn(FlowId) -> bool,
    ) -> Vec<Instruction> {
        let previous = std::mem::replace(&mut self.network, network.clone());
        let (relay, mut removals) = (self.relay, Vec::new());
        self.circuits.retain(|&flow, circuit| {
            if network
                .circuits
                .find_entry(flow)
                .is_some_and(|entry| is_local(&network, relay, entry))
            {
                return true;
            }
            (circuit.unconfirmed_routes, circuit.confirmed_routes) = Default::default();
            removals.push(match circuit.is_instructed {
                true => circuit.create_instruction(relay),
                false => Instruction::Remove(flow),
            });
            circuit.is_instructed
        });
        let previous_revision = previous.circuits.get_revision().number;
        let (entries, mut instructions) = (network.circuits.get_entries().iter(), Vec::new());
        for entry in entries.filter(|entry| is_local(&network, relay, entry)) {
            let is_new = entry.revision > previous_revision || !is_local(&previous, relay, entry);
            if is_new && !(self.is_registered && is_installed(entry.flow)) {
                instructions.push(self.store_entry(entry));
            }
        }
        // A sender ends with its circuit unless the edge has already told it of the successor.
        instructions.extend(removals);
        instructions
    }

    fn store_entry(&mut self, entry: &CircuitEntry) -> Instruction {
        let grant = Arc::new(entry.to_circuit().into_grant(entry.flow));
        let local_routes = grant.iter_routes().filter(|route| route.ingress == self.relay);
        let mut routes: Vec<_> = local_routes.cloned().collect();
        let circuit = self.get_or_insert_circuit(&grant);
        circuit.confirmed_routes.retain(|route| take_route(&mut routes, route));
        (circuit.revision, circuit.unconfirmed_routes) = (entry.revision, routes);
        if !circuit.is_instructed {
            circuit.grant = grant.clone();
        }
        if self.is_registered {
            return Instruction::Install { grant, is_ingress_enabled: false };
        }
        self.confirm_routes(entry.flow);
        let relay = self.relay;
        self.get_or_insert_circuit(&grant).create_instruction(relay)
    }

    fn get_or_insert_circuit(&mut self, grant: &Arc<Grant>) -> &mut LocalCircuit {
        self.circuits.entry(grant.flow).or_insert_with(|| LocalCircuit {
            grant: grant.clone(),
            is_instructed: false,
            is_enabled: false,
            revision: 0,
            unconfirmed_routes: Vec::new(),
            confirmed_routes: Vec::new(),
        })
    }

    /// Confirms the routes of `flow` whose witnesses agree, and queries the others again. Returns the
    /// circuit if a route was confirmed.
    fn confirm_routes(&mut self, flow: FlowId) -> Option<&mut LocalCircuit> {
        let Self { network, circuits, witnesses, .. } = self;
        let circuit = circuits.get_mut(&flow)?;
        let (revision, own) = (circuit.revision, network.circuits.get_revision());
        let confirmed_count = circuit.confirmed_routes.len();
        circuit.confirmed_routes.extend(circuit.unconfirmed_routes.extract_if(.., |route| {
            let mut is_confirmed = true;
            for relay in route.iter_hops().map(|hop| network.get_receiver(hop.direction)) {
                let answer = witnesses.get_answer(relay);
                if !answer.is_some_and(|answer| answer.confirms_circuit(revision, own)) {
                    witnesses.request_answer(relay, flow);
                    is_confirmed = false;
                }
            }
            is_confirmed
        }));
        (circuit.confirmed_routes.len() > confirmed_count).then_some(circuit)
    }

    /// Processes the outcome of a query of [`Self::witnesses`].
    pub(crate) fn handle_answer(
        &mut self,
        request: RequestId,
        answer: Option<CircuitRevision>,
    ) -> Vec<Instruction> {
        let (relay, flows) = (self.relay, self.witnesses.handle_answer(request, answer));
        let confirm_flow = |flow| Some(self.confirm_routes(flow)?.create_instruction(relay));
        flows.into_iter().filter_map(confirm_flow).collect()
    }

    /// Returns what the edge may apply of the leader's `instruction`.
    pub(crate) fn filter_instruction(&mut self, instruction: Instruction) -> Instruction {
        let (relay, flow) = (self.relay, instruction.get_flow());
        match &instruction {
            _ if !flow.is_circuit() => {}
            Instruction::Install { grant, is_ingress_enabled } if !self.is_registered => {
                let circuit = self.get_or_insert_circuit(grant);
                circuit.is_instructed = true;
                if *is_ingress_enabled {
                    (circuit.grant, circuit.is_enabled) = (grant.clone(), true);
                    return circuit.create_instruction(relay);
                }
            }
            Instruction::Install { .. } => drop(self.circuits.remove(&flow)),
            Instruction::Remove(_) => return self.remove_circuit(flow),
        }
        instruction
    }

    /// Returns the removal of `flow`, or its stored form if this relay must still receive it.
    fn remove_circuit(&mut self, flow: FlowId) -> Instruction {
        self.circuits.remove(&flow);
        let (network, relay) = (self.network.clone(), self.relay);
        let entry = network.circuits.find_entry(flow).filter(|entry| {
            is_local(&network, relay, entry) && !is_home(&network, relay, entry.source)
        });
        entry.map_or(Instruction::Remove(flow), |entry| self.store_entry(entry))
    }

    /// Transfers every circuit to the leader. `find_instruction` returns its latest installation.
    pub(crate) fn handle_registration(
        &mut self,
        find_instruction: impl Fn(FlowId) -> Option<Instruction>,
    ) -> Vec<Instruction> {
        if std::mem::replace(&mut self.is_registered, true) {
            return Vec::new();
        }
        self.witnesses = Witnesses::default();
        let flows = std::mem::take(&mut self.circuits).into_keys();
        flows
            .map(|flow| find_instruction(flow).unwrap_or_else(|| self.remove_circuit(flow)))
            .collect()
    }
}
