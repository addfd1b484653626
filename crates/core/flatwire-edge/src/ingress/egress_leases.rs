//! Makes the two homes of a source agree on one egress, for a sender that may name no receiver.
//!
//! An unconfirmed receiver gets only messages that go to no other home, which one ingress cannot
//! ensure alone. It therefore requests a lease from the other. The grantor restricts its own copies
//! of the leg's unnamed messages to that egress, for longer than the holder relies on it. A restarted
//! home has forgotten its grants, and takes no unnamed message that one of them could cover. Without a
//! lease, an ingress rejects a message that could reach only unconfirmed receivers.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_flow::api::{AdvertisedReceiver, Message, Rejection};
use flatwire_flow::timers::{
    EGRESS_LEASE_NS, EGRESS_RESTRICTION_NS, LEASE_REQUEST_DELAY_NS, PEER_RETRY_INTERVAL_NS,
};
use flatwire_model::timing::MAX_BOUND_NS;
use flatwire_model::{FlowId, RelayId};

use super::Ingress;
use super::claim::Claim;
use super::flow::IngressFlow;
use crate::context::Context;
use crate::peer::{EgressPreference, FlowLeg, LeaseMessage, PeerMessage};

/// The source's other home, and a leg of one of its flows.
type LeaseKey = (RelayId, FlowLeg);

struct Lease {
    egress: RelayId,
    /// The time of the first request. The grant of an earlier one may have been released.
    requested_ns: u64,
    /// The arrival of the first grant since the lease last expired.
    start_ns: u64,
    /// The time of the latest request that was granted.
    renewed_ns: Option<u64>,
}

impl Lease {
    fn is_valid(&self, context: &Context, now_ns: u64) -> bool {
        self.renewed_ns.is_some_and(|renewed_ns| {
            now_ns + context.clock_pauses.get_lost_ns(renewed_ns) < renewed_ns + EGRESS_LEASE_NS
        })
    }
}

struct Restriction {
    egress: RelayId,
    /// A message that originates before this time may be restricted to another egress.
    previous_end_ns: u64,
    /// Applies to the messages that originate before this time.
    end_ns: u64,
    /// The latest request that was granted, on the holder's clock.
    request_ns: u64,
}

#[derive(Default)]
pub(super) struct EgressLeases {
    leases: BTreeMap<LeaseKey, Lease>,
    restrictions: BTreeMap<LeaseKey, Restriction>,
    /// The flows whose requests may have changed.
    changed_flows: BTreeSet<FlowId>,
    send_ns: Option<u64>,
    renewal_ns: u64,
}

/// Returns the home with which this one must agree on the egresses of `claim`'s messages.
pub(super) fn find_lease_peer(
    context: &Context,
    flow: &IngressFlow,
    claim: &Claim,
) -> Option<RelayId> {
    let has_two_homes = |&endpoint| context.get_home_relays(endpoint).len() > 1;
    (!claim.names_receivers && flow.grant.spec.destinations.iter().any(has_two_homes))
        .then(|| context.find_other_home(flow.claim_key.1))?
}

/// Returns the end of the restrictions that this relay's previous boot may have granted.
pub(super) fn get_boot_restriction_end_ns(context: &Context) -> u64 {
    context.boot_ns + EGRESS_RESTRICTION_NS
}

impl EgressLeases {
    /// Updates the requests of `flow` soon, after a change of its receivers or its sender.
    pub(super) fn schedule_requests(&mut self, now_ns: u64, flow: FlowId) {
        self.changed_flows.insert(flow);
        self.schedule_timeout(now_ns + LEASE_REQUEST_DELAY_NS);
    }

    fn schedule_timeout(&mut self, timeout_ns: u64) {
        self.send_ns = Some(self.send_ns.unwrap_or(u64::MAX).min(timeout_ns));
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.send_ns
    }

    /// Returns the only egress to which an unnamed message from `origin_ns` may go.
    pub(super) fn find_restriction(&self, key: LeaseKey, origin_ns: u64) -> Option<RelayId> {
        let restriction = self.restrictions.get(&key)?;
        (origin_ns < restriction.end_ns).then_some(restriction.egress)
    }

