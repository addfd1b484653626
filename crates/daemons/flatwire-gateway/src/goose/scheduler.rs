//! Divides a flow's tokens among the control blocks that share it.
//!
//! No frame is queued, since it would only age. Each must instead leave a reserve in the flow's
//! bucket: none for a new state, some for a repeat, and most of the bucket for a control block
//! that exceeds its share. Unused tokens therefore remain available to everyone.

use std::collections::HashMap;
use std::time::Duration;

use flatwire_model::{NS_PER_S, TokenBucket};

use super::frame::{ControlBlock, FrameSummary};

/// Further control blocks share one allowance.
const MAX_CONTROL_BLOCK_COUNT: usize = 4_096;
/// Above the longest repeat interval of a publisher, which is 60 s.
const IDLE_TIMEOUT_NS: u64 = 70 * NS_PER_S;
const PURGE_INTERVAL_NS: u64 = NS_PER_S;
/// Smallest burst of a share: a state and its first three repeats.
const MIN_SHARE_BURST: u32 = 4;
/// Frames above a share use one share of the bucket, which is divided into at least this many.
const MIN_EXCESS_SHARE_COUNT: u64 = 4;
/// Keeps the jitter of timestamps from refusing a frame for which a whole token was expected.
const TOKEN_TOLERANCE_PERCENT: u64 = 1;

/// The parameters of a token bucket.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contract {
    pub burst_messages: u32,
    pub interval_ns: u64,
}

impl Contract {
    /// Returns a full bucket with `1 / share_count` of the rate and of the burst, but with a burst
    /// of at least `min_burst`.
    fn create_share(self, share_count: u64, min_burst: u32) -> TokenBucket {
        let interval_ns = self.interval_ns.saturating_mul(share_count);
        let burst = u64::from(self.burst_messages);
        let whole_count = (burst / share_count) as u32;
        let remainder = if whole_count < min_burst { 0 } else { burst % share_count };
        let tolerance_ns =
            remainder * self.interval_ns + interval_ns / 100 * TOKEN_TOLERANCE_PERCENT;
        TokenBucket::new(whole_count.max(min_burst), interval_ns, tolerance_ns)
    }

    fn create_bucket(self) -> TokenBucket {
        self.create_share(1, 1)
    }
}

/// The reason why a frame must not use a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Throttle {
    /// The frame repeats a state that was sent, and the remaining tokens are for new states.
    Repeat,
    /// The control block exceeds its share, and the remaining tokens are for the others.
    Excess,
}

/// Returns whether a frame conforms to the parameters of `template`. One that does not empties
/// `bucket`, so no frame of a storm conforms.
fn meter_token(bucket: &mut TokenBucket, time_ns: u64, template: &TokenBucket) -> bool {
    bucket.set_parameters(time_ns, template);
    bucket.take_token(time_ns) == time_ns
}

#[derive(Default)]
struct BlockState {
    frames: TokenBucket,
    /// Meters the new states alone, so that a control block's repeats never block its own trip.
    states: TokenBucket,
    last_frame_ns: u64,
    seen_state_hash: Option<u64>,
    sent_state_hash: Option<u64>,
    /// Whether a second frame has arrived. Frames with random headers do not shrink the shares.
    is_established: bool,
}

#[derive(Default)]
pub(super) struct Scheduler {
    /// The number of devices for which the configuration sizes the flow.
    device_count: usize,
    /// Whether other services use the flow, so that its policer would admit more than the contract.
    pub is_shared: bool,
    /// Mirrors the client library's policer.
    flow: TokenBucket,
    blocks: HashMap<ControlBlock, BlockState>,
    established_count: usize,
    /// The last result of `poll_excess_block_count`.
    reported_count: usize,
    /// Meters the first frame of each control block.
    first_frames: TokenBucket,
    /// The latest arrival time. Receive timestamps can be slightly out of order.
    time_ns: u64,
    next_purge_ns: u64,
}

