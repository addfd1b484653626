//! The methods of [`Ingress`] that keep the flows' states current and report them to senders.

use flatwire_flow::api::{IngressStatus, RelayEvent};
use flatwire_model::{FlowId, FlowState, NS_PER_MS, Route, assess_flow};

use super::claim::Claim;
use super::egress_leases::{find_lease_peer, get_boot_restriction_end_ns};
use super::{ClaimKey, Ingress};
use crate::context::{Client, Context, MAX_STEP_ITEM_COUNT};
use crate::home_comparison::HomeComparison;
use crate::{EdgeOutput, EdgeStatus};

/// The interval at which keys are requested again while one is missing.
const KEY_RETRY_INTERVAL_NS: u64 = 250 * NS_PER_MS;
/// For this long after its boot, a relay may count the links of a failed one as in service.
const LINK_STATE_DELAY_NS: u64 = 3_000 * NS_PER_MS;

/// An incremental pass over all flows.
#[derive(Default)]
pub(super) struct Scan {
    remaining_flows: Vec<FlowId>,
    /// Whether another pass must follow this one.
    is_requested: bool,
    /// Whether this pass also requests missing keys.
    requests_keys: bool,
    /// The time of the next pass that requests missing keys.
    key_retry_ns: Option<u64>,
}

impl Scan {
    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let is_running = self.is_requested || !self.remaining_flows.is_empty();
        if is_running { Some(0) } else { self.key_retry_ns }
    }
}

impl Ingress {
    /// Notifies each sender whose flow's status has changed. Timeouts continue what exceeds one step.
    pub(crate) fn report_all_statuses(&mut self, context: &mut Context, now_ns: u64) {
        self.scan.is_requested = true;
        self.advance_scan(context, now_ns);
    }

    /// Also notifies the senders whose flow turned out not to be installed here.
    pub(crate) fn handle_registration(&mut self, context: &mut Context, now_ns: u64) {
        let keys = self.claims.keys().copied().filter(|&key| self.get_owned_flow(key).is_none());
        for key in keys.collect::<Vec<_>>() {
            self.report_status(context, now_ns, key);
        }
        // The leader's grants precede the registration, and only now may a circuit fall back.
        for flow in self.flows.values_mut().filter(|flow| flow.grant.flow.is_circuit()) {
            flow.handle_registration(context);
        }
        self.report_all_statuses(context, now_ns);
    }

    /// Has the keys that open flows lack requested again, until none is missing.
    pub(crate) fn schedule_key_retry(&mut self, now_ns: u64) {
        self.scan.key_retry_ns.get_or_insert(now_ns + KEY_RETRY_INTERVAL_NS);
    }

    pub(crate) fn count_flows(
        &self,
        context: &Context,
        homes: &HomeComparison,
        status: &mut EdgeStatus,
    ) {
        for flow in self.flows.values().filter(|flow| flow.is_open()) {
            status.ingress_flow_count += 1;
            let (grant, endpoint) = (&*flow.grant, flow.claim_key.1);
            let connection = self.claims.get(&flow.claim_key).and_then(|claim| claim.connection);
            let state = match connection.map(|connection| Client { connection, endpoint }) {
                Some(client) if homes.is_sole_sender(client, grant.flow) => {
                    let is_up = |route: &Route| {
                        route.ingress == context.relay && context.is_route_in_service(grant, route)
                    };
                    assess_flow(&context.network, grant, is_up).state
                }
                _ => flow.state,
            };
            status.degraded_flow_count += usize::from(state == FlowState::Degraded);
            status.down_flow_count += usize::from(state == FlowState::Down);
        }
    }

    pub(super) fn advance_scan(&mut self, context: &mut Context, now_ns: u64) {
        let scan = &mut self.scan;
        if scan.remaining_flows.is_empty() {
            scan.requests_keys = scan.key_retry_ns.take_if(|time_ns| *time_ns <= now_ns).is_some();
            if std::mem::take(&mut scan.is_requested) || scan.requests_keys {
                scan.remaining_flows.extend(self.flows.keys());
            }
        }
        for _ in 0..MAX_STEP_ITEM_COUNT {
            let Some(id) = self.scan.remaining_flows.pop() else { return };
            self.update_flow_state(context, now_ns, id);
            if self.scan.requests_keys
                && let Some(flow) = self.flows.get(&id).filter(|flow| flow.is_open())
                && flow.request_keys(context)
            {
                self.schedule_key_retry(now_ns);
            }
        }
    }

    pub(super) fn update_flow_state(&mut self, context: &mut Context, now_ns: u64, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id) {
            if now_ns < context.boot_ns + LINK_STATE_DELAY_NS {
                flow.routes.iter_mut().for_each(|route| route.has_seen_other_home = false);
            }
            self.egress_checks.mark_unreachable_egresses(context, flow);
            let had_receivers = !flow.receivers.is_empty();
            flow.update_state(context);
            let state = (id.is_circuit() && flow.is_open()).then_some(flow.state);
            if std::mem::replace(&mut flow.logged_state, state) != state {
                context
                    .outputs
                    .extend(state.map(|state| EdgeOutput::CircuitRoutes { flow: id, state }));
            }
            let is_unnamed =
                || self.claims.get(&flow.claim_key).is_some_and(|claim| !claim.names_receivers);
            if (had_receivers || !flow.receivers.is_empty()) && is_unnamed() {
                self.egress_leases.schedule_requests(now_ns, id);
            }
            let key = (id, flow.grant.spec.source);
            self.unserved_senders.update_flow(context, now_ns, flow);
            self.report_status(context, now_ns, key);
        }
    }

    pub(super) fn compute_status(
        &self,
        context: &Context,
        now_ns: u64,
        key: ClaimKey,
        claim: &Claim,
    ) -> IngressStatus {
        match self.get_claimed_flow(key, claim.identity) {
            Some(flow) => {
                let peer = find_lease_peer(context, flow, claim);
                if peer.is_some() && flow.is_open() && now_ns < get_boot_restriction_end_ns(context)
                {
                    return IngressStatus::Starting;
                }
                flow.compute_status(context, now_ns, |leg_index| {
                    self.egress_leases.find_restriction((peer?, (key.0, leg_index)), now_ns)
                })
            }
            None if context.is_registered => IngressStatus::Absent,
            None => IngressStatus::Starting,
        }
    }

    fn report_status(&mut self, context: &mut Context, now_ns: u64, key: ClaimKey) {
        let Some(claim) = self.claims.get(&key) else { return };
        let status = self.compute_status(context, now_ns, key, claim);
        if let Some(Claim { connection: Some(connection), reported_status: Some(reported), .. }) =
            self.claims.get_mut(&key).map(Box::as_mut)
            && *reported != status
        {
            reported.clone_from(&status);
            context.send_event(*connection, RelayEvent::Status { flow: key.0, status });
        }
    }
}
