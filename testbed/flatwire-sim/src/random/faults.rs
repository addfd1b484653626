//! Random fault plans. Every fault is undone, so that the final ledger can be checked.

use flatwire_model::{DirectedLinkId, EndpointId, NS_PER_MS, Network, PlannerId, RelayId, SiteId};
use flatwire_scenario::FaultAction::{self, *};
use flatwire_scenario::{Fault, PlannerTarget};
use rand::RngExt;

use super::{choose_item, draw_log_uniform};
use crate::Random;

/// Draws the consecutive actions of one failure and its recovery.
pub(super) type DrawActions = fn(&Network, &mut Random) -> Vec<FaultAction>;

pub(super) fn draw_network_actions(network: &Network, random: &mut Random) -> Vec<FaultAction> {
    let relay = RelayId::from_index(random.random_range(0..network.relays.len()));
    let site = SiteId::from_index(random.random_range(0..network.sites.len()));
    let endpoint = EndpointId::from_index(random.random_range(0..network.endpoints.len()));
    let direction = DirectedLinkId::from_index(random.random_range(0..network.links.len() * 2));
    let link = network.get_link(direction);
    let latency_ms = link.latency_ns as f64 / 1e6;
    let create_cut = |group: &String| [CutGroup(group.clone()), RestoreGroup(group.clone())];
    let pause_ms = draw_log_uniform(0.5..800.0, random);
    match random.random_range(0..13) {
        0..=2 => vec![CrashRelay(relay), RestartRelay(relay)],
        3 => vec![CrashSite(site), RestartSite(site)],
        4 => link.shared_risk_groups.iter().flat_map(create_cut).collect(),
        5 => link.shared_risk_groups.iter().cycle().take(4).flat_map(create_cut).collect(),
        6 => [choose_item(&[0.01, 0.1, 0.5, 1.0], random), 0.0]
            .map(|rate| SetLossRate(direction, rate))
            .into(),
        7 => {
            let slow_ms = latency_ms + draw_log_uniform(0.1..80.0, random);
            vec![SetLatencyMs(direction, slow_ms), SetLatencyMs(direction, latency_ms)]
        }
        8 => vec![PauseRelayMs(relay, pause_ms)],
        9 => {
            let drift_ppm = choose_item(&[-5_000.0, -300.0, -100.0, 100.0, 300.0, 5_000.0], random);
            vec![SetClockDriftPpm(relay, drift_ppm), SetClockDriftPpm(relay, 0.0)]
        }
        10 => vec![StepClockMs(relay, random.random_range(-1e9..1e9))],
        11 => vec![PauseEndpointMs(endpoint, pause_ms)],
        _ => vec![ReconnectEndpoint(endpoint); 3],
    }
}

pub(super) fn draw_planner_actions(network: &Network, random: &mut Random) -> Vec<FaultAction> {
    let planner = PlannerId::from_index(random.random_range(0..network.planners.len()));
    let target = choose_item(
        &[PlannerTarget::Leader, PlannerTarget::One(planner), PlannerTarget::All],
        random,
    );
    draw_target_actions(target, random)
}

/// The audit counts a quorum among the first planners, so a run that replaces one names none.
pub(super) fn draw_leader_actions(_: &Network, random: &mut Random) -> Vec<FaultAction> {
    draw_target_actions(PlannerTarget::Leader, random)
}

fn draw_target_actions(target: PlannerTarget, random: &mut Random) -> Vec<FaultAction> {
    match random.random_range(0..4) {
        0 | 1 => vec![CrashPlanner(target), RestartPlanner(target)],
        2 => vec![PartitionPlanner(target), HealPlanner(target)],
        _ => vec![PausePlannerMs(target, draw_log_uniform(10.0..1_500.0, random))],
    }
}

/// Loses the disk of one planner. A plan has one such fault at most, since a committed entry may
/// exist on only two disks.
pub(super) fn draw_disk_actions(network: &Network, random: &mut Random) -> Vec<FaultAction> {
    let target =
        PlannerTarget::One(PlannerId::from_index(random.random_range(0..network.planners.len())));
    if random.random() {
        vec![WipePlanner(target), RestartPlanner(target)]
    } else {
        vec![CopyPlannerDisk(target), RevertPlannerDisk(target), RestartPlanner(target)]
    }
}

/// Draws one failure with each of `sources`, all before `end_ns`. Failures may overlap.
pub(super) fn generate_faults(
    network: &Network,
    sources: &[DrawActions],
    end_ns: u64,
    random: &mut Random,
) -> Vec<Fault> {
    let mut faults = Vec::new();
    for draw_actions in sources {
        let mut time_ns = random.random_range(0..end_ns * 3 / 4);
        for action in draw_actions(network, random) {
            faults.push(Fault { time_ns, action });
            let gap_ns = draw_log_uniform(5.0..2_500.0, random) * NS_PER_MS as f64;
            time_ns = end_ns.min(time_ns + gap_ns as u64);
        }
    }
    faults.sort_by_key(|fault| fault.time_ns);
    faults
}

/// Draws one to three outages of a relay or conduit, which last from a fifth to two thirds of `end_ns`,
/// and a restart of the leader.
pub(super) fn generate_outages(network: &Network, end_ns: u64, random: &mut Random) -> Vec<Fault> {
    let groups = Vec::from_iter(network.links.iter().flat_map(|link| &link.shared_risk_groups));
    let action = RestartPlanner(PlannerTarget::Leader);
    let mut faults = vec![Fault { time_ns: random.random_range(0..end_ns), action }];
    for _ in 0..random.random_range(1..=3) {
        let relay = RelayId::from_index(random.random_range(0..network.relays.len()));
        let group = choose_item(&groups, random);
        let actions = match random.random_bool(0.6) {
            true => [CrashRelay(relay), RestartRelay(relay)],
            false => [CutGroup(group.clone()), RestoreGroup(group.clone())],
        };
        let start_ns = random.random_range(0..end_ns / 3);
        let times_ns = [start_ns, start_ns + random.random_range(end_ns / 5..end_ns * 2 / 3)];
        faults.extend(
            times_ns.into_iter().zip(actions).map(|(time_ns, action)| Fault { time_ns, action }),
        );
    }
    faults.sort_by_key(|fault| fault.time_ns);
    faults
}
