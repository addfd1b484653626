//! Gives a restarted egress the circuits that a version has replaced, and whose senders still run.
//!
//! No stored version lists them, so without a planner only their ingress can describe them. The
//! egress only receives such a flow, which needs no capacity beyond what the ingress already uses.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{
    ControlPriority, FlowId, Grant, MAX_DESTINATION_COUNT, MAX_MESSAGE_BYTES, NS_PER_MS, Network,
    NodeId, RelayId,
};

use super::Agent;
use super::circuits::is_home;
use crate::messages::{RelayReply, RelayRequest, encode};
use crate::router::{BootTag, to_boot_tag};
use crate::{EdgeInput, RequestId};

/// Most grants in one request, so that it crosses a slow link within [`OFFER_TIMEOUT_NS`].
const MAX_OFFER_GRANT_COUNT: usize = 16;
const OFFER_TIMEOUT_NS: u64 = 1_000 * NS_PER_MS;
/// The pause after a request of which the egress accepted nothing.
const RETRY_INTERVAL_NS: u64 = 100 * NS_PER_MS;

/// Returns whether `network` has a later circuit with the source and name of the circuit `grant`.
pub(super) fn is_replaced_circuit(network: &Network, grant: &Grant) -> bool {
    grant.flow.is_circuit()
        && network.circuits.find_entry(grant.flow).is_none()
        && (network.circuits.get_entries().iter().rev())
            .take_while(|entry| entry.flow > grant.flow)
            .any(|entry| entry.source == grant.spec.source && entry.to_circuit().name == grant.name)
}

/// Returns whether `ingress` could have opened the flow of `grant` itself.
fn is_valid_offer(network: &Network, ingress: RelayId, grant: &Grant) -> bool {
    let spec = &grant.spec;
    is_home(network, ingress, spec.source)
        && grant.is_well_formed(network)
        && grant.bound_ns <= MAX_BOUND_NS
        && spec.max_message_bytes <= MAX_MESSAGE_BYTES
        && spec.destinations.len() <= MAX_DESTINATION_COUNT
        && network.check_policy(spec, 0).is_ok()
        && is_replaced_circuit(network, grant)
}

/// The replaced circuits that end at one starting egress.
#[derive(Default)]
struct Offer {
    /// The flows that the egress's boot `boot_id` has accepted.
    accepted_flows: BTreeSet<FlowId>,
    boot_id: u64,
    /// The other flows, in the order in which they are sent.
    grants: VecDeque<Arc<Grant>>,
    request: Option<RequestId>,
    retry_ns: u64,
}

impl Offer {
    fn get_due_ns(&self) -> Option<u64> {
        (self.request.is_none() && !self.grants.is_empty()).then_some(self.retry_ns)
    }
}

/// The ingress's side of [`RelayRequest::ReplacedCircuits`].
#[derive(Default)]
pub(crate) struct CircuitOffers {
    starting_relays: Arc<[RelayId]>,
    /// Whether the flows, the version or the boot of an egress have changed since `offers` was derived.
    pub is_outdated: bool,
    offers: BTreeMap<RelayId, Offer>,
}

impl CircuitOffers {
    pub(crate) fn set_starting_relays(&mut self, relays: &Arc<[RelayId]>) {
        if !Arc::ptr_eq(&self.starting_relays, relays) {
            (self.starting_relays, self.is_outdated) = (relays.clone(), true);
        }
    }

    /// Returns the egress to which `request` was sent, if it is a current offer.
    pub(crate) fn find_egress(&self, request: RequestId) -> Option<RelayId> {
        let mut offers = self.offers.iter();
        offers.find(|(_, offer)| offer.request == Some(request)).map(|(&egress, _)| egress)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        self.offers.values().filter_map(Offer::get_due_ns).min()
    }
}

impl Agent {
    /// Answers [`RelayRequest::ReplacedCircuits`]. A leader's instruction for a flow takes precedence.
    pub(crate) fn accept_replaced_circuits(
        &mut self,
        now_ns: u64,
        ingress: RelayId,
        grants: Vec<Arc<Grant>>,
    ) -> RelayReply {
        let mut flows = Vec::new();
        for grant in grants {
            if self.fence.find_installation(grant.flow).is_some() {
                flows.push(grant.flow);
            } else if !self.fence.has_instruction(grant.flow)
                && is_valid_offer(&self.network, ingress, &grant)
                && let Some(instruction) = self.circuits.store_replaced_circuit(&grant)
            {
                flows.push(grant.flow);
                self.emit_instructions(now_ns, vec![instruction]);
            }
        }
        RelayReply::AcceptedCircuits { boot_id: self.transport.get_boot_id(), flows }
    }

