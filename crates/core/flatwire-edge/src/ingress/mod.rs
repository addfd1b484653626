//! The flows whose source is attached to this relay, and their sender sessions.

mod bulk;
mod circuits;
mod claim;
pub(crate) mod copies;
mod egress_checks;
mod egress_leases;
mod fallback;
mod flow;
mod named_claims;
mod other_home;
mod rate_limiter;
mod route;
mod session;
mod status;
mod summary;
mod unserved_senders;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use flatwire_flow::prefetch_entries;
use flatwire_model::{EndpointId, FlowId, Grant, NS_PER_MS};
use rustc_hash::FxHashMap;

use self::claim::Claim;
use self::egress_checks::EgressChecks;
use self::egress_leases::EgressLeases;
use self::flow::IngressFlow;
use self::other_home::ClaimReports;
pub(crate) use self::route::LocalFragment;
pub(crate) use self::session::ClaimRequest;
use self::status::Scan;
use self::unserved_senders::UnservedSenders;
use crate::context::{Context, MAX_STEP_ITEM_COUNT, RETENTION_NS};
use crate::identity::{FlowIdentity, is_same_flow};
use crate::{ConnectionId, WaitLimit};

/// Deletions are rounded up to a multiple of this, so that they share a wake-up.
const DELETION_RESOLUTION_NS: u64 = 100 * NS_PER_MS;

/// A claim may precede the flow's installation, and then its source is not known. With the endpoint
/// in the key, no endpoint can fence another's session.
type ClaimKey = (FlowId, EndpointId);

#[derive(Default)]
pub(crate) struct Ingress {
    flows: FxHashMap<FlowId, Box<IngressFlow>>,
    /// Classifies a request without a cache miss on its flow. A flow's limit never changes, so that
    /// its requests keep their order.
    wait_limits: FxHashMap<FlowId, WaitLimit>,
    names: BTreeSet<(EndpointId, String, FlowId)>,
    claims: FxHashMap<ClaimKey, Box<Claim>>,
    /// The `claims` whose name is known.
    claim_names: BTreeSet<(EndpointId, String, FlowId)>,
    /// The flows on which each connection has a sender session.
    connection_claims: BTreeMap<ConnectionId, BTreeSet<FlowId>>,
    /// The flows whose session a connection has released, and whose receipts still reach it.
    released_claims: BTreeMap<ConnectionId, BTreeSet<FlowId>>,
    /// The time of each connection's `Attach`.
    pub attach_times_ns: BTreeMap<ConnectionId, u64>,
    /// The ends of restart drains, of restrictions to one egress, and of the retention of removed flows.
    timeouts: BTreeSet<(u64, FlowId)>,
    scan: Scan,
    pub claim_reports: ClaimReports,
    egress_checks: EgressChecks,
    egress_leases: EgressLeases,
    pub unserved_senders: UnservedSenders,
    /// Fragments for this relay's own egress.
    pub local_fragments: Vec<LocalFragment>,
}

impl Ingress {
    /// Installs `grant`. A version that is not enabled leaves an enabled one in use, so that the
    /// egress can be prepared first.
    pub(crate) fn install_flow(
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
        if let Some(other) = self.flows.get(&id).filter(|flow| !is_same_flow(&flow.grant, &grant)) {
            let other = other.grant.clone();
            self.remove_flow(context, now_ns, id);
            self.delete_flow(&other);
        }
        let previous_legs = self.list_egress_legs(id);
        let wait_limit = WaitLimit::new(&grant, |route| route.ingress == context.relay);
        self.wait_limits.entry(id).or_insert(wait_limit);
        self.names.insert((source, grant.name.clone(), id));
        let flow = self
            .flows
            .entry(id)
            .or_insert_with(|| Box::new(IngressFlow::new(context, grant.clone())));
        if is_enabled || !flow.is_open() {
            flow.install_grant(context, grant);
            flow.is_enabled = is_enabled;
            flow.deletion_ns = None;
        } else {
            flow.add_gained_legs(context, &grant);
        }
        if flow.ready_ns > now_ns {
            self.timeouts.insert((flow.ready_ns, id));
        }
        self.update_egress_checks(context, now_ns, id, &previous_legs);
        self.update_flow_state(context, now_ns, id);
        self.announce_circuit(context, id);
    }

