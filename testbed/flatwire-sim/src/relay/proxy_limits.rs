//! The limits on the clock offset that a proxy measures with its frames, and adds to each `Pong`.

use flatwire_flow::{OffsetEstimator, OffsetLimits, discount_wait_ns};
use flatwire_model::timing::{FRAME_LEAD_NS, MAX_TICK_NS};

use super::RelayHost;
use crate::shard::Environment;

/// The most by which the phase lock moves the send times for each frame.
const PHASE_STEP_NS: u64 = 1_000;

/// The round trips of one relay's attachment. They are computed only when a `Pong` needs them.
pub(super) struct FrameRoundTrips {
    estimator: OffsetEstimator,
    /// The virtual time up to which `estimator` has the round trips.
    pub measured_ns: u64,
    /// The median delay from the proxy to the relay, which the phase lock follows.
    median_delay_ns: u64,
}

impl FrameRoundTrips {
    pub(super) fn new(now_ns: u64) -> Self {
        Self { estimator: OffsetEstimator::default(), measured_ns: now_ns, median_delay_ns: 0 }
    }
}

impl RelayHost {
    /// Adds the round trips that have ended by `now_ns`, and returns the limits.
    pub(super) fn measure_proxy_limits(
        &self,
        round_trips: &mut FrameRoundTrips,
        now_ns: u64,
        environment: &Environment,
    ) -> Option<OffsetLimits> {
        loop {
            let tick_ns = self.align_to_tick_ns(round_trips.measured_ns + MAX_TICK_NS / 4);
            let sent_ns = tick_ns - FRAME_LEAD_NS - round_trips.median_delay_ns;
            let [delay_ns, _] = environment.get_client_delays_ns(sent_ns, self.id);
            let read_ns = self.align_to_tick_ns(sent_ns + delay_ns);
            let read_ns =
                self.stalls.as_ref().map_or(read_ns, |stalls| stalls.get_resume_ns(read_ns));
            let write_ns = self.compute_write_ns(read_ns);
            let [_, return_ns] = environment.get_client_delays_ns(write_ns, self.id);
            let received_ns = environment.get_client_resume_ns(write_ns + return_ns);
            if received_ns > now_ns {
                return round_trips.estimator.get_limits();
            }
            let wait_ns = (read_ns - (sent_ns + delay_ns)).min(MAX_TICK_NS);
            let [arrival_ns, write_ns] = [read_ns - discount_wait_ns(wait_ns), write_ns]
                .map(|time_ns| self.clock.to_local_ns(time_ns));
            let sample = OffsetLimits::measure(sent_ns, arrival_ns, write_ns, received_ns);
            round_trips.estimator.add_sample(sample);
            round_trips.measured_ns = tick_ns;
            let median_ns = round_trips.median_delay_ns;
            round_trips.median_delay_ns =
                delay_ns.clamp(median_ns.saturating_sub(PHASE_STEP_NS), median_ns + PHASE_STEP_NS);
        }
    }
}
