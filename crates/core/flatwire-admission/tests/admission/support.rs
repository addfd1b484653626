//! Small networks and flows.

use std::sync::Arc;

use flatwire_admission::{Ledger, Outages, Purpose, check_bound, find_placement};
use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::envelope::compute_policed_interval_ns;
use flatwire_model::*;

/// Creates relays `r0`, `r1`, ... joined by `(a, b, latency_us)`. Endpoint `i` is at relay `i`.
pub(crate) fn create_network(links: &[(u16, u16, u64)]) -> Network {
    let mut network = Network::default();
    let site = Site { name: "site".into(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    for index in 0..=links.iter().map(|&(a, b, _)| a.max(b)).max().unwrap() {
        let relay = network.add_relay(&format!("r{index}"), site).unwrap();
        // Only links limit admission.
        network.relays[relay.to_index()].speed_percent = MAX_SPEED_PERCENT;
        network.add_endpoint(&format!("e{index}"), &[relay]).unwrap();
    }
    for &(a, b, latency_us) in links {
        let link = Link::new([RelayId(a), RelayId(b)], latency_us * NS_PER_US, 100_000_000);
        network.add_link(link).unwrap();
    }
    network
}

pub(crate) fn create_ledger(network: &Network) -> Ledger {
    Ledger::new(Arc::new(network.clone()))
}

/// Creates a 40 ms trip flow of one 100-byte message a second.
pub(crate) fn create_spec(source: u32, destination: u32, protection: Protection) -> FlowSpec {
    FlowSpec {
        source: EndpointId(source),
        destinations: vec![EndpointId(destination)],
        class: FlowClass::Trip,
        deadline_ns: 40 * NS_PER_MS,
        max_message_bytes: 100,
        burst_messages: 1,
        message_interval_ns: NS_PER_S,
        protection,
    }
}

/// Returns the `message_interval_ns` for which the policer enforces exactly `policed_ns`.
pub(crate) fn find_contract_interval_ns(policed_ns: u64) -> u64 {
    (0..8).fold(policed_ns, |ns, _| ns + policed_ns - compute_policed_interval_ns(ns))
}

/// Creates a route along the chain `r0`, `r1`, ... that starts at `first_relay`.
pub(crate) fn create_chain_route(first_relay: usize, budgets_ns: &[u64], spacing_ns: u64) -> Route {
    let create_hop = |(index, budget_ns)| Hop {
        direction: LinkId::from_index(first_relay + index).to_directions()[0],
        budget: BudgetIndex(BUDGET_GRID_NS.binary_search(budget_ns).unwrap() as u8),
    };
    Route {
        ingress: RelayId::from_index(first_relay),
        egress: RelayId::from_index(first_relay + budgets_ns.len()),
        paths: vec![Path {
            hops: budgets_ns.iter().enumerate().map(create_hop).collect(),
            spacing_ns,
        }],
    }
}

/// Searches and books `spec`. Whatever the search finds must pass the recheck and keep its bound.
pub(crate) fn admit_flow(ledger: &mut Ledger, spec: &FlowSpec) -> Result<Grant, Refusal> {
    let placement = find_placement(ledger, &Outages::default(), spec)?;
    let grant = placement.into_grant(FlowId(1), "flow".into(), spec.clone());
    ledger.book_routes(spec, grant.iter_routes(), Purpose::Setup).unwrap();
    check_bound(ledger.network(), &grant).unwrap();
    assert!(grant.bound_ns <= spec.deadline_ns);
    Ok(grant)
}

/// Lists the relay indices of every path of `routes`, sorted.
pub(crate) fn list_paths<'a>(
    network: &Network,
    routes: impl IntoIterator<Item = &'a Route>,
) -> Vec<Vec<u16>> {
    let mut paths = Vec::new();
    for route in routes {
        for path in &route.paths {
            let receivers = path.hops.iter().map(|hop| network.get_receiver(hop.direction).0);
            paths.push(Vec::from_iter([route.ingress.0].into_iter().chain(receivers)));
        }
    }
    paths.sort();
    paths
}

/// Creates a chain whose links supply exactly `record_count` records of `spec` within one slot,
/// after all but one byte of a record that blocks them.
pub(crate) fn create_counted_chain(
    link_count: u16,
    spec: &FlowSpec,
    record_count: usize,
) -> Network {
    let body_bytes = flatwire_admission::Traffic::new(spec, 1).body_bytes;
    let bytes = (record_count + 1) * compute_record_bytes(body_bytes, link_count.into()) - 1;
    let schedule = (MIN_CELL_BYTES..)
        .map(|cell_bytes| Schedule { cell_bytes, ..Schedule::default() })
        .find(|schedule| schedule.slot_guaranteed_bytes() >= bytes as u64)
        .unwrap();
    let mut network = create_network(&Vec::from_iter((0..link_count).map(|i| (i, i + 1, 0))));
    network.iter_directions().for_each(|direction| network.set_schedule(direction, schedule));
    network
}
