//! The flows whose source is attached to this relay, and their sender sessions.

mod claim;
mod flow;
mod route;
mod session;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_flow::api::{IngressStatus, RelayEvent};
use flatwire_model::{EndpointId, FlowId, FlowState, Grant};

use self::claim::Claim;
use self::flow::{IngressFlow, Phase};
pub(crate) use self::route::LocalFragment;
use crate::context::{Context, RETENTION_NS};
use crate::{ConnectionId, EdgeStatus};

/// A claim may precede the flow's installation, and then its source is not known. With the endpoint
/// in the key, no endpoint can fence another's session.
type ClaimKey = (FlowId, EndpointId);

#[derive(Default)]
pub(crate) struct Ingress {
    flows: BTreeMap<FlowId, IngressFlow>,
    names: BTreeMap<(EndpointId, String), FlowId>,
    claims: BTreeMap<ClaimKey, Claim>,
    connection_claims: BTreeMap<ConnectionId, BTreeSet<FlowId>>,
    /// The ends of restart drains and of the retention of removed flows.
    timeouts: BTreeSet<(u64, FlowId)>,
    /// Fragments for this relay's own egress.
    pub local_fragments: Vec<LocalFragment>,
}

impl Ingress {
    /// Installs `grant`. A version that is not enabled leaves an enabled one in use, so that the
    /// egress can be prepared first.
    pub fn install_flow(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        grant: Arc<Grant>,
        is_enabled: bool,
    ) {
        let (id, source) = (grant.flow, grant.spec.source);
        let has_route = grant.iter_routes().any(|route| route.ingress == context.relay);
        if !has_route && !context.is_home(source, context.relay) {
            return self.remove_flow(context, now_ns, id);
        }
        let newest = self.names.entry((source, grant.name.clone())).or_insert(id);
        *newest = id.max(*newest);
        let flow = self.flows.entry(id).or_insert_with(|| IngressFlow::new(context, grant.clone()));
        if is_enabled || !flow.is_open() {
            flow.replace_routes(context, grant);
            flow.phase = if is_enabled { Phase::Enabled } else { Phase::Installed };
            flow.deletion_ns = None;
        }
        if flow.drained_ns > now_ns {
            self.timeouts.insert((flow.drained_ns, id));
        }
        self.report_status(context, now_ns, (id, source));
    }

    pub fn stop_flow(&mut self, context: &mut Context, now_ns: u64, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.phase = Phase::Stopped;
            let key = (id, flow.grant.spec.source);
            self.report_status(context, now_ns, key);
        }
    }

    pub fn remove_flow(&mut self, context: &mut Context, now_ns: u64, id: FlowId) {
        if let Some(flow) = self.flows.get_mut(&id) {
            let deletion_ns =
                *flow.deletion_ns.get_or_insert(now_ns + flow.grant.bound_ns + RETENTION_NS);
            self.timeouts.insert((deletion_ns, id));
            let key = (id, flow.grant.spec.source);
            self.report_status(context, now_ns, key);
        }
    }

    pub fn get_grant(&self, id: FlowId) -> Option<&Grant> {
        Some(&self.flows.get(&id)?.grant)
    }

    pub fn find_open_grant(&self, source: EndpointId, name: &str) -> Option<&Grant> {
        let flow = self.flows.get(self.names.get(&(source, name.to_owned()))?)?;
        flow.is_open().then_some(&flow.grant)
    }

    /// Resolves the paths' ports again, after a change of the network description.
    pub fn rebuild_routes(&mut self, context: &Context) {
        self.flows.values_mut().for_each(|flow| flow.replace_routes(context, flow.grant.clone()));
    }

    /// Requests the keys that open flows lack, and returns whether there are any.
    pub fn request_keys(&self, context: &mut Context) -> bool {
        self.flows
            .values()
            .filter(|flow| flow.is_open() && context.request_keys(&flow.grant))
            .count()
            > 0
    }

    /// Tells each sender whose flow's status has changed.
    pub fn report_all_statuses(&mut self, context: &mut Context, now_ns: u64) {
        for key in self.claims.keys().copied().collect::<Vec<_>>() {
            self.report_status(context, now_ns, key);
        }
    }

    pub fn count_flows(&self, context: &Context, status: &mut EdgeStatus) {
        for flow in self.flows.values().filter(|flow| flow.is_open()) {
            let state = flow.compute_state(context);
            status.ingress_flow_count += 1;
            status.degraded_flow_count += usize::from(state == FlowState::Degraded);
            status.down_flow_count += usize::from(state == FlowState::Down);
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        while self.poll_timeout().is_some_and(|timeout_ns| timeout_ns <= now_ns)
            && let Some((_, id)) = self.timeouts.pop_first()
        {
            let Some(flow) = self.flows.get(&id) else { continue };
            let grant = flow.grant.clone();
            if flow.deletion_ns.is_some_and(|deletion_ns| deletion_ns <= now_ns) {
                self.delete_flow(&grant);
            } else {
                self.report_status(context, now_ns, (id, grant.spec.source));
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.timeouts.first().map(|(timeout_ns, _)| *timeout_ns)
    }

    fn delete_flow(&mut self, grant: &Grant) {
        self.flows.remove(&grant.flow);
        let name = (grant.spec.source, grant.name.clone());
        if self.names.get(&name) == Some(&grant.flow) {
            self.names.remove(&name);
        }
        self.take_claim((grant.flow, grant.spec.source));
    }

    /// Removes a claim from both indices.
    fn take_claim(&mut self, key: ClaimKey) -> Option<Claim> {
        let claim = self.claims.remove(&key)?;
        if let Some(flows) =
            claim.connection.and_then(|connection| self.connection_claims.get_mut(&connection))
        {
            flows.remove(&key.0);
        }
        Some(claim)
    }

    fn get_owned_flow(&self, (id, source): ClaimKey) -> Option<&IngressFlow> {
        self.flows.get(&id).filter(|flow| flow.grant.spec.source == source)
    }

    fn compute_status(&self, context: &Context, now_ns: u64, key: ClaimKey) -> IngressStatus {
        match self.get_owned_flow(key) {
            Some(flow) => flow.compute_status(context, now_ns),
            None if context.is_registered => IngressStatus::Absent,
            None => IngressStatus::Starting,
        }
    }

    fn report_status(&mut self, context: &mut Context, now_ns: u64, key: ClaimKey) {
        let status = self.compute_status(context, now_ns, key);
        if let Some(Claim { connection: Some(connection), reported_status: Some(reported), .. }) =
            self.claims.get_mut(&key)
            && *reported != status
        {
            reported.clone_from(&status);
            context.send_event(*connection, RelayEvent::Status { flow: key.0, status });
        }
    }
}
