//! The phase lock that makes a proxy's frames arrive just before the relay's ticks. Without it, a
//! request would wait for up to one tick at each end.

use flatwire_model::NS_PER_US;
use flatwire_model::timing::TICK_NS;

/// The median time for which a frame waits at the relay. It absorbs the jitter of both hosts.
const TARGET_WAIT_NS: u64 = 100 * NS_PER_US;
/// The change for each frame. It follows a rate difference of 2,000 ppm, and no stall moves it far.
const STEP_NS: i64 = 1_000;

/// Returns what to add to the proxy's next send time after a frame has waited for `wait_us`.
pub(crate) fn compute_phase_step_ns(wait_us: u16) -> i64 {
    let excess_ns = (u64::from(wait_us) * NS_PER_US + TICK_NS - TARGET_WAIT_NS) % TICK_NS;
    if excess_ns < TICK_NS / 2 { STEP_NS } else { -STEP_NS }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_arrive_just_before_the_tick_from_any_phase_with_drift_and_jitter() {
        for (start_ns, drift_ns) in
            (0..TICK_NS).step_by(20_000).zip([-100, 100].into_iter().cycle())
        {
            let (mut send_ns, mut waits_us) = (start_ns, Vec::new());
            for index in 0..2_000 {
                let jitter_ns = if index % 50 == 0 { 3_333_000 } else { index * 7_919 % 60_000 };
                waits_us.push(((TICK_NS - (send_ns + jitter_ns) % TICK_NS) / NS_PER_US) as u16);
                // The report takes two frames to return.
                let wait_us = waits_us[waits_us.len().saturating_sub(3)];
                send_ns = (send_ns + TICK_NS)
                    .strict_add_signed(compute_phase_step_ns(wait_us) + drift_ns);
            }
            let is_locked =
                |(index, wait_us): (usize, &u16)| index % 50 == 0 || (50..150).contains(wait_us);
            assert!(waits_us[500..].iter().enumerate().all(is_locked), "{start_ns}: {waits_us:?}");
        }
    }
}
