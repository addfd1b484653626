//! Protected trips over eight hops of slow or jittery lines. `--nocapture` prints the least deadlines.

use flatwire_admission::{
    Outages, check_bound, check_changed_bound, check_idle_bound, find_placement,
};
use flatwire_model::*;

use crate::support::*;

const HOP_COUNT: usize = 8;
const PLANE_COUNT: usize = 3;

/// Creates nine sites in a row, with one relay on each of three planes. Copies of `line` join
/// adjacent sites. Endpoints 0 and 1 are homed on two relays of the first and of the last site.
pub(crate) fn create_ladder(line: &Link) -> Network {
    let mut network = Network::default();
    for site_index in 0..=HOP_COUNT {
        let name = format!("s{site_index}");
        let site = Site { name: name.clone(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
        let site = network.add_site(site).unwrap();
        let relays: [RelayId; PLANE_COUNT] = std::array::from_fn(|plane| {
            network.add_relay(&format!("{name}r{plane}"), site).unwrap()
        });
        for (plane, relay) in relays.into_iter().enumerate() {
            let next = relays[(plane + 1) % PLANE_COUNT];
            network.add_link(Link::new([relay, next], 50 * NS_PER_US, 100_000_000)).unwrap();
            if let Some(index) = relay.to_index().checked_sub(PLANE_COUNT) {
                let relays = [RelayId::from_index(index), relay];
                network.add_link(Link { relays, ..line.clone() }).unwrap();
            }
        }
        if site_index % HOP_COUNT == 0 {
            network.add_endpoint(&name, &relays[..2]).unwrap();
        }
    }
    network
}

fn create_line(capacity_bps: u64, latency_us: u64, period_us: u32, cell_bytes: u16) -> Link {
    let schedule = Schedule { cell_bytes, period_us, cells_per_slot: 1 };
    assert!(schedule.wire_bps() <= capacity_bps / 100 * 95);
    let link = Link::new([RelayId(0); 2], latency_us * NS_PER_US, capacity_bps);
    Link { schedules: [schedule; 2], ..link }
}

pub(crate) fn create_trip(deadline_ms: u64) -> FlowSpec {
    FlowSpec {
        deadline_ns: deadline_ms * NS_PER_MS,
        max_message_bytes: 96,
        message_interval_ns: 20 * NS_PER_MS,
        ..create_spec(0, 1, Protection::Full)
    }
}

/// Admits `flow_count` flows like `spec` in each direction.
#[track_caller]
fn assert_admitted(line: &Link, spec: &FlowSpec, flow_count: usize) {
    let mut ledger = create_ledger(&create_ladder(line));
    let infeasible_spec = FlowSpec { deadline_ns: 10 * NS_PER_MS, ..spec.clone() };
    println!("{:?}", find_placement(&ledger, &Outages::default(), &infeasible_spec).err());
    let reverse =
        FlowSpec { source: spec.destinations[0], destinations: vec![spec.source], ..spec.clone() };
    for spec in [spec, &reverse].repeat(flow_count) {
        let grant = admit_flow(&mut ledger, spec).unwrap();
        let hop_counts = Vec::from_iter(grant.iter_routes().map(|route| route.iter_hops().count()));
        assert_eq!(hop_counts, [HOP_COUNT; 2]);
    }
}

#[test]
fn a_trip_crosses_eight_e1_lines_in_48_ms() {
    for (cell_bytes, deadline_ms) in [(192, 45), (237, 48)] {
        let line = create_line(2_048_000, 500, 1_250, cell_bytes);
        assert_admitted(&line, &create_trip(deadline_ms), 1);
    }
}

#[test]
#[should_panic(expected = "known issue A.10")]
fn a_trip_crosses_eight_e1_lines_in_40_ms() {
    let mut ledger = create_ledger(&create_ladder(&create_line(2_048_000, 500, 1_250, 192)));
    admit_flow(&mut ledger, &create_trip(40)).expect("known issue A.10");
}

#[test]
fn a_trip_crosses_eight_lines_of_3_mbps_in_40_ms() {
    assert_admitted(&create_line(3_000_000, 500, 1_000, 192), &create_trip(40), 1);
}

#[test]
fn the_default_goose_profile_crosses_eight_e3_lines_in_40_ms() {
    let goose = FlowSpec {
        max_message_bytes: 512,
        burst_messages: 8,
        message_interval_ns: 4 * NS_PER_MS,
        ..create_trip(40)
    };
    let mut line = create_line(34_000_000, 500, 1_000, 1_279);
    line.schedules.iter_mut().for_each(|schedule| schedule.cells_per_slot = 3);
    assert_admitted(&line, &goose, 1);
}

#[test]
fn a_jittery_line_costs_its_jitter_once() {
    for (latencies_us, deadline_ms, flow_count) in
        [([200, 750, 1_500], 45, 6), ([200, 450, 1_500], 40, 6), ([300, 500, 1_850], 40, 6)]
    {
        let [least_us, floor_us, limit_us] = latencies_us;
        let line = Link {
            min_latency_ns: least_us * NS_PER_US,
            floor_latency_ns: Some(floor_us * NS_PER_US),
            ..create_line(100_000_000, limit_us, 1_000, 1_100)
        };
        assert_admitted(&line, &create_trip(deadline_ms), flow_count);
    }
}

#[test]
fn a_flow_is_refused_if_its_records_would_block_a_tight_trip() {
    let mut ledger = create_ledger(&create_ladder(&create_line(2_048_000, 500, 1_250, 192)));
    let trip = admit_flow(&mut ledger, &create_trip(46)).unwrap();
    let mut route = trip.legs[0].routes[0].clone();
    route.paths[0].hops.iter_mut().for_each(|hop| hop.budget = BudgetIndex(80));
    let slow = FlowSpec { message_interval_ns: NS_PER_S, ..create_trip(1_000) };
    let purpose = flatwire_admission::Purpose::Setup;
    assert!(ledger.book_routes(&slow, [&route], purpose).is_err());
    ledger.release_routes(&trip.spec, trip.iter_routes());
    ledger.book_routes(&slow, [&route], purpose).unwrap();
    assert!(ledger.book_routes(&trip.spec, trip.iter_routes(), purpose).is_err());
}

#[test]
fn grant_without_room_for_the_reverse_cells_stays_valid_but_may_not_get_slower() {
    let network = create_ladder(&create_line(2_048_000, 500, 1_250, 192));
    let mut grant = admit_flow(&mut create_ledger(&network), &create_trip(45)).unwrap();
    grant.bound_ns = 40 * NS_PER_MS;
    assert_eq!(check_changed_bound((&network, &grant), (&network, &grant)), Ok(()));
    let mut next = network.clone();
    for hop in grant.iter_routes().flat_map(Route::iter_hops) {
        let direction = hop.direction.to_reverse();
        next.set_schedule(
            direction,
            Schedule { cell_bytes: 200, ..network.get_schedule(direction) },
        );
    }
    assert_eq!(check_bound(&next, &grant), Ok(()));
    assert!(check_changed_bound((&network, &grant), (&next, &grant)).is_err());
}

#[test]
fn grant_without_room_for_the_reverse_cells_keeps_its_idle_bound_unless_those_are_large() {
    let mut network = create_ladder(&create_line(2_048_000, 500, 1_250, 192));
    let mut grant = admit_flow(&mut create_ledger(&network), &create_trip(45)).unwrap();
    grant.bound_ns = 37 * NS_PER_MS;
    assert_eq!(
        (check_bound(&network, &grant), check_idle_bound(&network, &grant)),
        (Ok(()), Ok(()))
    );
    for hop in grant.iter_routes().flat_map(Route::iter_hops) {
        let schedule = Schedule { cell_bytes: 500, period_us: 2_500, cells_per_slot: 1 };
        network.set_schedule(hop.direction.to_reverse(), schedule);
    }
    assert_eq!(check_bound(&network, &grant), Ok(()));
    assert!(check_idle_bound(&network, &grant).is_err());
}
