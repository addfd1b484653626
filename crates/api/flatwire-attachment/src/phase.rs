//! The phase lock that makes a proxy's frames arrive just before the relay's ticks. Without it, a
//! request would wait for up to one tick at each end.

use flatwire_model::NS_PER_US;
use flatwire_model::timing::FRAME_LEAD_NS;

/// The change for each frame. It follows a rate difference of 1,000 ppm, and no stall moves it far.
const STEP_NS: i64 = 1_000;

/// Returns what to add to the proxy's next send time after a frame has waited for `wait_us`.
pub(crate) fn compute_phase_step_ns(wait_us: u16, tick_ns: u64) -> i64 {
    let excess_ns = (u64::from(wait_us) * NS_PER_US + tick_ns - FRAME_LEAD_NS) % tick_ns;
    if excess_ns < tick_ns / 2 { STEP_NS } else { -STEP_NS }
}

#[cfg(test)]
mod tests {
    use flatwire_model::timing::{MAX_TICK_NS, MIN_TICK_NS};

    use super::*;

    #[test]
    fn frames_arrive_just_before_the_tick_from_any_phase_with_drift_and_jitter() {
        [MIN_TICK_NS, MAX_TICK_NS].into_iter().for_each(check_lock);
    }

    fn check_lock(tick_ns: u64) {
        for (start_ns, drift_ns) in
            (0..tick_ns).step_by(20_000).zip([-100, 100].into_iter().cycle())
        {
            let (mut send_ns, mut waits_us) = (start_ns, Vec::new());
            for index in 0..2_000 {
                let jitter_ns = if index % 50 == 0 { 3_333_000 } else { index * 7_919 % 60_000 };
                waits_us.push(((tick_ns - (send_ns + jitter_ns) % tick_ns) / NS_PER_US) as u16);
                // The report takes two frames to return.
                let wait_us = waits_us[waits_us.len().saturating_sub(3)];
                send_ns = (send_ns + tick_ns)
                    .strict_add_signed(compute_phase_step_ns(wait_us, tick_ns) + drift_ns);
            }
            let is_locked =
                |(index, wait_us): (usize, &u16)| index % 50 == 0 || (50..150).contains(wait_us);
            assert!(
                waits_us[(tick_ns / NS_PER_US) as usize..].iter().enumerate().all(is_locked),
                "{start_ns}: {waits_us:?}"
            );
        }
    }
}