    /// Names the leased egress for each leg on which `message` names no receiver. Returns the mask of
    /// the routes and copies that the restrictions toward `peer` exclude.
    pub(super) fn select_egresses(
        &self,
        context: &Context,
        now_ns: u64,
        peer: RelayId,
        flow: &IngressFlow,
        message: &mut Message,
    ) -> Result<u64, Rejection> {
        let origin_ns = context.clock_pauses.correct_origin(message.origin_ns, 0);
        let (mut excluded_mask, mut blocked_leg_count) = (0, 0);
        for leg_index in 0..flow.summary.leg_count as u8 {
            if message.receivers.iter().any(|receiver| receiver.leg_index == leg_index) {
                continue;
            }
            let key = (peer, (message.flow, leg_index));
            if origin_ns < get_boot_restriction_end_ns(context) {
                return Err(Rejection::Draining);
            }
            if self.restrictions.get(&key).is_some_and(|entry| origin_ns < entry.previous_end_ns) {
                return Err(Rejection::NoRoute);
            }
            let restriction = self.find_restriction(key, origin_ns);
            let is_excluded = |egress| restriction.is_some_and(|allowed| allowed != egress);
            excluded_mask |= flow
                .summary
                .select_routes(|index, egress| index == leg_index && is_excluded(egress));
            let lease = self.leases.get(&key).filter(|lease| {
                lease.is_valid(context, now_ns)
                    && lease.start_ns <= origin_ns
                    && !is_excluded(lease.egress)
            });
            if let Some(lease) = lease {
                let receiver = AdvertisedReceiver::from_egress(leg_index, lease.egress);
                message.receivers = [&message.receivers[..], &[receiver]].concat().into();
            } else if flow.requires_named_home(context, leg_index) {
                blocked_leg_count += 1;
            }
        }
        (blocked_leg_count < flow.summary.leg_count)
            .then_some(excluded_mask)
            .ok_or(Rejection::NoRoute)
    }

    /// Returns whether the restriction of `key` to `egress` was started or extended.
    fn grant_lease(
        &mut self,
        now_ns: u64,
        key: LeaseKey,
        egress: RelayId,
        request_ns: u64,
    ) -> bool {
        let first = Restriction { egress, previous_end_ns: 0, end_ns: 0, request_ns };
        let restriction = self.restrictions.entry(key).or_insert(first);
        if restriction.egress != egress {
            if now_ns < restriction.end_ns {
                return false;
            }
            (restriction.egress, restriction.previous_end_ns) = (egress, restriction.end_ns);
        }
        restriction.end_ns = now_ns + EGRESS_RESTRICTION_NS;
        restriction.request_ns = restriction.request_ns.max(request_ns);
        self.schedule_timeout(now_ns + PEER_RETRY_INTERVAL_NS);
        true
    }
}

impl Ingress {
    /// Returns the other home and the preferred egress of each leg of flow `id` that lists a receiver,
    /// if a sender is attached whose messages have named none.
    fn list_preferences(&self, context: &Context, id: FlowId) -> Vec<(LeaseKey, EgressPreference)> {
        let Some(flow) = self.flows.get(&id).filter(|flow| flow.is_open()) else { return vec![] };
        let claim = self.claims.get(&flow.claim_key);
        let claim = claim.filter(|claim| claim.reported_status.is_some() && !claim.is_last_named);
        let Some(peer) = claim.and_then(|claim| find_lease_peer(context, flow, claim)) else {
            return vec![];
        };
        let legs = flow.receivers.chunk_by(|first, second| first.leg_index == second.leg_index);
        legs.map(|receivers| {
            let AdvertisedReceiver { leg_index, is_live, has_route, egress, .. } = receivers[0];
            ((peer, (id, leg_index)), EgressPreference { is_live, has_route, egress })
        })
        .collect()
    }

