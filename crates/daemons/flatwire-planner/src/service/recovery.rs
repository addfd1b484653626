//! Keeps flows on the routes that they got in entries which the ledger has lost, as after a restore.
//!
//! Each relay reports its flows before it is first served in an epoch. The leader commits the routes
//! that differ, and only then decides whether a flow fits.

mod excess_flows;

use std::collections::{BTreeMap, BTreeSet};

use flatwire_admission::{Ledger, Outages, Purpose, find_restored_placement};
use flatwire_control::messages::EarlierFlows;
use flatwire_model::{
    AdminState, DirectedLinkId, FlowId, FlowSpec, Grant, Leg, Protection, RelayId, Route,
};

use self::excess_flows::list_closed_excess_flows;
use super::announcement::RelayReport;
use crate::epoch;
use crate::leader::Context;
use crate::ledger::{Command, FlowPhase, FlowRecord};

/// A higher reported grant version could overflow in later reroutes.
const MAX_REPORTED_VERSION: u32 = u32::MAX / 2;

pub(super) type Reports = BTreeMap<RelayId, RelayReport>;
/// The flows of the relays that have reported, and have not been served in this epoch.
type ReportedFlows<'a> = BTreeMap<RelayId, &'a EarlierFlows>;

/// Returns whether no relay has been served in this epoch, and one in service has not reported.
pub(super) fn is_report_missing(context: &Context, reports: &Reports) -> bool {
    let (network, epoch) = (context.state.get_network(), epoch::from_term(context.version.term));
    epoch > 0
        && !context.state.has_registration_in_epoch(epoch)
        && (0..network.relays.len()).map(RelayId::from_index).any(|relay| {
            network.get_relay(relay).state != AdminState::Removed
                && !context.outages.relays.contains(&relay)
                && !reports.contains_key(&relay)
        })
}

/// Returns whether the relay's identifiers have the same meaning in the ledger.
pub(super) fn is_report_usable(context: &Context, report: &RelayReport) -> bool {
    report.position.identifiers.is_prefix_of(context.state.get_network())
}

/// What the home relays of a flow's source show.
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    Running,
    /// A home has not reported, and no other holds the flow.
    Unknown,
    /// No home holds the flow: it was closed in the lost entries, or the homes have restarted.
    Idle,
}

/// A flow whose routes the recovery tests.
struct Candidate<'a> {
    record: &'a FlowRecord,
    usage: Usage,
    /// A reported grant with other routes than the ledger's.
    reported: Option<&'a Grant>,
}

/// Returns the commands that bring the ledger's routes into line with `reports`. Once they are applied,
/// the same reports give none.
pub(super) fn plan_recovery(context: &Context, reports: &Reports) -> Vec<Command> {
    let reported = ReportedFlows::from_iter(reports.iter().filter_map(|(&relay, report)| {
        let flows = report.earlier_flows.as_ref()?;
        (!context.has_registration(relay) && is_report_usable(context, report))
            .then_some((relay, flows))
    }));
    let closed_flows = list_closed_excess_flows(context, reports, &reported);
    if !closed_flows.is_empty() {
        return Vec::from_iter(
            closed_flows.into_iter().map(|flow| Command::Close { flow, close_id: None }),
        );
    }
    let candidates = list_candidates(context, &reported);
    if candidates.is_empty() {
        return Vec::new();
    }
    let mut plan = Plan::new(context, &candidates);
    let select = |usage| candidates.iter().filter(move |candidate| candidate.usage == usage);
    let displaced =
        Vec::from_iter(select(Usage::Running).filter(|flow| !plan.try_keep_routes(flow)));
    for candidate in select(Usage::Unknown) {
        if candidate.reported.is_none() || !plan.try_keep_routes(candidate) {
            plan.overbook_record(candidate.record);
        }
    }
    displaced.into_iter().for_each(|candidate| plan.replace_routes(candidate));
    let displaced = Vec::from_iter(select(Usage::Idle).filter(|flow| !plan.try_keep_routes(flow)));
    displaced.into_iter().for_each(|candidate| plan.replace_routes(candidate));
    plan.commands
}

