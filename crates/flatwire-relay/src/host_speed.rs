//! The speed test behind a relay's `speed_percent`.
//!
//! The test's work is fixed and does not use the relay's message path, so that a stated speed stays
//! valid when a release makes messages cheaper.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use flatwire_crypto::{Cipher, SymmetricKey};

use crate::driver::SharedDriver;
use crate::faults::set_fault;

const ROUND_COUNT: usize = 200;
const ROUND_WRITE_COUNT: usize = 16;
const WRITE_RECORD_COUNT: usize = 16;
const RECORD_BYTES: usize = 160;
/// The duration of a round on a host with a `speed_percent` of 100.
const REFERENCE_ROUND_NS: u128 = 80_000;
/// The part of a core that the pacer leaves to an event loop on the same core.
const SHARED_CORE_PERCENT: u64 = 60;
/// The part of its stated speed that a host must reach. The rest allows for measurement noise.
const TOLERATED_PERCENT: u64 = 70;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Measures the host's `speed_percent` in about 15 ms. `has_own_core` is false if the event loop
/// shares the pacer's core.
pub fn measure_speed_percent(has_own_core: bool) -> io::Result<u64> {
    let cipher = Cipher::new(&SymmetricKey::generate());
    let (mut writer, mut reader) = UnixStream::pair()?;
    let (mut buffer, mut nonce) = ([0; WRITE_RECORD_COUNT * RECORD_BYTES], 0);
    let mut run_round = |_| {
        let start = Instant::now();
        for _ in 0..ROUND_WRITE_COUNT {
            for record in buffer.chunks_exact_mut(RECORD_BYTES) {
                nonce += 1;
                cipher.seal_in_place(nonce, &[], record);
            }
            writer.write_all(&buffer)?;
            reader.read_exact(&mut buffer)?;
        }
        Ok(start.elapsed())
    };
    let durations = (0..ROUND_COUNT).map(&mut run_round).collect::<io::Result<_>>()?;
    Ok(compute_speed_percent(durations, has_own_core))
}

/// Uses the fastest tenth of the rounds, so that stalls and preemption have no effect.
fn compute_speed_percent(mut durations: Vec<Duration>, has_own_core: bool) -> u64 {
    durations.sort_unstable();
    let round_ns = durations[durations.len() / 10].as_nanos().max(1);
    let core_percent = if has_own_core { 100 } else { SHARED_CORE_PERCENT };
    (REFERENCE_ROUND_NS * u128::from(core_percent) / round_ns) as u64
}

fn check_speed(measured_percent: u64, stated_percent: u16) -> Result<(), String> {
    if measured_percent * 100 >= u64::from(stated_percent) * TOLERATED_PERCENT {
        return Ok(());
    }
    Err(format!(
        "the host has a speed_percent of {measured_percent}, but the network states {stated_percent}, so admitted messages can be late in a burst; use a faster host or correct relays.csv"
    ))
}

/// Keeps a fault while the host is slower than the network in effect states. The test runs at the
/// start, and again only while no result has been sufficient.
pub(crate) async fn monitor_speed(driver: SharedDriver) -> anyhow::Result<()> {
    let mut best_percent = 0;
    loop {
        let (stated_percent, has_own_core) = {
            let driver = driver.lock();
            let relay = driver.core.get_network().get_relay(driver.core.get_relay_id());
            (relay.speed_percent, driver.pacer.handle.status().has_own_cpu)
        };
        let mut result = check_speed(best_percent, stated_percent);
        if result.is_err() {
            let measurement =
                tokio::task::spawn_blocking(move || measure_speed_percent(has_own_core));
            result = measurement.await?.map_err(|error| error.to_string()).and_then(|percent| {
                best_percent = best_percent.max(percent);
                check_speed(best_percent, stated_percent)
            });
        }
        set_fault("host speed", result.err());
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_have_no_effect_but_a_slow_or_shared_core_fails_the_check() {
        let round = Duration::from_nanos(REFERENCE_ROUND_NS as u64);
        let stalled = [vec![Duration::from_secs(1); 150], vec![round; 50]].concat();
        let speeds = [(stalled.clone(), true), (stalled, false), (vec![2 * round; 200], true)]
            .map(|(durations, has_own_core)| compute_speed_percent(durations, has_own_core));
        assert_eq!(speeds, [100, 60, 50]);
        assert_eq!(speeds.map(|speed| check_speed(speed, 100).is_ok()), [true, false, false]);
        assert_eq!(speeds.map(|speed| check_speed(speed, 50).is_ok()), [true; 3]);
    }
}
