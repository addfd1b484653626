//! The admission rules of format version 1, which charged more for a hop and for blocking.
//!
//! A migrated log is applied again. A network version that its entries once refused must stay
//! refused, although today's rules would accept it.

use std::sync::Arc;

use flatwire_model::envelope::compute_fragment_payload_bytes;
use flatwire_model::{
    DirectedLinkId, FlowSpec, Grant, NS_PER_MS, NS_PER_S, NS_PER_US, Network, Path, Refusal,
    Schedule,
};

use crate::bound::compute_bound_ns;
use crate::demand::{HopDemand, Traffic};
use crate::ledger::Ledger;

/// Guard, send jitter, clock filter error and margin, and the resolution of the slack.
const HOP_ALLOWANCE_NS: u64 = 1_658 * NS_PER_US;
/// Clock filter error and margin, and the resolution of the age.
const AGE_ALLOWANCE_NS: u64 = 358 * NS_PER_US;
/// The size of the envelope until release 0.9.0.
const FORMER_ENVELOPE_BYTES: usize = 35;

/// Creates an empty ledger that books records with the former envelope.
pub fn create_ledger(network: Arc<Network>) -> Ledger {
    let mut ledger = Ledger::new(network);
    ledger.has_former_envelope = true;
    ledger
}

/// Gives the records of `demand` the size that they had with the former envelope.
pub(crate) fn add_former_envelope(spec: &FlowSpec, demand: &mut HopDemand) {
    let payload_bytes = compute_fragment_payload_bytes(spec.max_message_bytes as usize);
    demand.record_bytes +=
        (FORMER_ENVELOPE_BYTES + payload_bytes - demand.traffic.body_bytes) as u64;
}

/// Returns the fixed delay and the age uncertainty of `direction`.
fn compute_hop_terms_ns(network: &Network, direction: DirectedLinkId) -> [u64; 2] {
    let (link, schedule) = (network.get_link(direction), network.get_schedule(direction));
    let [slot_ns, cell_ns] = [schedule, Schedule { cells_per_slot: 1, ..schedule }]
        .map(|schedule| (schedule.slot_wire_bits() * NS_PER_S).div_ceil(link.capacity_bps));
    let drift_ns = (50 * NS_PER_MS).max(16 * schedule.period_ns()) / 5_000;
    let variation_ns = 2 * link.latency_ns.saturating_sub(link.min_latency_ns);
    [
        HOP_ALLOWANCE_NS + slot_ns + link.latency_ns,
        AGE_ALLOWANCE_NS + drift_ns + variation_ns + cell_ns.min(link.latency_ns),
    ]
}

/// Returns the worst-case delay of `grant` on `network`.
pub fn compute_delay_ns(network: &Network, grant: &Grant) -> u64 {
    let sum_terms_ns = |path: &Path, term_index: usize| -> u64 {
        path.hops.iter().map(|hop| compute_hop_terms_ns(network, hop.direction)[term_index]).sum()
    };
    let mut max_ns = 0;
    for leg in &grant.legs {
        let paths = leg.routes.iter().flat_map(|route| &route.paths);
        let uncertainty_ns = paths.map(|path| sum_terms_ns(path, 1)).fold(0, u64::max);
        for route in &leg.routes {
            let traffic = Traffic::new(&grant.spec, route.paths.len());
            for path in &route.paths {
                let budgets_ns: u64 = path.hops.iter().map(|hop| hop.budget.to_ns()).sum();
                let spacing_ns = traffic.compute_spacing_delay_ns(path.spacing_ns);
                let delay_ns = spacing_ns + budgets_ns + sum_terms_ns(path, 0) + uncertainty_ns;
                max_ns = compute_bound_ns(delay_ns, path.hops.len()).max(max_ns);
            }
        }
    }
    max_ns
}

/// Checks that `grants` keep their bounds on `network`, and that each schedule that differs between
/// the ledgers `previous` and `next` covers its demand. `next` comes from [`create_ledger`].
pub fn check_network<'a>(
    previous: &Ledger,
    next: &Ledger,
    network: &Network,
    mut grants: impl Iterator<Item = &'a Grant>,
) -> Result<(), Refusal> {
    let mut links = previous.links.iter().zip(&next.links);
    if links.all(|(old, new)| old.schedule == new.schedule || new.is_extensible())
        && grants.all(|grant| compute_delay_ns(network, grant) <= grant.bound_ns)
    {
        return Ok(());
    }
    let message =
        "the open flows do not fit a file of format version 1; run configure and sign again";
    Err(Refusal::InvalidRequest(message.into()))
}
