//! Confirms the payloads that a device acknowledges, and detects a device that acknowledges late or
//! not at all, before the kernel sends more stale data.
//!
//! A command, which is data of the class `trip` or `control`, expires when its bound ends and the
//! device evidently lacks it. The reset then discards it before the kernel sends it or sends it again.
//!
//! Every exemption belongs to a range of bytes, and ends when the device has acknowledged them.
//! `TCP_USER_TIMEOUT` would also end a connection whose device only keeps its window closed.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use flatwire_model::FlowClass;
use flatwire_sys::tcp::TcpState;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// The longest delayed acknowledgement that RFC 1122 allows.
pub(super) const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(500);
/// A device acknowledges a retransmission without that delay.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a device may take to answer a transmission of its backlog. It may silently drop
/// segments for lack of memory.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(8);
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const CLOSED_WINDOW_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Linux answers window probes at most twice a second, so it can ignore two in a row.
const MAX_PROBE_COUNT: u8 = 4;
/// Consecutive immediate acknowledgements after which a device no longer counts as one that delays them.
const MIN_IMMEDIATE_COUNT: u32 = 4;
/// How long before the end of its bound a written command is checked. It covers the timer's resolution.
const EXPIRY_MARGIN: Duration = Duration::from_millis(2);

/// Returns whether the data of `class` is discarded at the end of its bound.
pub(super) fn is_command_class(class: FlowClass) -> bool {
    matches!(class, FlowClass::Trip | FlowClass::Control)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Responsive,
    /// Data has left or will leave this host after its bound, and the device may have lacked it.
    Late,
    /// A command's bound has ended, and the device lacks it.
    Expired,
    /// The device acknowledges and its window has room, but the oldest payload is past its deadline.
    Overdue,
    Unresponsive,
}

/// A message's payload that the device has not acknowledged.
struct Payload {
    /// The stream offset of its end.
    end_bytes: u64,
    arrival: Instant,
    expiry: Instant,
    /// `None` once the payload is known to have waited past `expiry`.
    confirmation: Option<oneshot::Sender<()>>,
}

/// The retransmissions since the device's last progress.
struct Retransmission {
    /// When the first was seen.
    time: Instant,
    /// The socket's state before it.
    earlier_state: TcpState,
    is_after_bound: bool,
}

pub(super) struct AcknowledgementTimer {
    class: FlowClass,
    payloads: VecDeque<Payload>,
    queued_bytes: u64,
    written_bytes: u64,
    /// The bytes that the kernel had sent at the latest check.
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// The end of the backlog: the bytes that were queued when the receive window was last closed.
    backlog_end_bytes: u64,
    /// The end of the bytes that have waited for the receive window, closed or not. They have no deadline.
    window_end_bytes: u64,
    /// The delay that those bytes have caused for later ones. It only shrinks once they are acknowledged.
    inherited_delay: Duration,
    /// What was left of the latest message's bound when it arrived.
    lifetime: Duration,
    /// The latest time at which the device had acknowledged data, or had nothing to acknowledge.
    wait_start: Instant,
    retransmission: Option<Retransmission>,
    /// How many single payloads in a row the device has acknowledged at once and without a reply.
    /// It starts at [`MIN_IMMEDIATE_COUNT`], so only an observed delay excuses a retransmission.
    immediate_count: u32,
    /// The socket's state at the latest check.
    state: TcpState,
    last_check: Instant,
    next_check: Instant,
}

impl AcknowledgementTimer {
    pub(crate) fn new(now: Instant, state: TcpState, class: FlowClass) -> Self {
        Self {
            class,
            payloads: VecDeque::new(),
            queued_bytes: 0,
            written_bytes: 0,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            backlog_end_bytes: 0,
            window_end_bytes: 0,
            inherited_delay: Duration::ZERO,
            lifetime: Duration::ZERO,
            wait_start: now,
            retransmission: None,
            immediate_count: MIN_IMMEDIATE_COUNT,
            state,
            last_check: now,
            next_check: now,
        }
    }

    /// Completes `confirmation` when the device has acknowledged these bytes, unless they are known
    /// to have left this host after `expiry`.
    pub(crate) fn record_payload(
        &mut self,
        now: Instant,
        payload_bytes: usize,
        expiry: Instant,
        confirmation: oneshot::Sender<()>,
    ) {
        self.queued_bytes += payload_bytes as u64;
        self.lifetime = expiry.saturating_duration_since(now);
        let (end_bytes, confirmation) = (self.queued_bytes, Some(confirmation));
        self.payloads.push_back(Payload { end_bytes, arrival: now, expiry, confirmation });
    }

    pub(crate) fn record_write(&mut self, now: Instant, written_bytes: usize) {
        if self.count_pending_bytes() == 0 {
            (self.wait_start, self.next_check) = (now, now + CHECK_INTERVAL);
        }
        self.written_bytes += written_bytes as u64;
    }

