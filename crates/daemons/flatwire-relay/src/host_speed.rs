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
use crate::scheduling::compute_core_share;

const ROUND_COUNT: usize = 200;
const ROUND_WRITE_COUNT: usize = 16;
const WRITE_RECORD_COUNT: usize = 16;
const RECORD_BYTES: usize = 160;
/// The duration of a round on a host with a `speed_percent` of 100.
const REFERENCE_ROUND: Duration = Duration::from_micros(80);
/// The part of its stated speed that a host must reach. The rest allows for measurement noise.
const TOLERATED_FRACTION: f64 = 0.7;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Measures the `speed_percent` of a whole core of this host, in about 20 ms.
pub fn measure_core_speed() -> io::Result<f64> {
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
    Ok(compute_core_speed(durations))
}

/// Uses the fastest tenth of the rounds, so that stalls and preemption have no effect.
fn compute_core_speed(mut durations: Vec<Duration>) -> f64 {
    durations.sort_unstable();
    100.0 * REFERENCE_ROUND.div_duration_f64(durations[durations.len() / 10])
}

fn check_speed(measured_percent: f64, stated_percent: u16) -> Result<(), String> {
    if measured_percent >= f64::from(stated_percent) * TOLERATED_FRACTION {
        return Ok(());
    }
    Err(format!(
        "the host has a speed_percent of {measured_percent:.0}, but the network states {stated_percent}, so admitted messages can be late in a burst; use a faster host or correct relays.csv"
    ))
}

/// Keeps a fault while the host is slower than the network in effect states. The test runs at the
/// start, and again only while no result has been sufficient.
pub(crate) async fn monitor_speed(driver: SharedDriver) -> anyhow::Result<()> {
    let mut core_percent: f64 = 0.0;
    loop {
        let (stated_percent, core_share) = {
            let driver = driver.lock();
            let relay = driver.core.get_network().get_relay(driver.core.get_relay_id());
            (relay.speed_percent, compute_core_share(&driver.pacer.handle))
        };
        let mut result = check_speed(core_percent * core_share, stated_percent);
        if result.is_err() {
            let measurement = tokio::task::spawn_blocking(measure_core_speed).await?;
            result = measurement.map_err(|error| error.to_string()).and_then(|percent| {
                core_percent = core_percent.max(percent);
                check_speed(core_percent * core_share, stated_percent)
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
    fn stalls_have_no_effect_but_a_slow_core_fails_the_check() {
        let stalled = [vec![Duration::from_secs(1); 150], vec![REFERENCE_ROUND; 50]].concat();
        let speeds = [stalled, vec![2 * REFERENCE_ROUND; 200]].map(compute_core_speed);
        assert_eq!(speeds, [100.0, 50.0]);
        assert_eq!(speeds.map(|speed| check_speed(speed, 100).is_ok()), [true, false]);
        assert_eq!(speeds.map(|speed| check_speed(speed, 50).is_ok()), [true; 2]);
    }
}
