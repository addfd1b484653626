//! One test, since a drift affects the whole process.

use std::time::{Duration, Instant};

use flatwire_clock_faults::set_drift_ppm;
use flatwire_sys::clock::read_unslewed_time_ns;

#[test]
fn drift_reaches_the_clock_that_a_relay_reads() {
    set_drift_ppm(2_000_000.0);
    let start_ns = read_unslewed_time_ns();
    let start = Instant::now();
    std::thread::sleep(Duration::from_millis(20));
    // In this order, a stall between the reads can only raise the ratio, which is 3.
    let host_duration = start.elapsed();
    assert!(Duration::from_nanos(read_unslewed_time_ns() - start_ns) > 2 * host_duration);
}
