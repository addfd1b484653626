//! The speed test behind a relay's `speed_percent`.
//!
//! The test's work is fixed and does not use the relay's message path, so that a stated speed stays
//! valid when a release makes messages cheaper.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use flatwire_crypto::TAG_BYTES;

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
/// A multiple of the usual period of a CPU quota, 100 ms.
const SUSTAINED_INTERVAL: Duration = Duration::from_millis(300);
const SUSTAINED_INTERVAL_COUNT: usize = 5;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// Measures the `speed_percent` of a whole core of this host, in about 20 ms.
pub fn measure_core_speed() -> io::Result<f64> {
    let durations = std::iter::repeat_with(create_round()?).take(ROUND_COUNT);
    Ok(compute_core_speed(durations.collect::<io::Result<_>>()?))
}

/// Measures the `speed_percent` that this thread sustains for 1.5 s. Unlike [`measure_core_speed`], it
/// shows a CPU quota, and the time that a hypervisor gives to other guests.
pub fn measure_sustained_speed() -> io::Result<f64> {
    measure_median_speed(create_round()?)
}

/// Uses the median interval, so that a single stall has no effect.
fn measure_median_speed(mut run_round: impl FnMut() -> io::Result<Duration>) -> io::Result<f64> {
    let mut speeds = [0.0; SUSTAINED_INTERVAL_COUNT];
    for speed in &mut speeds {
        let (start, mut round_count) = (Instant::now(), 0);
        while start.elapsed() < SUSTAINED_INTERVAL {
            run_round()?;
            round_count += 1;
        }
        *speed = 100.0 * (REFERENCE_ROUND * round_count).div_duration_f64(start.elapsed());
    }
    speeds.sort_by(f64::total_cmp);
    Ok(speeds[SUSTAINED_INTERVAL_COUNT / 2])
}

/// Returns a function that does the work of one round, and returns its duration.
fn create_round() -> io::Result<impl FnMut() -> io::Result<Duration>> {
    let key = UnboundKey::new(&AES_256_GCM, &[0; 32]).expect("the key has 32 bytes");
    let key = LessSafeKey::new(key);
    let (mut writer, mut reader) = UnixStream::pair()?;
    let mut buffer = [0; WRITE_RECORD_COUNT * RECORD_BYTES];
    Ok(move || {
        let start = Instant::now();
        for _ in 0..ROUND_WRITE_COUNT {
            for record in buffer.chunks_exact_mut(RECORD_BYTES) {
                let (plaintext, tag_buffer) = record.split_at_mut(RECORD_BYTES - TAG_BYTES);
                let nonce = Nonce::assume_unique_for_key(Default::default());
                let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), plaintext);
                tag_buffer.copy_from_slice(tag.map_err(io::Error::other)?.as_ref());
            }
            writer.write_all(&buffer)?;
            reader.read_exact(&mut buffer)?;
        }
        Ok(start.elapsed())
    })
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
    fn sustained_speed_shows_a_quota_that_spares_most_rounds() {
        let mut round_count = 0;
        let run_round = || {
            round_count += 1;
            if round_count % 250 == 0 {
                std::thread::sleep(Duration::from_millis(100));
            }
            Ok(REFERENCE_ROUND)
        };
        let speed = measure_median_speed(run_round).unwrap();
        assert!(speed > 0.0 && speed < 30.0, "{speed}");
    }

    #[test]
    fn stalls_have_no_effect_but_a_slow_core_fails_the_check() {
        let stalled = [vec![Duration::from_secs(1); 150], vec![REFERENCE_ROUND; 50]].concat();
        let speeds = [stalled, vec![2 * REFERENCE_ROUND; 200]].map(compute_core_speed);
        assert_eq!(speeds, [100.0, 50.0]);
        assert_eq!(speeds.map(|speed| check_speed(speed, 100).is_ok()), [true, false]);
        assert_eq!(speeds.map(|speed| check_speed(speed, 50).is_ok()), [true; 2]);
    }
}
