//! Detects a device that acknowledges late or not at all, before the kernel sends more stale data.
//!
//! `TCP_USER_TIMEOUT` would also end a connection whose device only keeps its window closed.

use std::collections::VecDeque;
use std::time::Duration;

use flatwire_sys::tcp::TcpState;
use tokio::time::Instant;

/// The longest delayed acknowledgement that RFC 1122 allows.
pub(super) const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(500);
/// A device acknowledges a retransmission without that delay.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(100);
/// Linux answers window probes at most twice a second, so it can ignore two in a row.
const MAX_PROBE_COUNT: u8 = 4;
/// For this long after backpressure, a device also gets this long to acknowledge. It may drop
/// segments for lack of memory, and the data is a backlog, to which the bound does not apply.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(8);
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const CLOSED_WINDOW_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Responsive,
    /// The device acknowledged data that the kernel had retransmitted after its bound.
    Late,
    /// The device acknowledges and its window has room, but the oldest write is past its deadline.
    Overdue,
    Unresponsive,
}

pub(super) struct AcknowledgementTimer {
    written_bytes: u64,
    acknowledged_bytes: u64,
    /// What was left of the latest message's bound when it arrived.
    pub lifetime: Duration,
    /// The latest time at which the device had acknowledged data, or had nothing to acknowledge.
    wait_start: Instant,
    retransmission_count: u32,
    /// When the first retransmission since `wait_start` was seen.
    retransmission_time: Option<Instant>,
    has_late_retransmission: bool,
    /// The latest time at which backpressure held data, unless the device has acknowledged all since.
    backpressure_time: Option<Instant>,
    /// `written_bytes` after each unacknowledged write, and the deadline of its acknowledgement.
    write_deadlines: VecDeque<(u64, Instant)>,
    /// The latest time at which writes waited for the receive window, unless that backlog has ended.
    window_backlog_time: Option<Instant>,
    next_check: Instant,
}

impl AcknowledgementTimer {
    pub(crate) fn new(now: Instant, retransmission_count: u32) -> Self {
        Self {
            written_bytes: 0,
            acknowledged_bytes: 0,
            lifetime: Duration::ZERO,
            wait_start: now,
            retransmission_count,
            retransmission_time: None,
            has_late_retransmission: false,
            backpressure_time: None,
            write_deadlines: VecDeque::new(),
            window_backlog_time: None,
            next_check: now,
        }
    }

    pub(crate) fn record_write(&mut self, now: Instant, written_bytes: usize) {
        if self.count_pending_bytes() == 0 {
            (self.wait_start, self.next_check) = (now, now + CHECK_INTERVAL);
            (self.backpressure_time, self.window_backlog_time) = (None, None);
        }
        self.written_bytes += written_bytes as u64;
        let deadline = now + self.lifetime.max(MAX_ACKNOWLEDGEMENT_DELAY);
        self.write_deadlines.push_back((self.written_bytes, deadline));
    }

