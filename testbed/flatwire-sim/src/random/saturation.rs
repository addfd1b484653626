//! Flows that fill the links to the admission limit, and their worst-case bursts.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, find_placement};
use flatwire_model::timing::POLICING_TOLERANCE_NS;
use flatwire_model::{DirectedLinkId, NS_PER_MS, Network, Path, Refusal};
use flatwire_scenario::{Flow, Scenario};
use rand::RngExt;

use super::choose_item;
use super::workload::{add_greedy_messages, generate_flow};
use crate::Random;

const MAX_REQUEST_COUNT: usize = 1_500;
const COMPETING_FLOW_COUNT: usize = 300;
/// The links count as full after this many refusals for capacity.
const REFUSAL_COUNT: usize = 100;
/// Longer than the refill of any generated token bucket, plus `BURST_NS` and `MAX_LEAD_NS`.
const ROUND_NS: u64 = 1_900 * NS_PER_MS;
const BURST_NS: u64 = 200 * NS_PER_MS;
/// Longest time by which a burst precedes its arrival at the target link.
const MAX_LEAD_NS: u64 = 150 * NS_PER_MS;

/// Returns the time from the nominal start at the ingress to the one on `target`.
fn find_offset_ns(network: &Network, path: &Path, target: DirectedLinkId) -> Option<u64> {
    let hop_index = path.hops.iter().position(|hop| hop.direction == target)?;
    let hops = path.hops[..hop_index].iter();
    Some(
        hops.map(|hop| crate::checks::booking::compute_hop_ns(network, hop.direction, hop.budget))
            .sum(),
    )
}

/// Adds flows until admission refuses them. Then, in each round, every flow sends all that its
/// contract allows, timed so that the bursts coincide on one of the links that caused a refusal.
pub(super) fn fill_links(scenario: &mut Scenario, random: &mut Random) {
    let (network, first_index) = (&scenario.network, scenario.flows.len());
    let mut ledger = Ledger::new(Arc::new(network.clone()));
    let (mut flow_paths, mut full_links) = (Vec::<Vec<Path>>::new(), Vec::new());
    for index in first_index..MAX_REQUEST_COUNT {
        let flow = generate_flow(network, index, random);
        match find_placement(&ledger, &Outages::default(), &flow.spec) {
            Ok(placement) => {
                let routes = placement.legs.iter().flat_map(|leg| &leg.routes);
                ledger
                    .book_routes(&flow.spec, routes.clone(), Purpose::Setup)
                    .expect("the placement fits");
                flow_paths.push(routes.flat_map(|route| route.paths.clone()).collect());
                scenario.flows.push(flow);
            }
            Err(Refusal::Capacity { link }) => {
                full_links.extend(
                    network.iter_directions().find(|&id| network.format_direction(id) == link),
                );
            }
            Err(_) => {}
        }
        if full_links.len() == REFUSAL_COUNT {
            break;
        }
    }
    full_links.push(DirectedLinkId(0));
    let end_ns = scenario.manifest.duration_ns() - BURST_NS;
    for round_ns in (MAX_LEAD_NS..end_ns).step_by(ROUND_NS as usize) {
        let target = choose_item(&full_links, random);
        let lead_ns = choose_item(&[0, POLICING_TOLERANCE_NS - NS_PER_MS], random);
        let flows = scenario.flows[first_index..].iter().zip(&flow_paths);
        for ((flow, paths), flow_index) in flows.zip(first_index as u32..) {
            let offset_ns = paths.iter().find_map(|path| find_offset_ns(network, path, target));
            let start_ns = round_ns - offset_ns.unwrap_or(0).min(MAX_LEAD_NS);
            add_greedy_messages(
                &mut scenario.messages,
                flow_index,
                &flow.spec,
                start_ns..start_ns + BURST_NS,
                lead_ns,
            );
        }
    }
}

/// Adds flows without messages that open at random times during the replay.
pub(super) fn add_competing_flows(scenario: &mut Scenario, random: &mut Random) {
    for _ in 0..COMPETING_FLOW_COUNT {
        let flow =
            generate_flow(&scenario.network, MAX_REQUEST_COUNT + scenario.flows.len(), random);
        let open_time_ns = random.random_range(1..scenario.manifest.duration_ns());
        scenario.flows.push(Flow { open_time_ns, ..flow });
    }
}

/// Closes a third of the flows during their bursts. For each, an equal flow requests the released
/// capacity and sends its own burst.
pub(super) fn replace_flows(scenario: &mut Scenario, first_index: usize, random: &mut Random) {
    for index in (first_index..scenario.flows.len()).step_by(3) {
        let close_time_ns = MAX_LEAD_NS + ROUND_NS * random.random_range(0..2);
        let flow = &mut scenario.flows[index];
        let successor = Flow {
            name: format!("{}_successor", flow.name),
            open_time_ns: close_time_ns + random.random_range(0..BURST_NS),
            ..flow.clone()
        };
        flow.close_time_ns = Some(close_time_ns);
        let (start_ns, flow_index) =
            (successor.open_time_ns + MAX_LEAD_NS, scenario.flows.len() as u32);
        add_greedy_messages(
            &mut scenario.messages,
            flow_index,
            &successor.spec,
            start_ns..start_ns + BURST_NS,
            0,
        );
        scenario.flows.push(successor);
    }
}