    pub(crate) fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }

    /// Returns the written bytes that are not known to be acknowledged.
    pub(crate) fn count_pending_bytes(&self) -> u64 {
        self.written_bytes - self.acknowledged_bytes
    }

    /// Returns whether bytes that waited behind a closed window are still unacknowledged.
    pub(crate) fn has_backlog(&self) -> bool {
        self.acknowledged_bytes < self.backlog_end_bytes
    }

    /// Returns when [`Self::check_state`] is due, if any data is unacknowledged.
    pub(crate) fn get_next_check(&self) -> Option<Instant> {
        let poll_time = (self.count_pending_bytes() > 0).then_some(self.next_check);
        let expiries = self.iter_commands().map(|(_, expiry)| expiry);
        expiries.filter(|expiry| *expiry > self.last_check).chain(poll_time).min()
    }

    pub(crate) fn check_state(&mut self, now: Instant, state: TcpState) -> Verdict {
        let has_left_late = self.expire_sent_payloads(now, state);
        let earlier_state = std::mem::replace(&mut self.state, state);
        self.last_check = now;
        self.sent_bytes = self.written_bytes.saturating_sub(state.unsent_bytes);
        self.next_check = now
            + if state.is_window_closed { CLOSED_WINDOW_CHECK_INTERVAL } else { CHECK_INTERVAL };
        let acknowledged_bytes = self.written_bytes.saturating_sub(state.unacknowledged_bytes);
        let has_progress = acknowledged_bytes > self.acknowledged_bytes;
        let is_answering = state.probe_count < MAX_PROBE_COUNT;
        let is_paused = state.is_window_closed && is_answering;
        if is_paused && acknowledged_bytes < self.queued_bytes {
            self.backlog_end_bytes = self.queued_bytes;
        }
        if is_paused || has_progress && state.is_window_exceeded {
            self.window_end_bytes = self.queued_bytes;
        }
        if state.retransmission_count != earlier_state.retransmission_count {
            let is_after_bound = !self.has_backlog()
                && self.payloads.front().is_none_or(|payload| now >= payload.expiry);
            let first = Retransmission { time: now, earlier_state, is_after_bound };
            self.retransmission.get_or_insert(first).is_after_bound |= is_after_bound;
        }
        let is_late = self.expire_payloads(now) || has_left_late;
        let verdict = match has_progress {
            true => self.record_progress(now, acknowledged_bytes, earlier_state),
            false => self.check_silence(now, is_paused, is_answering),
        };
        match verdict {
            Verdict::Responsive | Verdict::Late if self.has_expired_command(now) => {
                Verdict::Expired
            }
            Verdict::Responsive if is_late && self.class != FlowClass::Other => Verdict::Late,
            verdict => verdict,
        }
    }

    /// Iterates over the stream offset of each command's end, and the time at which it expires. Only a
    /// trip expires while the device's backpressure delays it.
    fn iter_commands(&self) -> impl Iterator<Item = (u64, Instant)> {
        let delay = match self.class {
            FlowClass::Trip => Some(Duration::ZERO),
            FlowClass::Control if self.acknowledged_bytes >= self.window_end_bytes => {
                Some(self.inherited_delay)
            }
            _ => None,
        };
        self.payloads.iter().map_while(move |&Payload { end_bytes, expiry, .. }| {
            let margin = EXPIRY_MARGIN * u32::from(end_bytes <= self.written_bytes);
            Some((end_bytes, expiry + delay? - margin))
        })
    }

    /// Returns whether a command has expired, and a delayed acknowledgement cannot explain that it is
    /// unacknowledged.
    fn has_expired_command(&self, now: Instant) -> bool {
        let state = &self.state;
        let is_held = state.is_window_exceeded && self.class != FlowClass::Trip;
        self.iter_commands().filter(|(_, expiry)| now >= *expiry).any(|(end_bytes, expiry)| {
            let is_unsent = end_bytes > self.sent_bytes && !is_held;
            // An acknowledgement covers everything that the device has, however long it was delayed.
            let is_omitted = now >= expiry + state.idle_time + state.min_round_trip_time;
            // A device answers a duplicate at once.
            let is_unanswered = self.retransmission.as_ref().is_some_and(|retransmission| {
                retransmission.time < expiry
                    && now >= retransmission.time + state.round_trip_time + CHECK_INTERVAL
            });
            is_unsent || is_omitted || is_unanswered
        })
    }

    fn check_silence(&mut self, now: Instant, is_paused: bool, is_answering: bool) -> Verdict {
        // After a dropped segment, the kernel waits for its backoff although the window is open again.
        if is_paused || self.has_backlog() && is_answering && !self.state.is_answer_due {
            (self.wait_start, self.retransmission) = (now, None);
        }
        if now >= self.compute_answer_deadline() {
            Verdict::Unresponsive
        } else {
            Verdict::Responsive
        }
    }

    /// Withdraws the confirmation of each payload that is past its bound, and unsent or in the backlog.
    /// Returns whether there was one.
    fn expire_payloads(&mut self, now: Instant) -> bool {
        let (sent_bytes, mut is_late) = (self.sent_bytes, false);
        self.payloads.retain_mut(|Payload { end_bytes, expiry, confirmation, .. }| {
            if now > *expiry && (*end_bytes > sent_bytes || *end_bytes <= self.backlog_end_bytes) {
                is_late |= confirmation.take().is_some();
            }
            confirmation.is_some()
                || *end_bytes > self.window_end_bytes
                || self.class == FlowClass::Trip
        });
        is_late
    }

    /// Does the same for each payload that the kernel may have first sent after its bound, between the
    /// previous check and the one that returned `state`.
    fn expire_sent_payloads(&mut self, now: Instant, state: TcpState) -> bool {
        if state.retransmission_count != self.state.retransmission_count {
            return false;
        }
        let (sent_bytes, mut is_late) = (self.sent_bytes, false);
        for payload in self.payloads.iter_mut().filter(|payload| payload.end_bytes > sent_bytes) {
            if now > payload.expiry + state.transmission_age + CHECK_INTERVAL {
                is_late |= payload.confirmation.take().is_some();
            }
        }
        is_late
    }

    fn compute_answer_deadline(&self) -> Instant {
        let timeout = if self.has_backlog() { BACKLOG_TIMEOUT } else { Duration::ZERO };
        let delayed_time = self.wait_start + MAX_ACKNOWLEDGEMENT_DELAY;
        let expected_time = self.retransmission.as_ref().map_or(delayed_time, |retransmission| {
            delayed_time.min(retransmission.time + RETRANSMISSION_TIMEOUT)
        });
        let expiry = self.wait_start + self.lifetime.max(timeout);
        expiry.max(expected_time + self.state.round_trip_time)
    }

    fn record_progress(
        &mut self,
        now: Instant,
        acknowledged_bytes: u64,
        earlier_state: TcpState,
    ) -> Verdict {
        let is_late = match self.retransmission.take() {
            Some(retransmission) => {
                retransmission.is_after_bound && !self.was_duplicate(now, &retransmission)
            }
            None => {
                if self.payloads.len() == 1 && self.state.pure_count != earlier_state.pure_count {
                    let is_immediate =
                        self.is_immediate(now, self.wait_start + self.state.idle_time);
                    self.immediate_count =
                        if is_immediate { self.immediate_count.saturating_add(1) } else { 0 };
                }
                false
            }
        };
        let is_overdue = self.check_deadline(now, acknowledged_bytes);
        (self.acknowledged_bytes, self.wait_start) = (acknowledged_bytes, now);
        let count =
            self.payloads.partition_point(|payload| payload.end_bytes <= acknowledged_bytes);
        for Payload { expiry, confirmation, .. } in self.payloads.drain(..count) {
            if let Some(confirmation) = confirmation
                && (now <= expiry || !is_late && !is_overdue)
            {
                let _ = confirmation.send(());
            }
        }
        match (is_overdue, is_late) {
            (true, _) => Verdict::Overdue,
            (false, true) => Verdict::Late,
            (false, false) => Verdict::Responsive,
        }
    }

    /// Returns whether an answer that is seen at `now` followed a transmission at `time` without delay.
    fn is_immediate(&self, now: Instant, time: Instant) -> bool {
        now < time + self.state.min_round_trip_time + 2 * CHECK_INTERVAL
    }

    /// Returns whether the device already had the retransmitted data. Linux retransmits after about
    /// 200 ms, which is less than a device may delay its acknowledgement.
    fn was_duplicate(&self, now: Instant, retransmission: &Retransmission) -> bool {
        let (Retransmission { time, earlier_state, .. }, state) = (retransmission, &self.state);
        if now + CHECK_INTERVAL < *time + state.min_round_trip_time {
            // The acknowledgement left the device before the retransmission arrived.
            return true;
        }
        if state.retransmission_count.wrapping_sub(earlier_state.retransmission_count) > 1
            && now >= self.wait_start + MAX_ACKNOWLEDGEMENT_DELAY + state.round_trip_time
        {
            return false;
        }
        if state.has_selective_acknowledgements {
            return state.duplicate_count != earlier_state.duplicate_count;
        }
        // A device that delays acknowledgements answers only a duplicate at once and without data.
        self.immediate_count < MIN_IMMEDIATE_COUNT
            && state.pure_count != earlier_state.pure_count
            && self.is_immediate(now, *time)
    }

    /// Returns whether the oldest payload after `acknowledged_bytes` is overdue, and the receive
    /// window is not the cause.
    fn check_deadline(&mut self, now: Instant, acknowledged_bytes: u64) -> bool {
        let start_bytes = acknowledged_bytes.max(self.window_end_bytes);
        let Some(payload) = self.payloads.iter().find(|payload| payload.end_bytes > start_bytes)
        else {
            self.inherited_delay = Duration::ZERO;
            return false;
        };
        // A write can wait one round trip for the congestion window, and takes another to be acknowledged.
        let line_delay = 2 * self.state.min_round_trip_time;
        let delay = now.saturating_duration_since(payload.arrival + line_delay);
        self.inherited_delay = match self.acknowledged_bytes < self.window_end_bytes {
            true => delay,
            false => delay.min(self.inherited_delay),
        };
        let deadline = payload.expiry.max(payload.arrival + MAX_ACKNOWLEDGEMENT_DELAY);
        now >= deadline + line_delay + self.inherited_delay
    }
}
