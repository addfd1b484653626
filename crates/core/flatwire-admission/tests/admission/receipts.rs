//! The capacity for receipts, on the control route from each egress to each ingress.

use flatwire_admission::{
    Ledger, Outages, PlanOptions, Purpose, choose_schedules, find_restored_placement,
};
use flatwire_model::*;

use crate::planning::{count_admitted, create_flows, replan};
use crate::support::*;

fn create_telemetry_spec() -> FlowSpec {
    let spec = create_spec(0, 1, Protection::None);
    FlowSpec { class: FlowClass::Telemetry, deadline_ns: NS_PER_S, max_message_bytes: 16, ..spec }
}

/// Admits telemetry from relay 0 until its receipts fill the slow direction from relay 1.
fn fill_reverse_direction() -> (Ledger, Grant) {
    let mut network = create_network(&[(0, 1, 0)]);
    network.links[0].schedules[1] =
        Schedule { cell_bytes: 400, period_us: 10_000, cells_per_slot: 1 };
    let (mut ledger, spec) = (create_ledger(&network), create_telemetry_spec());
    let grant = std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).last().unwrap();
    assert_eq!(admit_flow(&mut ledger, &spec), Err(Refusal::Capacity { link: "r1>r0".into() }));
    (ledger, grant)
}

fn assert_trips_are_admitted(ledger: &mut Ledger) {
    for (source, destination) in [(0, 1), (1, 0)] {
        let spec = create_spec(source, destination, Protection::None);
        admit_flow(ledger, &FlowSpec { deadline_ns: 100 * NS_PER_MS, ..spec }).unwrap();
    }
}

#[test]
fn receipts_of_other_classes_leave_the_reserved_share_to_trips() {
    assert_trips_are_admitted(&mut fill_reverse_direction().0);
}

#[test]
fn overbooked_receipts_refuse_neither_a_trip_nor_a_restored_flow() {
    let (mut ledger, grant) = fill_reverse_direction();
    for _ in 0..300 {
        ledger.book_routes(&grant.spec, grant.iter_routes(), Purpose::Restoration).unwrap();
    }
    assert_trips_are_admitted(&mut ledger);
    assert!(
        find_restored_placement(&ledger, &Outages::default(), &grant.spec, &grant.legs).is_some()
    );
}

#[test]
fn plan_sizes_the_reverse_direction_for_receipts() {
    let network = create_network(&[(0, 1, 0)]);
    let mut forecast = create_flows(FlowClass::Telemetry, [0, 1], 12_000);
    forecast.iter_mut().for_each(|flow| flow.spec = create_telemetry_spec());
    let plan =
        |flow_count| choose_schedules(&network, &forecast[..flow_count], &PlanOptions::default());
    for plan in [plan(12_000).unwrap(), replan(&plan(10).unwrap().network, &forecast)] {
        assert_eq!(count_admitted(&plan), 12_000);
        assert!(plan.network.links[0].schedules[1].wire_bps() > 12_000 * 32 * 8);
    }
}

#[test]
fn new_flow_avoids_a_direction_that_receipts_fill() {
    let (ledger, _) = fill_reverse_direction();
    // The latency keeps the control route on the direct link.
    let mut network = create_network(&[(0, 1, 0), (0, 2, 40_000), (2, 1, 40_000)]);
    network.links[0] = ledger.network().links[0].clone();
    let mut ledger = ledger.with_network(network.clone().into()).unwrap();
    let spec = FlowSpec {
        class: FlowClass::Alarm,
        deadline_ns: NS_PER_S,
        ..create_spec(1, 0, Protection::None)
    };
    let grant = admit_flow(&mut ledger, &spec).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[1, 2, 0]]);
}

#[test]
fn new_flow_ends_at_the_home_whose_receipts_fit() {
    let (ledger, _) = fill_reverse_direction();
    let mut network = create_network(&[(0, 1, 0), (0, 2, 40_000)]);
    network.links[0] = ledger.network().links[0].clone();
    let destination = network.add_endpoint("dual", &[RelayId(1), RelayId(2)]).unwrap();
    let mut ledger = ledger.with_network(network.clone().into()).unwrap();
    let spec = FlowSpec { destinations: vec![destination], ..create_telemetry_spec() };
    let grant = admit_flow(&mut ledger, &spec).unwrap();
    assert_eq!(list_paths(&network, grant.iter_routes()), [[0, 2]]);
}

