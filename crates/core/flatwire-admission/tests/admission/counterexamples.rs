//! Traffic that makes a record late if the ledger leaves out one of its rules. Each test shows
//! the miss on a link that sends one record a slot, then that the ledger rules the traffic out.

use flatwire_admission::{Ledger, Purpose};
use flatwire_model::timing::POLICING_TOLERANCE_NS;
use flatwire_model::*;

use crate::support::*;

/// Returns whether earliest-deadline-first meets every `(arrival, deadline)`, given in slots.
fn meets_deadlines(records: &[(u64, u64)]) -> bool {
    let mut waiting = records.to_vec();
    waiting.sort_by_key(|&(_, deadline)| deadline);
    (0..100).all(|slot| {
        let index = waiting.iter().position(|&(arrival, _)| arrival <= slot);
        index.is_none_or(|index| waiting.remove(index).1 > slot)
    })
}

fn try_booking(ledger: &mut Ledger, spec: &FlowSpec, route: &Route) -> bool {
    ledger.book_routes(spec, [route], Purpose::Setup).is_ok()
}

/// Books `route` until it is refused, and returns the number of bookings.
fn fill_route(ledger: &mut Ledger, spec: &FlowSpec, route: &Route) -> usize {
    (0..).take_while(|_| try_booking(ledger, spec, route)).count()
}

/// X3: a closed flow's record has left, but the records that it delayed are still queued.
#[test]
fn x3_capacity_stays_booked_until_the_busy_period_has_ended() {
    assert!(meets_deadlines(&[(0, 3), (0, 3), (0, 1)]));
    assert!(!meets_deadlines(&[(0, 3), (0, 3), (0, 1), (1, 2)]));
    assert!(meets_deadlines(&[(0, 3), (0, 3), (0, 1), (3, 4)]));

    let background = create_spec(0, 1, Protection::None);
    let closing = FlowSpec { deadline_ns: 6 * NS_PER_MS, ..background.clone() };
    let mut ledger = create_ledger(&create_counted_chain(1, &closing, 1));
    let route = create_chain_route(0, &[NS_PER_MS], 0);
    assert_eq!(fill_route(&mut ledger, &closing, &route), 1);
    // These keep the queue busy for 30 ms, long after the closed flow's own bound.
    fill_route(&mut ledger, &background, &create_chain_route(0, &[30 * NS_PER_MS], 0));
    assert!(ledger.compute_hold_ns(&closing, [&route]) >= closing.deadline_ns + 30 * NS_PER_MS);
    assert!(!try_booking(&mut ledger, &closing, &route));
    ledger.release_routes(&closing, [&route]);
    assert!(try_booking(&mut ledger, &closing, &route));
}

/// X4: records that start 2 ms apart on one link can start closer together on the next.
#[test]
fn x4_transit_variation_is_part_of_the_demand() {
    assert!(meets_deadlines(&[(2, 3), (4, 5), (2, 4)]));
    assert!(!meets_deadlines(&[(2, 3), (3, 4), (2, 4)]));

    let crossing = create_spec(1, 2, Protection::None);
    let message_interval_ns = find_contract_interval_ns(POLICING_TOLERANCE_NS + 2 * NS_PER_MS);
    let periodic = FlowSpec { message_interval_ns, ..crossing.clone() };
    let count_crossing_flows = |route: Route| {
        let mut ledger = create_ledger(&create_counted_chain(2, &periodic, 1));
        assert!(try_booking(&mut ledger, &periodic, &route));
        fill_route(&mut ledger, &crossing, &create_chain_route(1, &[2 * NS_PER_MS], 0))
    };
    let first_hop_count = count_crossing_flows(create_chain_route(1, &[NS_PER_MS], 0));
    let second_hop_count = count_crossing_flows(create_chain_route(0, &[NS_PER_MS; 2], 0));
    assert_eq!(second_hop_count, first_hop_count - 1);
}

/// A record sent under the old budget and one sent under the new budget can be due together.
#[test]
fn budget_change_books_the_sum_of_old_and_new_demand() {
    assert!(meets_deadlines(&[(0, 3), (0, 3), (0, 3), (2, 5)]));
    assert!(meets_deadlines(&[(0, 3), (0, 3), (2, 3)]));
    assert!(!meets_deadlines(&[(0, 3), (0, 3), (0, 3), (2, 3)]));

    let spec = create_spec(0, 1, Protection::None);
    let mut ledger = create_ledger(&create_counted_chain(1, &spec, 1));
    let [old, new] = [3, 1].map(|budget_ms| create_chain_route(0, &[budget_ms * NS_PER_MS], 0));
    fill_route(&mut ledger, &spec, &old);
    assert!(ledger.book_routes(&spec, [&new], Purpose::Restoration).is_err());
    ledger.release_routes(&spec, [&old]);
    assert!(ledger.book_routes(&spec, [&new], Purpose::Restoration).is_ok());
}