    /// Processes the outcome of the request to `egress`.
    pub(crate) fn handle_offer_reply(
        &mut self,
        now_ns: u64,
        egress: RelayId,
        reply: Option<RelayReply>,
    ) {
        let Some(offer) = self.offers.offers.get_mut(&egress) else { return };
        offer.request = None;
        let Some(RelayReply::AcceptedCircuits { boot_id, flows }) = reply else { return };
        if std::mem::replace(&mut offer.boot_id, boot_id) != boot_id {
            self.offers.is_outdated |= !std::mem::take(&mut offer.accepted_flows).is_empty();
        }
        offer.grants.retain(|grant| {
            let is_accepted = flows.contains(&grant.flow);
            if is_accepted {
                offer.accepted_flows.insert(grant.flow);
                offer.retry_ns = now_ns;
            }
            !is_accepted
        });
        let flows = offer.accepted_flows.clone();
        self.emit_input(EdgeInput::AcceptedCircuits { egress, flows });
    }

    /// Discards what other boots of `egress` than `boot_tag` have accepted, or may yet report.
    pub(crate) fn handle_egress_restart(&mut self, egress: RelayId, boot_tag: BootTag) {
        let offer = self.offers.offers.get(&egress);
        if offer.is_some_and(|offer| to_boot_tag(offer.boot_id) != boot_tag) {
            self.offers.offers.remove(&egress);
            self.offers.is_outdated = true;
            self.emit_input(EdgeInput::AcceptedCircuits { egress, flows: BTreeSet::new() });
        }
    }

    /// Derives the offers from the flows for which a leader has enabled this relay.
    fn update_offers(&mut self) {
        let (relay, network) = (self.relay, &self.network);
        let CircuitOffers { starting_relays, offers, .. } = &mut self.offers;
        let mut previous = std::mem::take(offers);
        for grant in self.fence.iter_enabled_circuits() {
            let egresses = grant.iter_routes().map(|route| route.egress);
            let egresses = BTreeSet::from_iter(
                egresses.filter(|id| *id != relay && starting_relays.binary_search(id).is_ok()),
            );
            if egresses.is_empty()
                || !is_home(network, relay, grant.spec.source)
                || !is_replaced_circuit(network, grant)
            {
                continue;
            }
            for egress in egresses {
                let offer = offers.entry(egress).or_insert_with(|| Offer {
                    grants: VecDeque::new(),
                    ..previous.remove(&egress).unwrap_or_default()
                });
                if !offer.accepted_flows.contains(&grant.flow) {
                    offer.grants.push_back(grant.clone());
                }
            }
        }
        for egress in previous.into_keys() {
            self.emit_input(EdgeInput::AcceptedCircuits { egress, flows: BTreeSet::new() });
        }
    }

    /// Sends the requests that are due.
    pub(super) fn send_offers(&mut self, now_ns: u64) {
        let is_needed = !(self.offers.starting_relays.is_empty() && self.offers.offers.is_empty());
        if std::mem::take(&mut self.offers.is_outdated) && is_needed {
            self.update_offers();
        }
        for (&egress, offer) in &mut self.offers.offers {
            if offer.get_due_ns().is_none_or(|due_ns| now_ns < due_ns) {
                continue;
            }
            let grants = Vec::from_iter(offer.grants.iter().take(MAX_OFFER_GRANT_COUNT).cloned());
            // A grant that the egress refuses must not block the others.
            offer.grants.rotate_left(grants.len());
            offer.retry_ns = now_ns + RETRY_INTERVAL_NS;
            offer.request = Some(self.transport.send_request(
                now_ns,
                NodeId::Relay(egress),
                ControlPriority::Restoration,
                encode(&RelayRequest::ReplacedCircuits(grants)),
                OFFER_TIMEOUT_NS,
            ));
        }
    }
}