    pub(super) fn send_due_lease_requests(&mut self, context: &mut Context, now_ns: u64) {
        let state = &mut self.egress_leases;
        if state.send_ns.take_if(|send_ns| *send_ns <= now_ns).is_none() {
            return;
        }
        let mut flows = std::mem::take(&mut state.changed_flows);
        if state.renewal_ns <= now_ns {
            state.renewal_ns = now_ns + PEER_RETRY_INTERVAL_NS;
            flows.extend(state.leases.keys().map(|&(_, (flow, _))| flow));
            state.restrictions.retain(|_, entry| now_ns < entry.end_ns + MAX_BOUND_NS);
        }
        let preferences = flows.iter().flat_map(|&id| self.list_preferences(context, id));
        let preferences = BTreeMap::from_iter(
            preferences.filter(|(_, preference)| preference.egress != AdvertisedReceiver::ANY_HOME),
        );
        let (state, mut requests) = (&mut self.egress_leases, BTreeMap::<_, Vec<_>>::new());
        let is_released = |key @ (_, (flow, _)): &LeaseKey, lease: &mut Lease| {
            flows.contains(flow)
                && preferences.get(key).is_none_or(|preference| preference.egress != lease.egress)
        };
        for ((peer, leg), _) in state.leases.extract_if(.., is_released) {
            requests.entry(peer).or_default().push((leg, None));
        }
        for (key @ (peer, leg), preference) in preferences {
            let egress = preference.egress;
            let lease = Lease { egress, requested_ns: now_ns, start_ns: now_ns, renewed_ns: None };
            state.leases.entry(key).or_insert(lease);
            requests.entry(peer).or_default().push((leg, Some(preference)));
        }
        requests.retain(|&peer, _| context.can_reach_relay(peer));
        context.send_lists(requests, |legs| {
            PeerMessage::Leases(LeaseMessage::Request { sent_ns: now_ns, legs })
        });
        if !(state.leases.is_empty() && state.restrictions.is_empty()) {
            state.schedule_timeout(state.renewal_ns);
        }
    }

    pub(crate) fn handle_lease_message(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        peer: RelayId,
        message: LeaseMessage,
    ) {
        match message {
            LeaseMessage::Request { sent_ns, legs } => {
                let legs = Vec::from_iter(legs.into_iter().filter_map(|(leg, preference)| {
                    self.handle_lease_request(context, now_ns, (peer, leg), sent_ns, preference)
                        .then_some(leg)
                }));
                if !legs.is_empty() {
                    let grant = LeaseMessage::Grant { sent_ns, legs };
                    context.send_peer_message(peer, &PeerMessage::Leases(grant));
                }
            }
            LeaseMessage::Grant { sent_ns, legs } => {
                for leg in legs {
                    if let Some(lease) = self.egress_leases.leases.get_mut(&(peer, leg))
                        && (lease.requested_ns..=now_ns).contains(&sent_ns)
                    {
                        if !lease.is_valid(context, now_ns) {
                            lease.start_ns = now_ns;
                        }
                        lease.renewed_ns = lease.renewed_ns.max(Some(sent_ns));
                    }
                }
            }
        }
    }

    /// Grants a lease unless this relay prefers another receiver, or ends it if `preference` is `None`.
    fn handle_lease_request(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        key @ (_, (id, _)): LeaseKey,
        sent_ns: u64,
        preference: Option<EgressPreference>,
    ) -> bool {
        let own_preferences = self.list_preferences(context, id);
        let state = &mut self.egress_leases;
        let previous = state.find_restriction(key, now_ns);
        let is_granted = preference.is_some_and(|requested| {
            let is_preferred = |&(own_key, own): &(LeaseKey, EgressPreference)| {
                own_key == key && own.egress != requested.egress && own > requested
            };
            !own_preferences.iter().any(is_preferred)
                && state.grant_lease(now_ns, key, requested.egress, sent_ns)
        });
        if preference.is_none()
            && let Some(restriction) = state.restrictions.get_mut(&key)
            && restriction.request_ns < sent_ns
        {
            restriction.end_ns = restriction.end_ns.min(now_ns);
        }
        // The flow's status depends on the restriction.
        self.timeouts.extend(is_granted.then_some((now_ns + EGRESS_RESTRICTION_NS, id)));
        if state.find_restriction(key, now_ns) != previous {
            self.update_flow_state(context, now_ns, id);
        }
        is_granted
    }
}
