//! Decides which restored flows stay open under a `max_flows` that was lowered in the lost entries.

use std::collections::BTreeSet;

use flatwire_control::messages::LedgerVersion;
use flatwire_model::{AdminState, Grant, RelayId};

use super::{ReportedFlows, Reports};
use crate::leader::Context;
use crate::ledger::{Command, FlowActivity};

/// Keeps each uncounted flow that is running. The others are counted once every home of their source has
/// reported, or the reports show that they are closed: first those that a home holds, and then the oldest.
pub(super) fn plan_flow_counts(
    context: &Context,
    reports: &Reports,
    reported: &ReportedFlows,
) -> Vec<Command> {
    let (state, network) = (context.state, context.state.get_network());
    if state.uncounted_flows.is_empty() {
        return Vec::new();
    }
    let has_reported = |home: &RelayId| {
        reported.contains_key(home)
            || context.has_registration(*home)
            || network.get_relay(*home).state == AdminState::Removed
    };
    let has_restarted =
        |home: &RelayId| reports[home].position.applied_version == LedgerVersion::default();
    let get_homes = |grant: &Grant| &network.get_endpoint(grant.spec.source).home_relays;
    let holds_flow = |home: &RelayId, grant: &Grant| {
        reported.get(home).is_some_and(|held| held.flows.binary_search(&grant.flow).is_ok())
    };
    let is_witness = |home: &RelayId| reported.contains_key(home) && !has_restarted(home);
    // A home of the source can have missed the open, but an egress has installed every granted flow.
    let is_absent_at_destination = |grant: &Grant| {
        grant.spec.destinations.iter().any(|&id| {
            let mut homes = network.get_endpoint(id).home_relays.iter();
            homes.all(|home| is_witness(home) && !holds_flow(home, grant))
        })
    };
    let has_source_report =
        |grant: &Grant| get_homes(grant).iter().any(|home| reported.contains_key(home));
    let get_activity = |grant: &Grant| {
        let homes = get_homes(grant);
        if has_source_report(grant) && !homes.iter().any(|home| holds_flow(home, grant)) {
            FlowActivity::Idle
        } else if homes.iter().all(|home| holds_flow(home, grant) || !is_witness(home)) {
            FlowActivity::Held
        } else if is_absent_at_destination(grant) {
            FlowActivity::Idle
        } else {
            FlowActivity::Disputed
        }
    };
    let (mut held, mut disputed, mut idle) = (Vec::new(), Vec::new(), Vec::new());
    let records = state.uncounted_flows.iter().filter_map(|&flow| state.get_flow(flow));
    for grant in records.map(|record| &*record.grant).filter(|grant| has_source_report(grant)) {
        match get_activity(grant) {
            FlowActivity::Held => held.push(grant),
            FlowActivity::Disputed => disputed.push(grant),
            FlowActivity::Idle => idle.push(grant),
        }
    }
    // Later circuits can put running flows past the limit. Any other excess shows missed closes.
    let missed_flows = state.find_excess_flows(&held, false, get_activity);
    let missed = held.iter().filter(|grant| missed_flows.contains(&grant.flow));
    let to_group = |grant: &&Grant| (grant.spec.source, grant.spec.class);
    let outdated_groups = BTreeSet::from_iter(missed.map(to_group));
    let (outdated, running): (Vec<_>, Vec<_>) =
        held.into_iter().partition(|grant| outdated_groups.contains(&to_group(grant)));
    let mut grants = [outdated, disputed, idle].concat();
    let is_closed = |grant: &Grant| {
        is_absent_at_destination(grant) && !reported.keys().any(|relay| holds_flow(relay, grant))
    };
    let undecided = (grants.iter())
        .filter(|grant| !get_homes(grant).iter().all(has_reported) && !is_closed(grant));
    let undecided_groups = BTreeSet::from_iter(undecided.map(to_group));
    grants.retain(|grant| !undecided_groups.contains(&to_group(grant)));
    if !running.is_empty() {
        return running.iter().map(|grant| Command::CountFlow(grant.flow)).collect();
    }
    let excess_flows = state.find_excess_flows(&grants, true, get_activity);
    let to_command = |flow| match excess_flows.contains(&flow) {
        true => Command::Close { flow, close_id: None },
        false => Command::CountFlow(flow),
    };
    grants.iter().map(|grant| to_command(grant.flow)).collect()
}