impl Scheduler {
    pub(crate) fn new(device_count: usize) -> Self {
        Self { device_count, ..Self::default() }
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
        self.time_ns = self.time_ns.max(time.as_nanos() as u64);
        let (time_ns, burst) = (self.time_ns, u64::from(contract.burst_messages));
        self.purge_blocks(time_ns);
        let is_within_share = self.meter_frame(time_ns, contract, frame);
        let excess_burst = burst.div_ceil(self.count_shares().max(MIN_EXCESS_SHARE_COUNT));
        let block = self.blocks.get_mut(&frame.control_block);
        let sent_state_hash = block.as_ref().and_then(|block| block.sent_state_hash);
        let is_repeat = sent_state_hash == Some(frame.state_hash);
        // One token for the next state of this control block, and two for each other's.
        let repeat_reserve = (2 * self.established_count as u64).saturating_sub(1).min(burst / 2);
        let reserve = match (is_within_share, is_repeat) {
            (true, false) => 0,
            (true, true) => repeat_reserve,
            (false, _) => burst - excess_burst,
        };
        self.flow.set_parameters(time_ns, &contract.create_bucket());
        if (reserve > 0 || self.is_shared) && !self.flow.has_tokens(time_ns, reserve + 1) {
            return Err(if is_repeat { Throttle::Repeat } else { Throttle::Excess });
        }
        if send() {
            self.flow.take_token(time_ns);
            if let Some(block) = block {
                block.sent_state_hash = Some(frame.state_hash);
            }
        }
        Ok(())
    }

    /// Returns the number of control blocks, each time that it rises above the least shares that
    /// the burst of `contract` holds.
    pub(crate) fn poll_excess_block_count(&mut self, contract: Contract) -> Option<usize> {
        let share_count = (contract.burst_messages / MIN_SHARE_BURST).max(1) as usize;
        (self.established_count > share_count.max(self.reported_count)).then(|| {
            self.reported_count = self.established_count;
            self.reported_count
        })
    }

    fn count_shares(&self) -> u64 {
        self.device_count.max(self.established_count).max(1) as u64
    }

    /// Returns whether `frame` is within the share of its control block.
    fn meter_frame(&mut self, time_ns: u64, contract: Contract, frame: FrameSummary) -> bool {
        let share = contract.create_share(self.count_shares(), MIN_SHARE_BURST);
        let is_known = self.blocks.contains_key(&frame.control_block);
        let is_allowed =
            is_known || meter_token(&mut self.first_frames, time_ns, &contract.create_bucket());
        if !is_known && self.blocks.len() >= MAX_CONTROL_BLOCK_COUNT {
            return is_allowed;
        }
        let block = self.blocks.entry(frame.control_block).or_default();
        if is_known && !std::mem::replace(&mut block.is_established, true) {
            self.established_count += 1;
        }
        block.last_frame_ns = time_ns;
        let is_frame_conforming = meter_token(&mut block.frames, time_ns, &share);
        let seen_state_hash = block.seen_state_hash.replace(frame.state_hash);
        let is_conforming = if seen_state_hash != Some(frame.state_hash) {
            meter_token(&mut block.states, time_ns, &share)
        } else {
            is_frame_conforming
        };
        is_allowed && is_conforming
    }

    fn purge_blocks(&mut self, time_ns: u64) {
        if time_ns < self.next_purge_ns {
            return;
        }
        self.next_purge_ns = time_ns + PURGE_INTERVAL_NS;
        let is_full = self.blocks.len() >= MAX_CONTROL_BLOCK_COUNT;
        self.blocks.retain(|_, block| {
            time_ns < block.last_frame_ns + IDLE_TIMEOUT_NS && (block.is_established || !is_full)
        });
        self.established_count = self.blocks.values().filter(|block| block.is_established).count();
    }
}

#[cfg(test)]
mod tests;