/// Lists by class the flows that have moved, the untested ones, and those that may have to give way.
fn list_candidates<'a>(context: &Context<'a>, reported: &ReportedFlows<'a>) -> Vec<Candidate<'a>> {
    let moved_grants = find_moved_grants(context, reported);
    let untested_flows = &context.state.adoption.untested_flows;
    let untested = untested_flows.iter().filter_map(|&flow| context.state.get_flow(flow));
    let grants = moved_grants.values().copied().chain(untested.map(|record| &*record.grant));
    let contested = BTreeSet::from_iter(grants.flat_map(iter_directions));
    if moved_grants.is_empty() && contested.is_empty() {
        return Vec::new();
    }
    let records = context.state.iter_flows().filter(|record| record.phase == FlowPhase::Active);
    let mut candidates = Vec::from_iter(records.filter_map(|record| {
        let (grant, usage) = (&record.grant, find_usage(context, reported, &record.grant));
        let reported = moved_grants.get(&grant.flow).copied();
        let is_candidate = reported.is_some()
            || untested_flows.contains(&grant.flow)
            || usage != Usage::Running
                && iter_directions(grant).any(|direction| contested.contains(&direction));
        is_candidate.then_some(Candidate { record, usage, reported })
    }));
    candidates.sort_by_key(|candidate| candidate.record.grant.spec.class);
    candidates
}

fn iter_directions(grant: &Grant) -> impl Iterator<Item = DirectedLinkId> {
    grant.iter_routes().flat_map(Route::iter_hops).map(|hop| hop.direction)
}

fn find_usage(context: &Context, reported: &ReportedFlows, grant: &Grant) -> Usage {
    let homes = &context.state.get_network().get_endpoint(grant.spec.source).home_relays;
    let holds_flow = |home: &RelayId| {
        context.has_registration(*home)
            || reported.get(home).is_some_and(|held| held.flows.binary_search(&grant.flow).is_ok())
    };
    if homes.iter().any(holds_flow) {
        Usage::Running
    } else if homes.iter().all(|home| reported.contains_key(home)) {
        Usage::Idle
    } else {
        Usage::Unknown
    }
}

/// Returns each flow's latest reported grant, if it has left the ledger's routes. A report counts
/// from a home of the source or, while none holds the flow, from a home of each rerouted destination.
fn find_moved_grants<'a>(
    context: &Context,
    reported: &ReportedFlows<'a>,
) -> BTreeMap<FlowId, &'a Grant> {
    let get_homes = |endpoint| &context.state.get_network().get_endpoint(endpoint).home_relays;
    let mut latest = BTreeMap::<FlowId, (&Grant, bool)>::new();
    for (relay, flows) in reported {
        for grant in &flows.rerouted_grants {
            let Some(FlowRecord { grant: known, .. }) = context.state.get_flow(grant.flow) else {
                continue;
            };
            let homes = get_homes(known.spec.source);
            let mut changed_legs = known.legs.iter().filter(|leg| !grant.legs.contains(leg));
            let is_owner = homes.contains(relay)
                || find_usage(context, reported, known) != Usage::Running
                    && changed_legs.all(|leg| get_homes(leg.destination).contains(relay));
            let is_served = homes.iter().any(|&home| context.has_registration(home));
            if is_owner
                && (&grant.name, &grant.spec, grant.bound_ns)
                    == (&known.name, &known.spec, known.bound_ns)
                && (known.version + u32::from(is_served)..MAX_REPORTED_VERSION)
                    .contains(&grant.version)
                && latest.get(&grant.flow).is_none_or(|(other, _)| other.version < grant.version)
                && context.state.get_links().has_valid_routes(grant)
            {
                latest.insert(grant.flow, (grant, grant.legs != known.legs));
            }
        }
    }
    latest
        .into_iter()
        .filter_map(|(flow, (grant, has_moved))| has_moved.then_some((flow, grant)))
        .collect()
}

