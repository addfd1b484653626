//! Senders and receivers that reconnect, stall or exceed their contract.

use flatwire_model::FlowClass;
use flatwire_scenario::FaultAction::{PauseEndpointMs, ReconnectEndpoint};

use crate::grid::{Grid, MEDIUM, MS};
use crate::results::{assert_no_missed_trip, assert_outage_within, list_unconfirmed_times_ms};

/// Creates a trip flow and, on the same relays, the alarm flow whose clients misbehave.
fn create_grid() -> Grid {
    let mut grid = Grid::create_ring(MEDIUM, 3.0);
    grid.add_flow("d", "f", 5);
    grid.add_flow("d0", "f0", 2).spec.class = FlowClass::Alarm;
    grid
}

#[test]
fn reconnecting_client_causes_no_duplicate_and_no_loss() {
    for name in ["d0", "f0"] {
        let mut grid = create_grid();
        for time_ms in (100..2_500).step_by(331) {
            grid.add_fault(time_ms, ReconnectEndpoint(grid.get_endpoint(name)));
        }
        let result = grid.run_checked();
        assert_no_missed_trip(&result);
        assert_eq!(list_unconfirmed_times_ms(&result, 1), [0; 0]);
    }
}

#[test]
fn stalled_client_gets_nothing_stale_and_harms_no_other_flow() {
    for name in ["d0", "f0"] {
        let mut grid = create_grid();
        grid.add_fault(200, PauseEndpointMs(grid.get_endpoint(name), 1_500.0));
        let result = grid.run_checked();
        assert_no_missed_trip(&result);
        assert_outage_within(&result, 1, 100..1_800);
    }
}

#[test]
fn sender_above_its_contract_is_policed() {
    let mut grid = create_grid();
    grid.scenario.flows[1].spec.message_interval_ns = 100 * MS;
    grid.add_flow("d1", "f1", 10).spec.max_message_bytes = 63;
    let result = grid.run_checked();
    assert_no_missed_trip(&result);
    assert!((30..=31).contains(&result.history.get_class("alarm").latency.sample_count));
    assert_eq!(list_unconfirmed_times_ms(&result, 2).len(), 300);
}
