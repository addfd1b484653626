//! Sizes the links of a generated grid to its load.

use flatwire_admission::{FailureHeadroom, Plan, PlanOptions, choose_schedules, is_leased};
use flatwire_model::{FlowClass, Network, Refusal, RelayId};
use rand::RngExt;

use super::topology::PORT_CAPACITY_BPS;
use super::{GenerateError, Random};
use crate::{Flow, create_forecast, resolve_protection};

/// Rates that carriers lease: T1, E1, bonded E1, E3, DS3, STM-1, STM-4 and Ethernet services.
const LEASED_RATES_KBPS: [u64; 13] = [
    1_544, 2_048, 4_096, 8_192, 10_000, 20_000, 34_368, 44_736, 100_000, 155_520, 200_000, 400_000,
    622_080,
];
const SLOW_RATE_BPS: u64 = 2_048_000;
/// Ratios of leased capacity to cover bandwidth, tried in order. A slower link takes longer to
/// serialize a slot, which leaves less of a deadline for queueing and so needs more cover.
const HEADROOM_FACTORS: [f64; 3] = [3.0, 6.0, 20.0];

/// Gives each leased link a standard rate at which every trip and alarm is admitted, and returns
/// the plan for those rates.
pub(super) fn size_links(
    network: &mut Network,
    flows: &[Flow],
    random: &mut Random,
) -> Result<Plan, GenerateError> {
    // Transient flows come last. The headroom factors cover them.
    let mut forecast = create_forecast(flows);
    forecast.retain(|flow| flow.close_ns.is_none());
    let checking_options =
        PlanOptions { failure_headroom: FailureHeadroom::None, ..PlanOptions::default() };
    let unconstrained_plan = choose_schedules(network, &forecast, &PlanOptions::default())?;
    check_critical_flows(&unconstrained_plan, flows)?;
    for headroom_factor in HEADROOM_FACTORS {
        let mut sized_network = network.clone();
        let links = sized_network.links.iter_mut().zip(&unconstrained_plan.network.links);
        for (link, planned_link) in links.filter(|(link, _)| !link.shared_risk_groups.is_empty()) {
            let cover_bps =
                planned_link.schedules[0].wire_bps().max(planned_link.schedules[1].wire_bps());
            let required_bps =
                (cover_bps as f64 * headroom_factor * random.random_range(1.0..1.5)) as u64;
            let mut rates_bps = LEASED_RATES_KBPS.into_iter().map(|rate_kbps| rate_kbps * 1_000);
            link.capacity_bps =
                rates_bps.find(|&rate_bps| rate_bps >= required_bps).unwrap_or(PORT_CAPACITY_BPS);
        }
        let plan = choose_schedules(&sized_network, &forecast, &checking_options)?;
        if check_critical_flows(&plan, flows).is_ok() {
            *network = sized_network;
            return Ok(plan);
        }
    }
    Ok(unconstrained_plan)
}

/// Gives [`SLOW_RATE_BPS`] to the leased links of the `site_count` substations that have the fewest.
pub(super) fn slow_down_sites(network: &mut Network, site_count: usize) {
    let mut site_links = vec![Vec::new(); network.sites.len()];
    for direction in network.iter_directions().filter(|&id| is_leased(network, id)) {
        let site = network.get_relay(network.get_sender(direction)).site.to_index();
        if !network.sites[site].is_control_center {
            site_links[site].push(direction.to_link());
        }
    }
    site_links.retain(|links| !links.is_empty());
    site_links.sort_by_key(Vec::len);
    for link in site_links.into_iter().take(site_count).flatten() {
        network.links[link.to_index()].capacity_bps = SLOW_RATE_BPS;
    }
}

/// Returns the plan for the permanent flows on the rates that `network` has.
pub(super) fn plan_permanent_flows(
    network: &Network,
    flows: &[Flow],
) -> Result<Plan, GenerateError> {
    let mut flows =
        Vec::from_iter(flows.iter().filter(|flow| flow.close_time_ns.is_none()).cloned());
    resolve_protection(network, &mut flows);
    Ok(choose_schedules(network, &create_forecast(&flows), &PlanOptions::default())?)
}

/// Returns whether `refusal` is for a home relay's processing time, which no link rate changes.
fn is_relay_limit(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::RelayCapacity { .. })
}

fn check_critical_flows(plan: &Plan, flows: &[Flow]) -> Result<(), GenerateError> {
    for (flow, outcome) in flows.iter().zip(&plan.outcomes) {
        if let Err(refusal) = outcome
            && flow.spec.class <= FlowClass::Alarm
            && !is_relay_limit(refusal)
        {
            return Err(GenerateError::Infeasible {
                flow: flow.name.clone(),
                reason: refusal.to_string(),
            });
        }
    }
    Ok(())
}

/// Returns the relay that forwards the most routes of permanent flows.
pub(super) fn find_busiest_relay(plan: &Plan, flows: &[Flow]) -> RelayId {
    let mut route_counts = vec![0_usize; plan.network.relays.len()];
    let outcomes =
        flows.iter().zip(&plan.outcomes).filter(|(flow, _)| flow.close_time_ns.is_none());
    let legs = outcomes.flat_map(|(_, outcome)| outcome).flat_map(|placement| &placement.legs);
    for hop in
        legs.flat_map(|leg| &leg.routes).flat_map(|route| &route.paths).flat_map(|path| &path.hops)
    {
        route_counts[plan.network.get_sender(hop.direction).to_index()] += 1;
    }
    let busiest_index = (0..route_counts.len()).max_by_key(|&index| route_counts[index]);
    RelayId::from_index(busiest_index.expect("the grid has relays"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, generate_scenario};

    #[test]
    fn only_a_refusal_by_a_link_makes_a_grid_infeasible() {
        let options = GenerateOptions { relay_count: 12, ..Default::default() };
        let scenario = generate_scenario(&options).unwrap();
        let (flows, forecast) = (&scenario.flows, create_forecast(&scenario.flows));
        let mut plan =
            choose_schedules(&scenario.network, &forecast, &PlanOptions::default()).unwrap();
        let index = flows.iter().position(|flow| flow.spec.class == FlowClass::Alarm).unwrap();
        for (refusal, is_feasible) in [
            (Refusal::RelayCapacity { relay: "a".into() }, true),
            (Refusal::Capacity { link: "a>b".into() }, false),
        ] {
            plan.outcomes[index] = Err(refusal);
            assert_eq!(check_critical_flows(&plan, flows).is_ok(), is_feasible);
        }
    }
}