#[test]
fn routes_with_the_same_ends_book_their_receipts_once() {
    let mut network = create_network(&[(0, 1, 0), (0, 2, 40_000), (2, 1, 40_000)]);
    network.links[0] = fill_reverse_direction().0.network().links[0].clone();
    let [unprotected_count, protected_count] =
        [Protection::None, Protection::Full].map(|protection| {
            let (mut ledger, spec) =
                (create_ledger(&network), FlowSpec { protection, ..create_telemetry_spec() });
            std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).count()
        });
    assert_eq!(protected_count, unprotected_count);
}

#[test]
fn replanning_makes_room_for_online_alarms_beside_circuits_with_unbooked_receipts() {
    let mut forecast = create_flows(FlowClass::Telemetry, [0, 1], 5_000);
    forecast.iter_mut().for_each(|flow| flow.spec = create_telemetry_spec());
    let mut network = replan(&create_network(&[(0, 1, 0)]), &forecast).network;
    let open_alarms = |network: &Network| {
        let mut ledger = create_ledger(network);
        for circuit in network.circuits.iter_circuits() {
            ledger.overbook_routes(&circuit.spec, circuit.iter_routes()).unwrap();
        }
        let specs = [[0, 1], [1, 0]].map(|[source, destination]| FlowSpec {
            class: FlowClass::Alarm,
            deadline_ns: NS_PER_S,
            ..create_spec(source, destination, Protection::None)
        });
        specs.map(|spec| admit_flow(&mut ledger, &spec).is_ok())
    };
    let expected = open_alarms(&network);
    network.links[0].schedules[1] = fill_reverse_direction().0.network().links[0].schedules[1];
    assert_ne!(open_alarms(&network), expected);
    let replanned = replan(&network, &forecast).network;
    assert!(replanned.circuits == network.circuits);
    assert_eq!(open_alarms(&replanned), expected);
}

fn create_burst_spec() -> FlowSpec {
    let spec = create_spec(1, 0, Protection::None);
    FlowSpec {
        class: FlowClass::Telemetry,
        deadline_ns: 4 * NS_PER_S,
        max_message_bytes: 2_000,
        burst_messages: 24,
        message_interval_ns: 2 * NS_PER_S,
        ..spec
    }
}

/// The burst takes 1.8 s of the slow direction, in which half of the control share serves 33 flows' receipts.
#[test]
fn long_burst_and_receipts_beyond_the_control_share_exclude_each_other() {
    let (full, _) = fill_reverse_direction();
    let (burst, spec) = (create_burst_spec(), create_telemetry_spec());
    let mut ledger = create_ledger(full.network());
    admit_flow(&mut ledger, &burst).unwrap();
    let flow_count = std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).count();
    assert!((33..50).contains(&flow_count), "flow_count = {flow_count}");
    assert_trips_are_admitted(&mut ledger);

    let mut ledger = create_ledger(full.network());
    (0..200).for_each(|_| _ = admit_flow(&mut ledger, &spec).unwrap());
    assert_eq!(admit_flow(&mut ledger, &burst), Err(Refusal::Capacity { link: "r1>r0".into() }));
}

#[test]
fn plan_sizes_a_direction_for_receipts_beside_long_bursts() {
    for (flow_count, burst_count) in [(100, 1), (600, 1), (600, 10), (3_000, 30)] {
        let mut forecast = create_flows(FlowClass::Telemetry, [0, 1], flow_count + burst_count);
        for (index, flow) in forecast.iter_mut().enumerate() {
            flow.spec =
                if index < flow_count { create_telemetry_spec() } else { create_burst_spec() };
        }
        let network = create_network(&[(0, 1, 0)]);
        let plan = choose_schedules(&network, &forecast, &PlanOptions::default()).unwrap();
        assert_eq!(count_admitted(&plan), forecast.len());
    }
}

/// The bursts of other flows stop no trip, so they can delay the receipts of trips.
#[test]
#[should_panic(expected = "known issue A3")]
fn trips_are_admitted_only_with_timely_receipts_beside_a_long_burst() {
    let mut ledger = create_ledger(fill_reverse_direction().0.network());
    admit_flow(&mut ledger, &create_burst_spec()).unwrap();
    let spec = FlowSpec { class: FlowClass::Trip, ..create_telemetry_spec() };
    let flow_count = std::iter::from_fn(|| admit_flow(&mut ledger, &spec).ok()).count();
    assert!(flow_count < 50, "known issue A3");
}