    pub(crate) fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }

    /// Returns the written bytes that are not known to be acknowledged.
    pub(crate) fn count_pending_bytes(&self) -> u64 {
        self.written_bytes - self.acknowledged_bytes
    }

    /// Returns whether backpressure held the pending bytes at the check at `now`.
    pub(crate) fn has_backpressure(&self, now: Instant) -> bool {
        self.backpressure_time == Some(now) && self.count_pending_bytes() > 0
    }

    pub(crate) fn get_next_check(&self) -> Instant {
        self.next_check
    }

    pub(crate) fn check_state(&mut self, now: Instant, state: TcpState) -> Verdict {
        let has_backlog =
            self.backpressure_time.is_some_and(|time| self.wait_start < time + BACKLOG_TIMEOUT);
        let lifetime = if has_backlog { self.lifetime.max(BACKLOG_TIMEOUT) } else { self.lifetime };
        let is_overdue = now >= self.wait_start + lifetime;
        if state.retransmission_count != self.retransmission_count {
            self.retransmission_count = state.retransmission_count;
            self.retransmission_time.get_or_insert(now);
            self.has_late_retransmission |= is_overdue && !state.is_window_closed;
        }
        self.next_check = now
            + if state.is_window_closed { CLOSED_WINDOW_CHECK_INTERVAL } else { CHECK_INTERVAL };
        let acknowledged_bytes = self.written_bytes.saturating_sub(state.unacknowledged_bytes);
        let has_progress = acknowledged_bytes > self.acknowledged_bytes;
        // After a dropped segment, the kernel waits for its backoff although the window is open again.
        let is_in_backoff = has_backlog && !has_progress && !state.is_answer_due;
        let is_backpressure =
            (state.is_window_closed || is_in_backoff) && state.probe_count < MAX_PROBE_COUNT;
        if is_backpressure {
            self.backpressure_time = Some(now);
        }
        if has_progress || is_backpressure {
            self.acknowledged_bytes = self.acknowledged_bytes.max(acknowledged_bytes);
            (self.wait_start, self.retransmission_time) = (now, None);
            let is_late = std::mem::take(&mut self.has_late_retransmission);
            return match self.check_write_deadlines(now, state) {
                true => Verdict::Overdue,
                false if is_late => Verdict::Late,
                false => Verdict::Responsive,
            };
        }
        let delayed_time = self.wait_start + MAX_ACKNOWLEDGEMENT_DELAY;
        let expected_time = self
            .retransmission_time
            .map_or(delayed_time, |time| delayed_time.min(time + RETRANSMISSION_TIMEOUT));
        match is_overdue && now >= expected_time + state.round_trip_time {
            true => Verdict::Unresponsive,
            false => Verdict::Responsive,
        }
    }

    /// Returns whether the oldest unacknowledged write is overdue, and the receive window is not the cause.
    fn check_write_deadlines(&mut self, now: Instant, state: TcpState) -> bool {
        let is_window_limited = state.is_window_exceeded || self.backpressure_time == Some(now);
        let end_bytes =
            if is_window_limited { self.written_bytes } else { self.acknowledged_bytes };
        let count = self.write_deadlines.partition_point(|(bytes, _)| *bytes <= end_bytes);
        self.write_deadlines.drain(..count);
        if is_window_limited {
            // One entry replaces those of the backlog, so that the queue does not grow with it.
            self.write_deadlines.push_back((end_bytes, now));
            self.window_backlog_time = Some(now);
            return false;
        }
        // A write can wait one round trip for the congestion window, and takes another to be acknowledged.
        let is_overdue = self
            .write_deadlines
            .front()
            .is_some_and(|(_, deadline)| now >= *deadline + 2 * state.min_round_trip_time);
        // The backlog ends with the first timely acknowledgement after `BACKLOG_TIMEOUT`.
        self.window_backlog_time =
            self.window_backlog_time.filter(|time| is_overdue || now < *time + BACKLOG_TIMEOUT);
        is_overdue && self.window_backlog_time.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes 10 bytes with `lifetime_ms`, and returns the first other verdict than `Responsive`
    /// within a minute, with its time. `build_state` gets the time in milliseconds.
    fn find_verdict(
        lifetime_ms: u64,
        build_state: impl Fn(u64) -> TcpState,
    ) -> Option<(u64, Verdict)> {
        let start = Instant::now();
        let mut timer = AcknowledgementTimer::new(start, 0);
        timer.lifetime = Duration::from_millis(lifetime_ms);
        timer.record_write(start, 10);
        (10..60_000).step_by(10).find_map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            let verdict = (timer.count_pending_bytes() > 0)
                .then(|| timer.check_state(now, build_state(time_ms)))?;
            (verdict != Verdict::Responsive).then_some((time_ms, verdict))
        })
    }

    fn build_open_state(time_ms: u64, retransmission_ms: u64, answer_ms: u64) -> TcpState {
        TcpState {
            unacknowledged_bytes: if time_ms < answer_ms { 10 } else { 0 },
            retransmission_count: (time_ms >= retransmission_ms).into(),
            ..TcpState::default()
        }
    }

    #[test]
    fn verdict_depends_on_the_bound_the_retransmission_and_the_answer() {
        const NEVER: u64 = u64::MAX;
        for (lifetime_ms, retransmission_ms, answer_ms, expected) in [
            (100, NEVER, 490, None),
            (100, NEVER, NEVER, Some((500, Verdict::Unresponsive))),
            (100, 200, NEVER, Some((300, Verdict::Unresponsive))),
            (100, 200, 210, Some((210, Verdict::Late))),
            (1_000, 200, 900, None),
            (1_000, 200, NEVER, Some((1_000, Verdict::Unresponsive))),
        ] {
            let build_state = |time_ms| build_open_state(time_ms, retransmission_ms, answer_ms);
            assert_eq!(find_verdict(lifetime_ms, build_state), expected);
        }
    }

    #[test]
    fn wait_after_backpressure_starts_with_the_next_transmission() {
        let build_state = |time_ms| TcpState {
            is_window_closed: time_ms < 1_000,
            is_answer_due: time_ms >= 20_000,
            ..build_open_state(time_ms, 20_000, u64::MAX)
        };
        assert_eq!(find_verdict(100, build_state), Some((27_990, Verdict::Unresponsive)));
    }

    #[test]
    fn bound_applies_again_once_the_backlog_is_acknowledged() {
        let start = Instant::now();
        let mut timer = AcknowledgementTimer::new(start, 0);
        let unanswered =
            TcpState { unacknowledged_bytes: 10, is_answer_due: true, ..TcpState::default() };
        timer.record_write(start, 10);
        timer.check_state(start, TcpState { is_window_closed: true, ..unanswered });
        timer.check_state(start, TcpState::default());
        timer.record_write(start, 10);
        let verdict = timer.check_state(start + MAX_ACKNOWLEDGEMENT_DELAY, unanswered);
        assert_eq!(verdict, Verdict::Unresponsive);
    }

    #[test]
    fn backpressure_ends_with_the_open_window_although_bytes_stay_pending() {
        let start = Instant::now();
        let mut timer = AcknowledgementTimer::new(start, 0);
        timer.record_write(start, 10);
        for (now, is_window_closed, unacknowledged_bytes) in
            [(start, true, 10), (start + CHECK_INTERVAL, false, 5)]
        {
            let state = TcpState { is_window_closed, unacknowledged_bytes, ..TcpState::default() };
            timer.check_state(now, state);
            assert_eq!(timer.has_backpressure(now), is_window_closed);
        }
    }

    #[test]
    fn data_behind_a_slow_line_is_not_delivered_after_its_bound() {
        // The device acknowledges one of the 10 bytes every 400 ms.
        let build_state = |time_ms: u64| TcpState {
            unacknowledged_bytes: 10u64.saturating_sub(time_ms / 400),
            ..TcpState::default()
        };
        assert_eq!(find_verdict(100, build_state), Some((800, Verdict::Overdue)));
        assert_eq!(find_verdict(4_000, build_state), None);
    }

    #[test]
    fn write_may_wait_one_round_trip_for_the_congestion_window() {
        let build_state = |time_ms: u64| TcpState {
            unacknowledged_bytes: 10u64.saturating_sub(time_ms / 600 * 4),
            round_trip_time: Duration::from_millis(600),
            min_round_trip_time: Duration::from_millis(600),
            ..TcpState::default()
        };
        assert_eq!(find_verdict(100, build_state), None);
    }

    /// Writes 10 bytes each 10 ms for a minute, and returns the time of the first other verdict than
    /// `Responsive`. Both closures get the time in milliseconds.
    fn find_stream_failure_ms(
        count_acknowledged_bytes: impl Fn(u64) -> u64,
        is_window_exceeded: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let start = Instant::now();
        let mut timer = AcknowledgementTimer::new(start, 0);
        timer.lifetime = Duration::from_millis(100);
        (10..60_000).step_by(10).find(|&time_ms| {
            let now = start + Duration::from_millis(time_ms);
            timer.record_write(now, 10);
            let state = TcpState {
                unacknowledged_bytes: time_ms - count_acknowledged_bytes(time_ms),
                is_window_exceeded: is_window_exceeded(time_ms),
                is_answer_due: true,
                ..TcpState::default()
            };
            timer.check_state(now, state) != Verdict::Responsive
        })
    }

    #[test]
    fn steady_stream_is_overdue_only_if_the_line_delays_it() {
        let delay_by_400_ms = |time_ms: u64| time_ms.saturating_sub(400);
        assert_eq!(find_stream_failure_ms(delay_by_400_ms, |_| false), None);
        assert_eq!(find_stream_failure_ms(|time_ms| time_ms / 2, |_| false), Some(1_010));
        assert_eq!(find_stream_failure_ms(|time_ms| time_ms / 2, |_| true), None);
    }

    #[test]
    #[should_panic(expected = "known issue K4")]
    fn stream_behind_a_slow_line_is_reset_before_any_data_is_late() {
        // The write at 110 ms is the first that takes longer than the bound of 100 ms.
        let failure_ms = find_stream_failure_ms(|time_ms| time_ms / 2, |_| false).unwrap();
        assert!(failure_ms <= 210, "known issue K4");
    }

    #[test]
    fn deadlines_apply_again_once_the_stream_has_caught_up_after_backpressure() {
        // The backlog of 10 s is gone at 30 s, and the line's rate halves at 40 s.
        let count_acknowledged_bytes = |time_ms: u64| match time_ms {
            ..10_000 => time_ms / 2,
            10_000..30_000 => time_ms * 5 / 4 - 7_510,
            30_000..40_000 => time_ms - 10,
            _ => time_ms / 2 + 19_990,
        };
        let failure_ms =
            find_stream_failure_ms(count_acknowledged_bytes, |time_ms| time_ms < 10_000);
        assert_eq!(failure_ms, Some(40_990));
    }

    #[test]
    fn closed_window_is_backpressure_while_probes_are_answered() {
        let build_state = |probe_count| TcpState {
            unacknowledged_bytes: 10,
            is_window_closed: true,
            probe_count,
            ..TcpState::default()
        };
        assert_eq!(find_verdict(100, |_| build_state(2)), None);
        let expected = Some((500, Verdict::Unresponsive));
        assert_eq!(find_verdict(100, |_| build_state(MAX_PROBE_COUNT)), expected);
    }
}
