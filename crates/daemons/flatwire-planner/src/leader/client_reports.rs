//! The clients that reach only one home, for the states of flows that the leader reports.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use flatwire_control::messages::{ClientDifferences, ClientKey, PlannerReply, SoleHomes};
use flatwire_model::{
    EndpointId, FlowId, FlowState, Grant, NS_PER_MS, Protection, RelayId, Route, assess_flow,
    iter_home_relays,
};

use super::presence::SOLE_HOME_POLL_INTERVAL_NS;
use super::{Context, Leader};
use crate::ledger::FlowPhase;

/// Most flows that one step of [`UnservedFlowCounter`] examines.
const MAX_STEP_FLOW_COUNT: usize = 2_048;
const STEP_INTERVAL_NS: u64 = 40 * NS_PER_MS;
const PASS_INTERVAL_NS: u64 = 200 * NS_PER_MS;

#[derive(Clone)]
struct RelayReport {
    boot_id: u64,
    sequence: u64,
    missing_receivers: Vec<EndpointId>,
    sole_sender_flows: Vec<Range<u64>>,
}

/// Each relay's latest report. Followers keep them too.
#[derive(Clone, Default)]
pub(crate) struct ClientReports(BTreeMap<RelayId, RelayReport>);

impl ClientReports {
    /// Serves `PlannerRequest::ReportClients`.
    pub(crate) fn handle_report(
        &mut self,
        relay: RelayId,
        boot_id: u64,
        sequence: u64,
        differences: Option<Arc<ClientDifferences>>,
    ) -> PlannerReply {
        let is_known = |known: &RelayReport| known.boot_id == boot_id && known.sequence >= sequence;
        if !self.0.get(&relay).is_some_and(is_known) {
            let Some(differences) = differences else { return PlannerReply::Unavailable };
            let missing_receivers = differences.missing_receivers.clone();
            let sole_sender_flows = differences.iter_sole_sender_flows().collect();
            self.0.insert(
                relay,
                RelayReport { boot_id, sequence, missing_receivers, sole_sender_flows },
            );
        }
        PlannerReply::Accepted
    }

    fn is_empty(&self) -> bool {
        let mut reports = self.0.values();
        reports.all(|report| {
            report.missing_receivers.is_empty() && report.sole_sender_flows.is_empty()
        })
    }

    /// Returns the home that lists `client` of `grant`, among those whose service state is `is_in_service`.
    /// A relay's report ends with its boot.
    fn find_reporter(
        &self,
        context: &Context,
        grant: &Grant,
        client: ClientKey,
        is_in_service: bool,
    ) -> Option<RelayId> {
        let endpoint = match client {
            ClientKey::Receiver(endpoint) => endpoint,
            ClientKey::Sender(_) => grant.spec.source,
        };
        let is_listed = |report: &RelayReport| match client {
            ClientKey::Receiver(_) => report.missing_receivers.binary_search(&endpoint).is_ok(),
            ClientKey::Sender(FlowId(id)) => {
                let runs = &report.sole_sender_flows;
                runs.get(runs.partition_point(|run| run.end <= id))
                    .is_some_and(|run| run.start <= id)
            }
        };
        iter_home_relays(context.state.get_network(), endpoint).find(|home| {
            self.0.get(home).is_some_and(|report| {
                is_listed(report)
                    && context.state.find_incarnation(*home, report.boot_id).is_some()
                    && context.outages.relays.contains(home) != is_in_service
            })
        })
    }

    /// Returns the only home of `client` of `grant`, by the reports of the relays in service.
    fn find_sole_home(
        &self,
        context: &Context,
        grant: &Grant,
        client: ClientKey,
    ) -> Option<RelayId> {
        let reporter = self.find_reporter(context, grant, client, true)?;
        match client {
            ClientKey::Receiver(endpoint) => {
                iter_home_relays(context.state.get_network(), endpoint)
                    .find(|&home| home != reporter)
            }
            ClientKey::Sender(_) => Some(reporter),
        }
    }

    /// Returns the home out of service whose last report lists the sender of `grant`.
    fn find_failed_home(&self, context: &Context, grant: &Grant) -> Option<RelayId> {
        self.find_reporter(context, grant, ClientKey::Sender(grant.flow), false)
    }
}

/// Counts, in steps, the flows that are degraded or down only because a client lacks a home.
#[derive(Default)]
pub(super) struct UnservedFlowCounter {
    /// The result of the latest complete pass.
    pub flow_count: usize,
    /// The last flow that the pass in progress has examined, and its count so far.
    cursor: Option<FlowId>,
    partial_count: usize,
    next_step_ns: u64,
    /// Whether the pass in progress requests routes for protected flows.
    is_moving: bool,
    /// Limits the searches for flows that cannot get such a route.
    next_move_ns: u64,
    /// Whether the pass in progress queries for the senders whose only home is out of service.
    is_querying: bool,
    next_query_ns: u64,
}

