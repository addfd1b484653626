//! Drops the failed routes whose capacity a replacement needs. Other failed routes stay booked, so
//! that they deliver again as soon as their links return.

use flatwire_admission::{Ledger, Outages, Repair, find_repair};
use flatwire_model::{Grant, Hop, NS_PER_S, Route};

use super::is_in_service;

/// How long a leg with no route in service keeps one through an unreachable relay, which may only
/// have stalled.
const RELAY_OUTAGE_TIMEOUT_NS: u64 = NS_PER_S;
/// How long a leg with another route in service keeps one whose links may only be flapping.
pub(super) const LINK_OUTAGE_TIMEOUT_NS: u64 = 2 * NS_PER_S;

/// Returns a repair that only drops routes of `grant`, if a replacement fits after their hold time.
/// `wait_ns` is the time for which no replacement has fitted.
pub(super) fn find_release(
    ledger: &Ledger,
    outages: &Outages,
    grant: &Grant,
    wait_ns: u64,
) -> Option<Repair> {
    let is_unreachable =
        |hop: &Hop| outages.relays.contains(&ledger.network().get_receiver(hop.direction));
    let has_timed_out = |route: &Route, has_live_route: bool| {
        if route.iter_hops().any(is_unreachable) {
            has_live_route || wait_ns >= RELAY_OUTAGE_TIMEOUT_NS
        } else {
            // A link that is out of service for its latency or loss still passes most cells.
            has_live_route && wait_ns >= LINK_OUTAGE_TIMEOUT_NS
        }
    };
    let mut release = Repair { legs: grant.legs.clone(), ..Repair::default() };
    for leg in &mut release.legs {
        let has_live_route = leg.routes.iter().any(|route| is_in_service(outages, route));
        release.removed.extend(leg.routes.extract_if(.., |route| {
            // An ingress that is out of service cannot confirm that it has stopped.
            !is_in_service(outages, route)
                && !outages.relays.contains(&route.ingress)
                && has_timed_out(route, has_live_route)
        }));
    }
    if release.removed.is_empty() {
        return None;
    }
    let mut after_hold = ledger.clone();
    after_hold.release_routes(&grant.spec, &release.removed);
    find_repair(&after_hold, outages, grant).map(|_| release)
}
