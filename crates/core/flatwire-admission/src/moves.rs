//! Frees capacity for a refused flow or a repair by moving admitted flows off its limiting link, make before break.

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_model::{DirectedLinkId, FlowSpec, Grant, Leg, Network, Refusal, assess_leg};

use crate::search::search_placement;
use crate::{
    ClientHomes, Ledger, Outages, Purpose, Repair, check_changed_bound, find_repair, needs_repair,
};

/// Most flows for which other routes are searched on behalf of one request.
const MAX_CANDIDATE_COUNT: usize = 32;

/// A limiting link direction and the flows that could leave it.
#[derive(Clone, Debug)]
pub struct MoveCandidates {
    direction: DirectedLinkId,
    grants: Vec<Arc<Grant>>,
}

impl MoveCandidates {
    /// Selects those of `grants` with the smallest budgets on the link that `refusal` names, since
    /// their demand counts in the most windows. Returns `None` if `refusal` names no link.
    pub fn select<'a>(
        network: &Network,
        refusal: &Refusal,
        grants: impl Iterator<Item = &'a Arc<Grant>>,
    ) -> Option<Self> {
        let Refusal::Capacity { link } = refusal else { return None };
        let (sender, receiver) = link.split_once('>')?;
        let direction =
            network.find_direction(network.find_relay(sender)?, network.find_relay(receiver)?)?;
        Some(Self::select_on_link(direction, grants))
    }

    /// Like [`Self::select`], for the link of `direction`.
    pub fn select_on_link<'a>(
        direction: DirectedLinkId,
        grants: impl Iterator<Item = &'a Arc<Grant>>,
    ) -> Self {
        let find_budget = |grant: &'a Arc<Grant>| {
            let mut hops = grant.iter_routes().flat_map(|route| route.iter_hops());
            hops.find(|hop| hop.direction == direction).map(|hop| (hop.budget.0, grant))
        };
        let mut users: Vec<_> = grants.filter_map(find_budget).collect();
        users.sort_by_key(|(budget, _)| *budget);
        let grants = users.into_iter().take(MAX_CANDIDATE_COUNT).map(|(_, grant)| grant.clone());
        Self { direction, grants: grants.collect() }
    }

    /// Like [`find_moves`], for a repair of `grant` that only capacity prevents.
    pub fn find_moves_for_repair(
        &self,
        ledger: &Ledger,
        outages: &Outages,
        grant: &Grant,
    ) -> Option<Vec<(Arc<Grant>, Repair)>> {
        let has_repair = |ledger: &Ledger| find_repair(ledger, outages, grant).is_some();
        (!has_repair(ledger)).then(|| search_moves(ledger, outages, self, has_repair))?
    }
}

/// Finds reroutes after whose hold time `spec` fits. Their added routes fit together, beside the
/// routes that they replace, and each flow keeps its bound, its protection and its ends.
pub fn find_moves(
    ledger: &Ledger,
    outages: &Outages,
    spec: &FlowSpec,
    candidates: &MoveCandidates,
) -> Option<Vec<(Arc<Grant>, Repair)>> {
    let has_placement = |ledger: &Ledger| search_placement(ledger, outages, spec).is_some();
    search_moves(ledger, outages, candidates, has_placement)
}

/// Moves `candidates` until the ledger after their hold time `has_capacity`.
fn search_moves(
    ledger: &Ledger,
    outages: &Outages,
    candidates: &MoveCandidates,
    has_capacity: impl Fn(&Ledger) -> bool,
) -> Option<Vec<(Arc<Grant>, Repair)>> {
    let mut avoided = outages.clone();
    avoided.directions.insert(candidates.direction);
    let (mut during_hold, mut after_hold) = (ledger.clone(), ledger.clone());
    let mut moves = Vec::new();
    for grant in &candidates.grants {
        let Some(repair) = find_repair(&during_hold, &avoided, grant) else { continue };
        if !preserves_guarantees(ledger.network(), [outages, &avoided], grant, &repair)
            || during_hold.book_routes(&grant.spec, &repair.added, Purpose::Setup).is_err()
        {
            continue;
        }
        after_hold.book_routes(&grant.spec, &repair.added, Purpose::Setup).ok()?;
        after_hold.release_routes(&grant.spec, &repair.removed);
        moves.push((grant.clone(), repair));
        if has_capacity(&after_hold) {
            return Some(moves);
        }
    }
    None
}

/// Unlike a failed route, a replaced one still delivers messages, which the egress resequences with
/// those of the new routes. The bound must therefore hold for all of them together.
fn preserves_guarantees(
    network: &Network,
    [outages, avoided]: [&Outages; 2],
    grant: &Grant,
    repair: &Repair,
) -> bool {
    let mut moved = Grant { legs: repair.legs.clone(), ..grant.clone() };
    let (source, protection) = (grant.spec.source, grant.spec.protection);
    // `avoided` can make a home relay look failed, and a repair then settles for the other one.
    let assess = |leg| {
        let mut health = assess_leg(network, source, protection, leg, |route| {
            outages.is_route_live(network, route)
        });
        health.tolerance.protection = health.tolerance.protection.min(protection);
        health
    };
    if needs_repair(network, avoided, &moved)
        || needs_repair(network, outages, &moved)
        || repair.added.iter().any(|route| route.paths.len() > 1)
        || repair.legs.iter().zip(&grant.legs).any(|(leg, old_leg)| {
            assess(leg).combine_worst(assess(old_leg)) != assess(old_leg)
                // A client may reach only one of its homes, and nobody has asked them.
                || !ClientHomes::Unknown.allows_replacement(network, outages, grant, [old_leg, leg])
                || !list_common_risks(network, leg).is_subset(&list_common_risks(network, old_leg))
        })
    {
        return false;
    }
    for (leg, old_leg) in moved.legs.iter_mut().zip(&grant.legs) {
        leg.routes
            .extend(old_leg.routes.iter().filter(|route| repair.removed.contains(route)).cloned());
    }
    check_changed_bound((network, grant), (network, &moved)).is_ok()
}

/// Returns the shared-risk groups that every route of `leg` crosses. A move must add none: the flow
/// would lose messages to a cut that it survives now, and that cut may be undetected yet.
fn list_common_risks<'a>(network: &'a Network, leg: &Leg) -> BTreeSet<&'a String> {
    let route_risks = leg.routes.iter().map(|route| {
        let links = route.iter_hops().map(|hop| network.get_link(hop.direction));
        BTreeSet::from_iter(links.flat_map(|link| &link.shared_risk_groups))
    });
    route_risks.reduce(|common, risks| &common & &risks).unwrap_or_default()
}
