//! Drops the failed routes whose capacity a replacement needs. Other failed routes stay booked, so
//! that they deliver again as soon as their links return.

use flatwire_admission::{Ledger, Outages, Repair, find_repair};
use flatwire_model::{AdminState, Grant, Hop, NS_PER_S, Route};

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
    let network = ledger.network();
    let is_unreachable = |hop: &Hop| outages.relays.contains(&network.get_receiver(hop.direction));
    let is_removed = |hop: &Hop| network.get_link(hop.direction).state == AdminState::Removed;
    let has_timed_out = |route: &Route, has_live_route: bool| {
        if route.iter_hops().any(is_removed) {
            true
        } else if route.iter_hops().any(is_unreachable) {
            has_live_route || wait_ns >= RELAY_OUTAGE_TIMEOUT_NS
        } else {
            // A link that is out of service for its latency or loss still passes most cells.
            has_live_route && wait_ns >= LINK_OUTAGE_TIMEOUT_NS
        }
    };
    let mut release = Repair { legs: grant.legs.clone(), ..Repair::default() };
    for leg in &mut release.legs {
        let live_index = leg.routes.iter().position(|route| outages.is_route_live(network, route));
        let has_live_route = live_index.is_some();
        // Standby routes yield their capacity, except the first in service if no other route is.
        if let Some(index @ 2..) = live_index {
            leg.routes.swap(0, index);
            release.removed.extend(leg.routes.drain(1..));
        } else if leg.routes.len() > 2 {
            release.removed.extend(leg.routes.drain(2..));
        }
        release.removed.extend(leg.routes.extract_if(.., |route| {
            // An ingress that is out of service cannot confirm that it has stopped.
            !outages.is_route_live(network, route)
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

#[cfg(test)]
mod tests {
    use flatwire_admission::{Purpose, find_placement};
    use flatwire_model::{FlowId, FlowSpec, Protection};

    use super::super::job::tests::create_mesh;
    use super::*;

    /// Returns the first whole second at which a failed route of two hops is dropped.
    fn find_drop_time_s(protection: Protection, is_relay_unreachable: bool) -> Option<u64> {
        let (network, spec) = create_mesh();
        let spec = FlowSpec { protection, ..spec };
        let mut ledger = Ledger::new(network.clone());
        // The first link joins the two home relays.
        let mut outages = Outages::default();
        outages.directions.extend(network.iter_directions().take(2));
        let placement = find_placement(&ledger, &outages, &spec).unwrap();
        ledger.book_routes(&spec, placement.iter_routes(), Purpose::Setup).unwrap();
        let direction = placement.legs[0].routes[0].paths[0].hops[0].direction;
        outages.directions.insert(direction);
        outages.relays.extend(is_relay_unreachable.then(|| network.get_receiver(direction)));
        let grant = placement.into_grant(FlowId(1), String::new(), spec);
        (0..60).find(|wait_s| find_release(&ledger, &outages, &grant, wait_s * NS_PER_S).is_some())
    }

    #[test]
    fn standby_route_is_dropped_unless_no_other_route_is_in_service() {
        let (network, spec) = create_mesh();
        let (mut ledger, idle) = (Ledger::new(network), Outages::default());
        let placement = find_placement(&ledger, &idle, &spec).unwrap();
        let mut grant = placement.into_grant(FlowId(1), String::new(), spec);
        let pair = grant.legs[0].routes.clone();
        ledger.book_routes(&grant.spec, pair.iter().chain(&pair), Purpose::Setup).unwrap();
        let list_remaining_routes = |grant: &Grant, failed: &Route| {
            let directions = failed.iter_hops().map(|hop| hop.direction).collect();
            let outages = Outages { directions, ..Outages::default() };
            find_release(&ledger, &outages, grant, 0).unwrap().legs.remove(0).routes
        };
        grant.legs[0].routes.push(pair[1].clone());
        assert_eq!(list_remaining_routes(&grant, &pair[1]), pair);
        grant.legs[0].routes[1] = pair[0].clone();
        assert_eq!(list_remaining_routes(&grant, &pair[0]), pair[1..]);
    }

    #[test]
    fn route_that_may_still_deliver_is_dropped_late_or_never() {
        assert_eq!(find_drop_time_s(Protection::Full, true), Some(0));
        assert_eq!(find_drop_time_s(Protection::None, true), Some(1));
        assert_eq!(find_drop_time_s(Protection::Full, false), Some(2));
        assert_eq!(find_drop_time_s(Protection::None, false), None);
    }
}
