//! Spare copies against the booked routes alone, on the same traffic and faults.
//!
//! `FLATWIRE_SEED` selects other grids, failures and stalls.

mod double_failures;
mod stalls;

use flatwire_sim::SimulationResult;

fn read_parameter(name: &str, default_value: u64) -> u64 {
    std::env::var(name).map_or(default_value, |value| value.parse().unwrap())
}

/// Prints the figures by which ways of copying are compared.
fn print_summary(result: &SimulationResult) {
    let (trips, counters) = (result.history.get_class("trip"), result.counters);
    let to_ms = |time_ns: u64| time_ns as f64 / 1e6;
    println!(
        "no_spare_copies={}: {} of {} trips missed; p50 {:.2} ms, p99 {:.2} ms, p99.99 {:.2} ms; \
         {:.1} copies received for each trip, {} dropped; {} guaranteed, {} control and {} copy bytes",
        result.options.no_spare_copies,
        trips.missed_count,
        trips.conforming_count,
        to_ms(trips.latency.p50_ns),
        to_ms(trips.latency.p99_ns),
        to_ms(trips.latency.p99_99_ns),
        counters.received_copies as f64 / trips.conforming_count as f64,
        counters.dropped_copies,
        counters.guaranteed_bytes,
        counters.control_bytes,
        counters.copy_bytes,
    );
}