/// Returns whether a leg of the protected `grant` has working routes, of which none serves its clients. The
/// homes of a flow without protection request its move themselves.
fn needs_home_move(context: &Context, grant: &Grant, homes: &SoleHomes) -> bool {
    grant.spec.protection != Protection::None
        && !homes.0.is_empty()
        && grant.legs.iter().any(|leg| {
            let mut live =
                leg.routes.iter().filter(|route| context.is_in_service(route)).peekable();
            live.peek().is_some() && live.all(|route| !homes.is_route_served(grant, route))
        })
}

impl Leader {
    /// Returns the only homes of the clients of `grants`.
    pub(crate) fn select_sole_homes<'a>(
        &self,
        context: &Context,
        grants: impl IntoIterator<Item = &'a Grant>,
    ) -> SoleHomes {
        let mut homes = SoleHomes::default();
        for grant in grants {
            for client in SoleHomes::iter_clients(grant) {
                let home = (context.client_reports.find_sole_home(context, grant, client))
                    .or_else(|| self.home_reports.find_sole_home(context.now_ns, client));
                homes.0.extend(home.map(|home| (client, home)));
            }
            if self.isolated_senders.is_isolated(grant.flow)
                && let Some(home) = context.client_reports.find_failed_home(context, grant)
            {
                homes.0.entry(ClientKey::Sender(grant.flow)).or_insert(home);
            }
        }
        homes
    }

    /// Queries the other home for the sender of `grant`, if that reached only a home that is now out of service.
    /// Returns whether it did.
    fn query_isolated_sender(&mut self, context: &Context, grant: &Grant) -> bool {
        let Some(failed_home) = context.client_reports.find_failed_home(context, grant) else {
            return false;
        };
        let other_home = iter_home_relays(context.state.get_network(), grant.spec.source)
            .find(|home| !context.outages.relays.contains(home))
            .filter(|_| self.isolated_senders.insert_sender(grant.flow, failed_home));
        let client = ClientKey::Sender(grant.flow);
        other_home.map(|home| self.repairs.presence.request_in_background(home, client)).is_some()
    }

    /// Takes a step of the count of [`UnservedFlowCounter`], if one is due. That also requests the
    /// routes that protected flows lack, without waiting for a message to fail.
    pub(crate) fn count_unserved_flows(&mut self, context: &Context) {
        let UnservedFlowCounter {
            flow_count,
            cursor,
            mut partial_count,
            next_step_ns,
            mut is_moving,
            mut next_move_ns,
            mut is_querying,
            mut next_query_ns,
        } = self.unserved_flows;
        if context.now_ns < next_step_ns {
            return;
        }
        is_moving |= cursor.is_none() && next_move_ns <= context.now_ns;
        if cursor.is_none() {
            self.isolated_senders.remove_reconnected(context.outages);
            is_querying =
                next_query_ns <= context.now_ns && !self.repairs.presence.has_background_clients();
        }
        let has_report =
            !context.client_reports.is_empty() || self.home_reports.has_report(context.now_ns);
        let mut records = context.state.iter_flows_after(cursor).take_while(|_| has_report);
        let mut last_flow = None;
        for record in records.by_ref().take(MAX_STEP_FLOW_COUNT) {
            let (network, grant) = (context.state.get_network(), &*record.grant);
            let homes = self.select_sole_homes(context, [grant]);
            let is_protected = |homes: &SoleHomes| {
                let is_up = |route: &Route| {
                    context.is_in_service(route) && homes.is_route_served(grant, route)
                };
                assess_flow(network, grant, is_up).state == FlowState::Protected
            };
            partial_count += usize::from(
                record.phase == FlowPhase::Active
                    && !homes.0.is_empty()
                    && !is_protected(&homes)
                    && is_protected(&SoleHomes::default()),
            );
            if is_querying && self.query_isolated_sender(context, grant) {
                next_query_ns = context.now_ns + SOLE_HOME_POLL_INTERVAL_NS;
            }
            if is_moving
                && !self.isolated_senders.is_isolated(grant.flow)
                && needs_home_move(context, grant, &homes)
            {
                self.repairs.request_home_move(context, record, None);
                next_move_ns = context.now_ns + SOLE_HOME_POLL_INTERVAL_NS;
            }
            last_flow = Some(grant.flow);
        }
        self.unserved_flows = match records.next() {
            Some(_) => UnservedFlowCounter {
                flow_count,
                cursor: last_flow,
                partial_count,
                next_step_ns: context.now_ns + STEP_INTERVAL_NS,
                is_moving,
                next_move_ns,
                is_querying,
                next_query_ns,
            },
            None => UnservedFlowCounter {
                flow_count: if has_report { partial_count } else { 0 },
                next_step_ns: context.now_ns + PASS_INTERVAL_NS,
                next_move_ns,
                next_query_ns,
                ..Default::default()
            },
        };
    }
}
