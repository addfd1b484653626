//! Verifies that the egress of a replacement route or a new circuit has the flow, and that a flow without protection
//! ends at a home that its receiver reaches.
//!
//! A leader does not delay a repair for an egress that is cut off, and may fail before that returns.

use std::collections::{BTreeMap, BTreeSet};

use flatwire_model::{FlowId, NS_PER_MS, RelayId};

use super::Ingress;
use super::flow::IngressFlow;
use crate::context::Context;
use crate::peer::{FlowLeg, PeerMessage};

/// The interval of the queries. The first is this late too, so that it does not compete with the repairs.
const QUERY_INTERVAL_NS: u64 = 300 * NS_PER_MS;
/// The same for a leg without its receiver. The egress reports its return, so the queries only cover the loss of that report.
const UNSERVED_QUERY_INTERVAL_NS: u64 = 10 * QUERY_INTERVAL_NS;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Check {
    New,
    Queried,
    /// The egress has the leg, but not its receiver. The next query is due at this time.
    Unserved(u64),
}

#[derive(Default)]
pub(super) struct EgressChecks {
    /// The legs that an egress has yet to confirm.
    unverified_legs: BTreeMap<(FlowLeg, RelayId), Check>,
    query_ns: Option<u64>,
}

impl EgressChecks {
    fn schedule_check(&mut self, now_ns: u64, key: (FlowLeg, RelayId), check: Check) {
        let current = self.unverified_legs.entry(key).or_insert(check);
        if !matches!((*current, check), (Check::Unserved(_), Check::Unserved(_))) {
            *current = check;
        }
        self.query_ns.get_or_insert(now_ns + QUERY_INTERVAL_NS);
    }

    /// Keeps each unverified route of `flow` whose egress is cut off out of service until the answer.
    pub(super) fn mark_unreachable_egresses(&self, context: &mut Context, flow: &IngressFlow) {
        for key @ (_, egress) in flow.iter_egress_legs() {
            if self.unverified_legs.contains_key(&key) && !context.can_reach_relay(egress) {
                context.missing_legs.insert(key);
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.query_ns
    }
}

impl Ingress {
    /// Queries at once if a route is out of service for lack of an answer, since its egress may have returned.
    pub(crate) fn retry_egress_checks(&mut self, context: &mut Context, now_ns: u64) {
        let egresses = BTreeSet::from_iter(context.missing_legs.iter().map(|&(_, egress)| egress));
        if egresses.into_iter().any(|egress| context.can_reach_relay(egress)) {
            self.egress_checks.query_ns = Some(now_ns);
            for check in self.egress_checks.unverified_legs.values_mut() {
                if let Check::Unserved(due_ns) = check {
                    *due_ns = now_ns;
                }
            }
        }
    }

    pub(super) fn send_due_egress_queries(&mut self, context: &mut Context, now_ns: u64) {
        let EgressChecks { unverified_legs, query_ns } = &mut self.egress_checks;
        if query_ns.take_if(|query_ns| *query_ns <= now_ns).is_none() {
            return;
        }
        let [mut first_queries, mut repeated_queries] = <[BTreeMap<_, Vec<_>>; 2]>::default();
        for (&(leg, egress), check) in unverified_legs.iter_mut() {
            if egress == context.relay || !context.can_reach_relay(egress) {
                continue;
            }
            let queries;
            (queries, *check) = match *check {
                Check::New => (&mut first_queries, Check::Queried),
                Check::Queried => (&mut repeated_queries, Check::Queried),
                Check::Unserved(due_ns) if due_ns > now_ns => continue,
                Check::Unserved(_) => {
                    (&mut repeated_queries, Check::Unserved(now_ns + UNSERVED_QUERY_INTERVAL_NS))
                }
            };
            queries.entry(egress).or_default().push(leg);
        }
        context.send_leg_lists(first_queries, PeerMessage::LegQuery, false);
        context.send_leg_lists(repeated_queries, PeerMessage::LegQuery, true);
        *query_ns = (!unverified_legs.is_empty()).then_some(now_ns + QUERY_INTERVAL_NS);
    }

    /// Ends the check of `key`, whose egress has confirmed the leg or no longer has a route from here.
    pub(super) fn finish_egress_check(
        &mut self,
        context: &mut Context,
        key: (FlowLeg, RelayId),
    ) -> bool {
        self.egress_checks.unverified_legs.remove(&key);
        context.missing_legs.remove(&key)
    }

    /// Takes the routes of `legs` to `egress` out of service until that confirms them.
    pub(crate) fn handle_unserved_legs(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        egress: RelayId,
        legs: Vec<FlowLeg>,
    ) {
        for leg in legs {
            if self.list_egress_legs(leg.0).contains(&(leg, egress)) {
                // The report of the receiver's return may have overtaken this one, so the first query is not delayed.
                self.egress_checks.schedule_check(now_ns, (leg, egress), Check::Unserved(now_ns));
                self.handle_leg_report(context, now_ns, egress, vec![(leg, false)]);
            }
        }
    }

    /// Ends the checks of flow `id`, including those of routes from which a circuit has fallen back.
    pub(super) fn finish_egress_checks(&mut self, context: &mut Context, id: FlowId) {
        let keys = ((id, 0), RelayId(0))..=((id, u8::MAX), RelayId(u16::MAX));
        for (key, _) in self.egress_checks.unverified_legs.extract_if(keys, |_, _| true) {
            context.missing_legs.remove(&key);
        }
    }

    pub(crate) fn handle_leg_report(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        egress: RelayId,
        legs: Vec<(FlowLeg, bool)>,
    ) {
        for (leg, is_installed) in legs {
            let key = (leg, egress);
            let has_changed = match is_installed {
                true => self.finish_egress_check(context, key),
                false => {
                    self.egress_checks.unverified_legs.contains_key(&key)
                        && context.missing_legs.insert(key)
                }
            };
            if has_changed {
                self.update_flow_state(context, now_ns, leg.0);
            }
        }
    }

    /// Lists the legs and egresses of the routes on which flow `id` sends.
    pub(super) fn list_egress_legs(&self, id: FlowId) -> Vec<(FlowLeg, RelayId)> {
        let flow = self.flows.get(&id).filter(|flow| flow.is_open());
        flow.into_iter().flat_map(|flow| flow.iter_egress_legs()).collect()
    }

    /// Starts and ends checks after an instruction for flow `id`, before which it sent on `previous_legs`.
    pub(super) fn update_egress_checks(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        id: FlowId,
        previous_legs: &[(FlowLeg, RelayId)],
    ) {
        let legs = self.list_egress_legs(id);
        for &key in previous_legs.iter().filter(|key| !legs.contains(key)) {
            self.finish_egress_check(context, key);
        }
        // The egresses have a first grant before the ingresses. Every home has a listed circuit, unless
        // it was cut off from the version that added it.
        let is_rerouted = self.get_grant(id).is_some_and(|grant| grant.version > 1);
        let is_listed = context.is_listed_circuit(id);
        for (leg, egress) in legs.into_iter().filter(|key| !previous_legs.contains(key)) {
            let is_uncertain =
                if is_listed { !context.can_reach_relay(egress) } else { is_rerouted };
            if is_uncertain && egress != context.relay {
                self.egress_checks.schedule_check(now_ns, (leg, egress), Check::New);
            }
        }
    }
}
