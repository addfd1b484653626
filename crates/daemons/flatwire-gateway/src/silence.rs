//! Alarms for a sender whose next message is overdue.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::hash::Hash;
use std::time::{Duration, Instant};

use crate::alarm::AlarmKind;
use crate::uplink::Uplink;

/// How long after the start a configured sender may first be heard.
pub(crate) const FIRST_MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time after a deadline in which the messages that have waited for this thread are read.
const READ_DURATION: Duration = Duration::from_millis(100);
/// Further senders replace silent ones, or else are not watched.
pub(crate) const MAX_SENDER_COUNT: usize = 4_096;

pub(crate) struct SilenceMonitor<K> {
    deadlines: HashMap<K, Instant>,
    /// The senders that were reported as silent, and whether each has been heard since.
    silent_senders: HashMap<K, bool>,
    /// Those in `deadlines` that have not been heard since the start.
    unheard_senders: HashSet<K>,
    previous_check: Option<Instant>,
}

impl<K> Default for SilenceMonitor<K> {
    fn default() -> Self {
        Self {
            deadlines: HashMap::new(),
            silent_senders: HashMap::new(),
            unheard_senders: HashSet::new(),
            previous_check: None,
        }
    }
}

impl<K: Clone + Eq + Hash + Display> SilenceMonitor<K> {
    /// Records that `sender` must first be heard by `deadline`.
    pub(crate) fn expect_first_message(&mut self, sender: K, deadline: Instant) {
        self.expect_message(sender.clone(), deadline);
        self.unheard_senders.extend(self.deadlines.contains_key(&sender).then_some(sender));
    }

    /// Records that `sender` is live, and must be heard again by `deadline`.
    pub(crate) fn expect_message(&mut self, sender: K, deadline: Instant) {
        self.end_expectation(&sender);
        if self.deadlines.len() < MAX_SENDER_COUNT {
            self.deadlines.insert(sender, deadline);
        }
    }

    /// Records that `sender` is live, and need not be heard again.
    pub(crate) fn end_expectation(&mut self, sender: &K) {
        self.deadlines.remove(sender);
        if self.has_unheard_sender() {
            self.unheard_senders.remove(sender);
        }
        if let Some(is_heard) = self.silent_senders.get_mut(sender) {
            *is_heard = true;
        }
    }

    /// Returns the senders whose deadline has passed at `time`, each only once.
    pub(crate) fn take_silent(&mut self, time: Instant) -> Vec<K> {
        let expired = self.deadlines.extract_if(|_, deadline| *deadline <= time);
        let senders = Vec::from_iter(expired.map(|(sender, _)| sender));
        self.unheard_senders.retain(|sender| self.deadlines.contains_key(sender));
        if self.silent_senders.len() + senders.len() > MAX_SENDER_COUNT {
            self.silent_senders.clear();
        }
        self.silent_senders.extend(senders.iter().map(|sender| (sender.clone(), false)));
        senders
    }

    /// Returns the time after which [`Self::report_changes`] is due, if that is less than `max_interval`.
    pub(crate) fn compute_check_interval(&self, max_interval: Duration) -> Duration {
        let Some(&deadline) = self.deadlines.values().min() else { return max_interval };
        deadline.saturating_duration_since(Instant::now()).clamp(READ_DURATION, max_interval)
    }

    pub(crate) fn has_unheard_sender(&self) -> bool {
        !self.unheard_senders.is_empty()
    }

    pub(crate) fn has_silent_sender(&self) -> bool {
        self.silent_senders.values().any(|is_heard| !is_heard)
    }

    /// Raises `device_found` and `device_silent`. It compares the deadlines with the time of the
    /// previous call, so that the messages which waited for a stall of this thread have been read.
    pub(crate) fn report_changes(
        &mut self,
        uplink: &Uplink,
        describe_silence: impl Fn(&K) -> &'static str,
    ) {
        for (sender, _) in self.silent_senders.extract_if(|_, is_heard| *is_heard) {
            uplink.raise_device_alarm(AlarmKind::DeviceFound, sender, "it is heard again");
        }
        let Some(time) = self.previous_check.replace(Instant::now()) else { return };
        for sender in self.take_silent(time) {
            uplink.raise_device_alarm(AlarmKind::DeviceSilent, &sender, describe_silence(&sender));
        }
    }
}