    pub(crate) fn remove_flow(&mut self, context: &mut Context, now_ns: u64, id: FlowId) {
        self.finish_egress_checks(context, id);
        if let Some(flow) = self.flows.get_mut(&id) {
            let end_ns = now_ns + flow.grant.bound_ns + RETENTION_NS;
            let deletion_ns =
                *flow.deletion_ns.get_or_insert(end_ns.next_multiple_of(DELETION_RESOLUTION_NS));
            self.timeouts.insert((deletion_ns, id));
            self.update_flow_state(context, now_ns, id);
        }
    }

    pub(crate) fn get_wait_limit(&self, id: FlowId) -> Option<WaitLimit> {
        self.wait_limits.get(&id).copied()
    }

    pub(crate) fn prefetch_flows(&self, ids: impl Iterator<Item = FlowId>) {
        let flows = prefetch_entries(ids.filter_map(|id| self.flows.get(&id).map(Box::as_ref)));
        flows.iter().for_each(|flow| flow.prefetch_routes());
        let claims = flows.iter().filter_map(|flow| self.claims.get(&flow.claim_key));
        prefetch_entries(claims.map(Box::as_ref)).into_iter().for_each(Claim::prefetch_messages);
    }

    pub(crate) fn get_grant(&self, id: FlowId) -> Option<&Grant> {
        Some(&self.flows.get(&id)?.grant)
    }

    pub(crate) fn find_open_grant(&self, source: EndpointId, name: &str) -> Option<&Grant> {
        let mut flows = self.iter_named_flows(source, name).filter_map(|id| self.flows.get(&id));
        Some(&flows.find(|flow| flow.is_open())?.grant)
    }

    /// Resolves the paths' ports again, after a change of the network description.
    pub(crate) fn rebuild_routes(&mut self, context: &Context) {
        self.flows.values_mut().for_each(|flow| flow.handle_network(context));
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context, now_ns: u64) {
        context.release_records(now_ns);
        self.advance_scan(context, now_ns);
        self.send_due_reports(context, now_ns);
        self.send_due_lease_requests(context, now_ns);
        self.send_due_egress_queries(context, now_ns);
        let due = self.timeouts.extract_if(..=(now_ns, FlowId(u64::MAX)), |_| true);
        for (_, id) in due.take(MAX_STEP_ITEM_COUNT).collect::<Vec<_>>() {
            let Some(flow) = self.flows.get(&id) else { continue };
            if flow.deletion_ns.is_some_and(|deletion_ns| deletion_ns <= now_ns) {
                self.delete_flow(&flow.grant.clone());
            } else {
                self.update_flow_state(context, now_ns, id);
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let timeout_ns = self.timeouts.first().map(|(timeout_ns, _)| *timeout_ns);
        timeout_ns
            .into_iter()
            .chain(self.scan.poll_timeout())
            .chain(self.claim_reports.poll_timeout())
            .chain(self.egress_leases.poll_timeout())
            .chain(self.egress_checks.poll_timeout())
            .chain(self.unserved_senders.poll_timeout())
            .min()
    }

    fn delete_flow(&mut self, grant: &Grant) {
        self.flows.remove(&grant.flow);
        self.wait_limits.remove(&grant.flow);
        self.names.remove(&(grant.spec.source, grant.name.clone(), grant.flow));
        self.take_claim((grant.flow, grant.spec.source));
    }

    fn insert_claim(&mut self, key: ClaimKey, claim: Box<Claim>) {
        self.claim_names.extend(claim.name.clone().map(|name| (key.1, name, key.0)));
        if let Some(connection) = claim.connection {
            self.connection_claims.entry(connection).or_default().insert(key.0);
        }
        self.claims.insert(key, claim);
    }

    /// Removes a claim from all indices.
    fn take_claim(&mut self, key: ClaimKey) -> Option<Box<Claim>> {
        let claim = self.claims.remove(&key)?;
        self.claim_reports.remove_claim(key);
        if let Some(name) = &claim.name {
            self.claim_names.remove(&(key.1, name.clone(), key.0));
        }
        for index in [&mut self.connection_claims, &mut self.released_claims] {
            if let Some(flows) = claim.connection.and_then(|connection| index.get_mut(&connection))
            {
                flows.remove(&key.0);
            }
        }
        Some(claim)
    }

    /// Returns the flow of `key`, unless it differs from the `identity` that its sender expects.
    fn get_claimed_flow(
        &self,
        key: ClaimKey,
        identity: Option<FlowIdentity>,
    ) -> Option<&IngressFlow> {
        self.get_owned_flow(key).filter(|flow| flow.has_identity(identity))
    }

    fn get_owned_flow(&self, (id, source): ClaimKey) -> Option<&IngressFlow> {
        self.flows.get(&id).map(Box::as_ref).filter(|flow| flow.grant.spec.source == source)
    }
}
