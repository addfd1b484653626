//! Divides a flow's tokens among the control blocks that share it.
//!
//! No frame is queued, since it would only age. Each must instead leave a reserve in the flow's
//! bucket: none for a new state, some for a repeat, and most of the bucket for a control block
//! that exceeds its share. Unused tokens therefore remain available to everyone.

use std::collections::HashMap;
use std::time::Duration;

use super::frame::{ControlBlock, FrameSummary};

/// Further control blocks share one allowance.
const MAX_CONTROL_BLOCK_COUNT: usize = 4_096;
/// Above the longest repeat interval of a publisher, which is 60 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(70);
const PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// Smallest burst of a share: a state and its first three repeats.
const MIN_SHARE_BURST: f64 = 4.0;
/// The fraction of the bucket that a control block above its share cannot use.
const EXCESS_RESERVE_FRACTION: f64 = 0.75;
/// Keeps the jitter of timestamps from refusing a frame for which a whole token was expected.
const TOKEN_TOLERANCE: f64 = 0.01;

/// The parameters of a token bucket.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contract {
    pub burst: f64,
    pub rate_per_second: f64,
}

/// The reason why a frame must not use a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Throttle {
    /// The frame repeats a state that was sent, and the remaining tokens are for new states.
    Repeat,
    /// The control block exceeds its share, and the remaining tokens are for the others.
    Excess,
}

#[derive(Default)]
struct Bucket {
    used_tokens: f64,
    time: Duration,
}

impl Bucket {
    /// Refills the bucket up to `time`, and returns its level.
    fn refill_tokens(&mut self, time: Duration, contract: Contract) -> f64 {
        let refill = time.saturating_sub(self.time).as_secs_f64() * contract.rate_per_second;
        self.used_tokens = (self.used_tokens - refill).clamp(0.0, contract.burst);
        self.time = self.time.max(time);
        contract.burst - self.used_tokens + TOKEN_TOLERANCE
    }

    /// Returns whether a frame conforms. One that does not empties the bucket, so no frame of a
    /// storm conforms.
    fn meter_frame(&mut self, time: Duration, contract: Contract) -> bool {
        let level = self.refill_tokens(time, contract);
        self.used_tokens += 1.0;
        level >= 1.0
    }
}

#[derive(Default)]
struct BlockState {
    frames: Bucket,
    /// Meters the new states alone, so that a control block's repeats never block its own trip.
    states: Bucket,
    seen_state_hash: Option<u64>,
    sent_state_hash: Option<u64>,
    /// Whether a second frame has arrived. Frames with random headers do not shrink the shares.
    is_established: bool,
}

pub(super) struct Scheduler {
    /// The number of devices for which the configuration sizes the flow.
    device_count: usize,
    /// Mirrors the client library's policer.
    flow: Bucket,
    blocks: HashMap<ControlBlock, BlockState>,
    established_count: usize,
    /// Meters the first frame of each control block.
    first_frames: Bucket,
    next_purge: Duration,
}

impl Scheduler {
    pub(crate) fn new(device_count: usize) -> Self {
        let (flow, blocks, established_count, first_frames, next_purge) = Default::default();
        Self { device_count, flow, blocks, established_count, first_frames, next_purge }
    }

    /// Calls `send` unless `frame`, which arrived at `time`, must leave the tokens of `contract` to
    /// others. `send` returns whether it used a token.
    pub(crate) fn submit_frame(
        &mut self,
        time: Duration,
        contract: Contract,
        frame: FrameSummary,
        send: impl FnOnce() -> bool,
    ) -> Result<(), Throttle> {
        self.purge_blocks(time);
        let is_within_share = self.meter_frame(time, contract, frame);
        let block = self.blocks.get_mut(&frame.control_block);
        let sent_state_hash = block.as_ref().and_then(|block| block.sent_state_hash);
        let is_repeat = sent_state_hash == Some(frame.state_hash);
        // One token for the next state of this control block, and two for each other's.
        let repeat_reserve = (2.0 * self.established_count as f64 - 1.0).min(contract.burst / 2.0);
        let reserve = match (is_within_share, is_repeat) {
            (true, false) => 0.0,
            (true, true) => repeat_reserve.floor(),
            (false, _) => (contract.burst * EXCESS_RESERVE_FRACTION).floor(),
        };
        if self.flow.refill_tokens(time, contract) < reserve + 1.0 && reserve > 0.0 {
            return Err(if is_repeat { Throttle::Repeat } else { Throttle::Excess });
        }
        if send() {
            self.flow.used_tokens += 1.0;
            if let Some(block) = block {
                block.sent_state_hash = Some(frame.state_hash);
            }
        }
        Ok(())
    }

    /// Returns whether `frame` is within the share of its control block.
    fn meter_frame(&mut self, time: Duration, contract: Contract, frame: FrameSummary) -> bool {
        let share_count = self.device_count.max(self.established_count) as f64;
        let share = Contract {
            burst: (contract.burst / share_count).max(MIN_SHARE_BURST),
            rate_per_second: contract.rate_per_second / share_count,
        };
        let is_known = self.blocks.contains_key(&frame.control_block);
        let is_allowed = is_known || self.first_frames.meter_frame(time, contract);
        if !is_known && self.blocks.len() >= MAX_CONTROL_BLOCK_COUNT {
            return is_allowed;
        }
        let block = self.blocks.entry(frame.control_block).or_default();
        if is_known && !std::mem::replace(&mut block.is_established, true) {
            self.established_count += 1;
        }
        let is_frame_conforming = block.frames.meter_frame(time, share);
        let seen_state_hash = block.seen_state_hash.replace(frame.state_hash);
        let is_conforming = if seen_state_hash != Some(frame.state_hash) {
            block.states.meter_frame(time, share)
        } else {
            is_frame_conforming
        };
        is_allowed && is_conforming
    }

    fn purge_blocks(&mut self, time: Duration) {
        if time < self.next_purge {
            return;
        }
        self.next_purge = time + PURGE_INTERVAL;
        let is_full = self.blocks.len() >= MAX_CONTROL_BLOCK_COUNT;
        self.blocks.retain(|_, block| {
            time < block.frames.time + IDLE_TIMEOUT && (block.is_established || !is_full)
        });
        self.established_count = self.blocks.values().filter(|block| block.is_established).count();
    }
}

#[cfg(test)]
mod tests;
