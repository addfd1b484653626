//! A few random scenarios. `flatwire lab sweep` runs any number.

use flatwire_scenario::{FaultAction, PlannerTarget};
use flatwire_sim::random::generate_outage_scenario;
use flatwire_sim::sweep::simulate_seed;
use rayon::prelude::*;

use crate::grid::{FAST, Grid};

#[test]
fn random_scenarios_keep_every_promise() {
    for seed in 0..12 {
        assert_eq!(simulate_seed(seed, None).unwrap().list_failures(), [], "seed {seed}");
    }
}

fn list_outage_failures(seed: u64) -> Vec<(String, String)> {
    let mut grid = Grid { scenario: generate_outage_scenario(seed), options: Default::default() };
    grid.options.seed = seed;
    grid.start_simulation().finish_replay().list_failures()
}

#[test]
#[ignore = "takes a minute of CPU time"]
fn outages_on_full_links_end_with_every_flow_protected() {
    (0..24)
        .into_par_iter()
        .for_each(|seed| assert_eq!(list_outage_failures(seed), [], "seed {seed}"));
}

/// In this seed, `trip11` gets a single route that shares a full link with each of its claimed routes.
#[test]
fn flow_returns_from_a_route_that_overlaps_both_claimed_ones() {
    assert_eq!(list_outage_failures(64), []);
}

/// In this seed, `control35` drops its only route, and the replacement ends at the other home.
#[test]
fn replacement_of_a_dropped_route_is_used_only_after_its_new_egress_has_the_flow() {
    assert_eq!(list_outage_failures(85), []);
}

#[test]
fn operator_actions_keep_every_promise_and_every_reported_state() {
    for seed in [13, 14, 29, 30] {
        assert_eq!(simulate_seed(seed, None).unwrap().list_failures(), [], "seed {seed}");
    }
}

/// In this seed, the new egress of `alarm133` installs it about 50 ms after the ingress could switch.
#[test]
fn unprotected_flow_is_restored_only_after_its_new_egress_has_it() {
    assert_eq!(simulate_seed(8_360, None).unwrap().list_failures(), []);
}

#[test]
fn seed_determines_the_history_on_any_number_of_threads() {
    let simulate = |seed| {
        let mut grid = Grid::create_ring(FAST, 1.0);
        grid.options.seed = seed;
        grid.scenario.loss_rates = vec![0.01; grid.scenario.network.links.len()];
        grid.add_flow("a", "d", 5);
        grid.add_setups(100, 0..500);
        grid.add_fault(100, FaultAction::RestartPlanner(PlannerTarget::Leader));
        grid.add_fault(200, FaultAction::RestartRelay(grid.get_relay("b1")));
        let result = grid.run_checked();
        (result.observations, result.counters)
    };
    let parallel = simulate(1);
    // Inside a thread pool, a simulation stays on its own thread.
    assert!(parallel == rayon::scope(|_| simulate(1)));
    assert!(parallel != simulate(2));
}

/// In this seed, a relay's clock is 0.5% fast for a second, and one of its links is then cut.
#[test]
fn fast_clock_costs_no_trip_and_keeps_no_link_out_of_service() {
    assert_eq!(simulate_seed(31_144, None).unwrap().list_failures(), []);
}

/// In this seed, a flow left a link after the backup, and the link was removed before the restore.
#[test]
fn restore_moves_no_flow_onto_a_removed_link() {
    assert_eq!(simulate_seed(477, None).unwrap().list_failures(), []);
}

/// In this seed, one end of a link gets the version that removes it before the ingress of `alarm33` does.
#[test]
fn removed_link_is_out_of_service_for_a_relay_with_an_earlier_version() {
    assert_eq!(simulate_seed(50_318, None).unwrap().list_failures(), []);
}

/// In this seed, a new shared-risk group leaves `trip28` only a pair between other homes than its routes join.
#[test]
fn flow_regains_protection_on_a_pair_with_other_ends() {
    assert_eq!(simulate_seed(50_397, None).unwrap().list_failures(), []);
}

/// In this seed, a home of `telemetry4` returns during a network update, while an earlier route on the same links is still booked.
#[test]
fn unknown_settling_time_delays_no_repair_that_keeps_the_bound() {
    assert_eq!(simulate_seed(700_365, None).unwrap().list_failures(), []);
}

/// In this seed, only its own route over a draining link protects the repaired circuit `telemetry4`.
#[test]
fn ledger_follows_an_ingress_that_returns_to_a_draining_route() {
    assert_eq!(simulate_seed(712_781, None).unwrap().list_failures(), []);
}

/// In this seed, the clocks at both ends of a link are 0.5% slow in turn.
#[test]
fn link_returns_to_service_after_slow_clocks_at_both_ends() {
    assert_eq!(simulate_seed(721_029, None).unwrap().list_failures(), []);
}

/// In this seed, a relay restarts while its neighbor's clock is 0.5% slow.
#[test]
fn outdated_minimum_does_not_set_the_first_latency_limit() {
    assert_eq!(simulate_seed(5_041, None).unwrap().list_failures(), []);
}
