//! How many frames each end sends in a tick. That follows the flows that it must carry, and no message
//! (`journal/constant-frames.md`).

use flatwire_model::timing::MAX_TICK_FRAME_COUNT;
use flatwire_model::{FRAME_RESERVE_FACTOR, FRAME_SHARE_DIVISOR, FrameDirections, NS_PER_MS};

use crate::frame::{CHUNK_HEADER_BYTES, FRAME_HEADER_BYTES};

/// What a proxy sends at least to a relay of release 0.11.0, which states no count. It holds the alarm
/// burst of the reference grid's largest source, and fits a LAN of 100 Mbit/s.
const DEFAULT_BYTES_PER_MS: u64 = 8_000;

/// The settings from which a relay derives the frames of an attachment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FramePlan {
    /// The least rates of the circuits that the attachment may carry, and of any admitted flows that exceeded those frames.
    pub required_bytes_per_ms: FrameDirections<u64>,
    /// From 1 to [`MAX_TICK_FRAME_COUNT`].
    pub max_frame_count: u8,
}

impl Default for FramePlan {
    fn default() -> Self {
        let required_bytes_per_ms = FrameDirections::default();
        Self { required_bytes_per_ms, max_frame_count: MAX_TICK_FRAME_COUNT }
    }
}

impl FramePlan {
    /// Returns the number of frames in a tick of `tick_ns`.
    pub(crate) fn count_frames(self, frame_bytes: u16, tick_ns: u64) -> FrameDirections<u8> {
        let counts = self.required_bytes_per_ms.map_values(|bytes_per_ms| {
            count_frames(bytes_per_ms.saturating_mul(FRAME_RESERVE_FACTOR), frame_bytes, tick_ns)
                .min(self.max_frame_count)
        });
        // A relay with many circuits in one direction also has many online flows in the other.
        let least_count = counts.to_relay.max(counts.to_proxy).div_ceil(2);
        counts.map_values(|count| count.max(least_count))
    }
}

/// Returns the bytes of items that one frame in each tick of `tick_ns` carries in a millisecond.
pub(crate) fn compute_bytes_per_ms(frame_bytes: u16, tick_ns: u64) -> u64 {
    (usize::from(frame_bytes) - FRAME_HEADER_BYTES - CHUNK_HEADER_BYTES) as u64 * NS_PER_MS
        / tick_ns
}

/// Returns what the guaranteed share leaves of `byte_count`.
pub(crate) fn compute_bookable_bytes(byte_count: u64) -> u64 {
    byte_count - byte_count.div_ceil(FRAME_SHARE_DIVISOR)
}

/// Returns the frames in a tick of a proxy whose relay states no count.
pub(crate) fn count_default_frames(frame_bytes: u16, tick_ns: u64) -> u8 {
    count_frames(DEFAULT_BYTES_PER_MS, frame_bytes, tick_ns)
}

fn count_frames(bytes_per_ms: u64, frame_bytes: u16, tick_ns: u64) -> u8 {
    let frame_count = bytes_per_ms.div_ceil(compute_bytes_per_ms(frame_bytes, tick_ns));
    frame_count.clamp(1, MAX_TICK_FRAME_COUNT.into()) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_carry_twice_the_circuits_up_to_the_limit() {
        for (to_proxy, frame_bytes, tick_us, max_frame_count, expected_count) in [
            (1_381, 2_800, 1_000, 8, 1),
            (1_382, 2_800, 1_000, 8, 2),
            (9_000, 2_800, 1_000, 8, 7),
            (9_000, 2_800, 500, 8, 4),
            (9_000, 8_900, 1_000, 8, 3),
            (9_000, 2_800, 1_000, 2, 2),
            (u64::MAX, 2_800, 1_000, 8, 8),
        ] {
            let required_bytes_per_ms = FrameDirections { to_relay: 0, to_proxy };
            let plan = FramePlan { required_bytes_per_ms, max_frame_count };
            assert_eq!(
                plan.count_frames(frame_bytes, tick_us * 1_000),
                FrameDirections {
                    to_relay: u8::div_ceil(expected_count, 2),
                    to_proxy: expected_count
                }
            );
        }
    }
}
