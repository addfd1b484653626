//! The states that the gateway has put on its LANs, which can return at another of its interfaces.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use flatwire_model::timing::MAX_BOUND_NS;

use super::frame::FrameSummary;

/// An older frame is rejected for its age.
const RETENTION: Duration = Duration::from_nanos(MAX_BOUND_NS);

/// The rates of the peers' flows limit its size.
#[derive(Default)]
pub(crate) struct InjectedStates {
    injection_times: HashMap<FrameSummary, Instant>,
    next_purge: Option<Instant>,
}

impl InjectedStates {
    pub(super) fn record_frame(&mut self, now: Instant, frame: FrameSummary) {
        if self.next_purge.is_none_or(|time| now >= time) {
            self.injection_times.retain(|_, time| now < *time + RETENTION);
            self.next_purge = Some(now + RETENTION);
        }
        self.injection_times.insert(frame, now);
    }

    pub(super) fn has_state(&self, now: Instant, frame: FrameSummary) -> bool {
        self.injection_times.get(&frame).is_some_and(|time| now < *time + RETENTION)
    }
}