struct Plan<'a> {
    context: &'a Context<'a>,
    links: Ledger,
    commands: Vec<Command>,
}

impl<'a> Plan<'a> {
    /// Releases all `candidates` at once, since flows may have exchanged links.
    fn new(context: &'a Context<'a>, candidates: &[Candidate]) -> Self {
        let mut links = context.state.get_links().clone();
        // The lost entries released these before they gave their capacity to another flow.
        for record in context.state.iter_flows() {
            links.release_routes(&record.grant.spec, record.list_obsolete_routes());
        }
        for Candidate { record, .. } in candidates {
            links.release_routes(
                &record.grant.spec,
                record.standing.list_unlisted_routes(&record.grant.legs),
            );
        }
        Self { context, links, commands: Vec::new() }
    }

    fn overbook_record(&mut self, record: &FlowRecord) {
        let booking = self.links.overbook_routes(
            &record.grant.spec,
            record.standing.list_unlisted_routes(&record.grant.legs),
        );
        booking.expect("the ledger has booked these routes");
    }

    /// Gives the flow `legs` as its grant version `version`, if they pass the admission test.
    fn try_legs(&mut self, record: &FlowRecord, legs: &[Leg], version: u32) -> bool {
        let grant = Grant { legs: legs.to_vec(), ..Grant::clone(&record.grant) };
        let routes = record.standing.list_unlisted_routes(legs);
        let is_booked = self.links.has_valid_routes(&grant)
            && self.links.book_routes(&grant.spec, routes, Purpose::Restoration).is_ok();
        let is_untested = self.context.state.adoption.untested_flows.contains(&grant.flow);
        if is_booked && (is_untested || legs != record.grant.legs) {
            self.commands.push(Command::RecoverFlow {
                flow: grant.flow,
                version,
                legs: grant.legs,
            });
        }
        is_booked
    }

    fn try_keep_routes(&mut self, &Candidate { record, usage, reported }: &Candidate) -> bool {
        let grant = reported.unwrap_or(&record.grant);
        // An egress's number must not outrank the later report of an ingress.
        let reported_version = if usage == Usage::Running { grant.version } else { 0 };
        self.try_legs(record, &grant.legs, reported_version.max(record.grant.version + 1))
    }

    fn try_placement(
        &mut self,
        record: &FlowRecord,
        outages: &Outages,
        protection: Protection,
        version: u32,
    ) -> bool {
        let spec = FlowSpec { protection, ..record.grant.spec.clone() };
        find_restored_placement(&self.links, outages, &spec, &record.grant.legs)
            .is_some_and(|placement| self.try_legs(record, &placement.legs, version))
    }

    /// Finds routes for a flow whose latest ones do not fit, or else closes it.
    fn replace_routes(&mut self, &Candidate { record, reported, .. }: &Candidate) {
        let (known, Context { state, outages, .. }) = (&record.grant, self.context);
        if record.standing.is_circuit {
            return self.overbook_record(record);
        }
        let version = reported.unwrap_or(known).version + 1;
        let is_live =
            known.iter_routes().all(|route| outages.is_route_live(state.get_network(), route));
        let has_routes = is_live && self.try_legs(record, &known.legs, version)
            || self.try_placement(record, outages, known.spec.protection, version)
            || self.try_legs(record, &known.legs, version)
            // An outage closes no flow. It ends, or a repair avoids it.
            || self.try_placement(record, &Outages::default(), known.spec.protection, version)
            // Nor does a drain. A repair adds the second route once there is one.
            || [outages, &Outages::default()].into_iter().any(|outages| self.try_placement(record, outages, Protection::None, version));
        if !has_routes {
            self.commands.push(Command::Close { flow: known.flow, close_id: None });
        }
    }
}

#[cfg(test)]
mod tests;
