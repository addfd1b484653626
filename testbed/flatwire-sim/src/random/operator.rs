//! Random actions of an operator.

use flatwire_model::{AdminState, LinkId, NS_PER_MS, Network, NodeId, PlannerId, RelayId};
use flatwire_scenario::{Flow, Scenario};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{choose_item, draw_log_uniform};
use crate::Random;
use crate::operator::NetworkChange::*;
use crate::operator::OperatorAction::{self, *};
use crate::operator::OperatorPlan;

/// Gives each link a first shared-risk group of its own, which stands for its removal in the history.
pub(super) fn name_links(network: &mut Network) {
    for (index, link) in network.links.iter_mut().enumerate() {
        link.shared_risk_groups.insert(0, format!("link{index}"));
    }
}

/// Draws actions before `end_ns`, and deletes the messages of the flows that they may close.
pub(super) fn generate_plan(
    scenario: &mut Scenario,
    end_ns: u64,
    random: &mut Random,
) -> OperatorPlan {
    let network = &scenario.network;
    let relays = (0..network.relays.len()).map(RelayId::from_index);
    let has_planner =
        |relay: &RelayId| network.planners.iter().any(|planner| planner.relay == *relay);
    let removed_relay = relays
        .filter(|relay| !has_planner(relay))
        .choose(random)
        .filter(|_| random.random_bool(0.25));
    let mut sequences =
        Vec::from_iter((0..random.random_range(2..=4)).map(|_| draw_actions(network, random)));
    sequences.extend(removed_relay.map(|relay| vec![Publish(RemoveRelay(relay))]));
    let replaces_planner = random.random_bool(0.3);
    if replaces_planner {
        let [old, neighbor] = [(); 2].map(|()| random.random_range(0..network.planners.len()));
        let change = ReplacePlanner(PlannerId::from_index(old), network.planners[neighbor].relay);
        sequences.push(vec![Publish(change)]);
    }
    let has_restore = random.random_bool(0.35);
    if has_restore {
        let has_first_version = !replaces_planner && random.random();
        sequences.push(vec![Backup, Restore { has_first_version }]);
    }
    let mut actions = Vec::new();
    for sequence in sequences {
        let mut times_ns = Vec::from_iter(sequence.iter().map(|_| random.random_range(0..end_ns)));
        times_ns.sort_unstable();
        actions.extend(times_ns.into_iter().zip(sequence));
    }
    actions.sort_by_key(|(time_ns, _)| *time_ns);

    let is_affected = |flow: &Flow| {
        let mut endpoints = flow.spec.destinations.iter().chain([&flow.spec.source]);
        let is_removed = |&id| network.get_endpoint(id).home_relays == removed_relay.as_slice();
        has_restore && flow.open_time_ns > 0 || endpoints.any(is_removed)
    };
    let affected = scenario.flows.iter().filter(|flow| is_affected(flow));
    let affected_flows = affected.map(|flow| flow.name.clone()).collect();
    scenario.messages.retain(|message| !is_affected(&scenario.flows[message.flow_index as usize]));
    OperatorPlan { actions, affected_flows }
}

fn draw_actions(network: &Network, random: &mut Random) -> Vec<OperatorAction> {
    let links = (0..network.links.len()).map(LinkId::from_index);
    let link = LinkId::from_index(random.random_range(0..network.links.len()));
    let set_state = |state| Publish(SetLinkState(link, state));
    let node = match random.random() {
        true => NodeId::Relay(RelayId::from_index(random.random_range(0..network.relays.len()))),
        false => {
            NodeId::Planner(PlannerId::from_index(random.random_range(0..network.planners.len())))
        }
    };
    let duration_ns = draw_log_uniform(200.0..5_000.0, random) as u64 * NS_PER_MS;
    match random.random_range(0..8) {
        0 | 1 => {
            let link_count = choose_item(&[2, 2, 3], random);
            vec![Publish(ShareRisk(links.sample(random, link_count)))]
        }
        2 => vec![set_state(AdminState::Removed)],
        3 => vec![set_state(AdminState::Removed), set_state(AdminState::Active)],
        4 => vec![set_state(AdminState::Draining)],
        5 => vec![Publish(RaiseSchedules)],
        _ => vec![FillDisk { node, duration_ns }],
    }
}
