use super::*;

const NEVER: u64 = u64::MAX;
/// One class for each set of the timer's rules.
const CLASSES: [FlowClass; 4] =
    [FlowClass::Trip, FlowClass::Control, FlowClass::Telemetry, FlowClass::Other];

/// A timer in virtual time, whose payloads have 10 bytes and the same lifetime.
struct Harness {
    timer: AcknowledgementTimer,
    start: Instant,
    lifetime: Duration,
    acknowledgements: Vec<oneshot::Receiver<()>>,
}

impl Harness {
    fn new(lifetime_ms: u64) -> Self {
        Self::with_class(lifetime_ms, FlowClass::Other)
    }

    fn with_class(lifetime_ms: u64, class: FlowClass) -> Self {
        let (start, lifetime) = (Instant::now(), Duration::from_millis(lifetime_ms));
        let timer = AcknowledgementTimer::new(start, TcpState::default(), class);
        Self { timer, start, lifetime, acknowledgements: Vec::new() }
    }

    fn write_payload(&mut self, time_ms: u64) {
        let now = self.start + Duration::from_millis(time_ms);
        let (confirmation, acknowledgement) = oneshot::channel();
        self.timer.record_payload(now, 10, now + self.lifetime, confirmation);
        self.timer.record_write(now, 10);
        self.acknowledgements.push(acknowledgement);
    }

    fn check_state(&mut self, time_ms: u64, state: TcpState) -> Verdict {
        self.timer.check_state(self.start + Duration::from_millis(time_ms), state)
    }

    /// Writes one payload at `start_ms`, and returns the first other verdict than `Responsive`
    /// within a minute, with its time. Both times count from `start_ms`.
    fn find_verdict(
        &mut self,
        start_ms: u64,
        build_state: impl Fn(u64) -> TcpState,
    ) -> Option<(u64, Verdict)> {
        self.write_payload(start_ms);
        (10..60_000).step_by(10).find_map(|time_ms| {
            let verdict = (self.timer.count_pending_bytes() > 0)
                .then(|| self.check_state(start_ms + time_ms, build_state(time_ms)))?;
            (verdict != Verdict::Responsive).then_some((time_ms, verdict))
        })
    }

    /// Writes a payload each 10 ms for a minute, so the stream's length in bytes equals the time
    /// in milliseconds. Returns the time of the first other verdict than `Responsive`.
    fn find_stream_failure_ms(&mut self, build_state: impl Fn(u64) -> TcpState) -> Option<u64> {
        (10..60_000).step_by(10).find(|&time_ms| {
            self.write_payload(time_ms);
            self.check_state(time_ms, build_state(time_ms)) != Verdict::Responsive
        })
    }

    fn list_confirmations(&mut self) -> Vec<bool> {
        self.acknowledgements.iter_mut().map(|channel| channel.try_recv().is_ok()).collect()
    }
}

fn find_verdict(lifetime_ms: u64, build_state: impl Fn(u64) -> TcpState) -> Option<(u64, Verdict)> {
    Harness::new(lifetime_ms).find_verdict(0, build_state)
}

fn build_open_state(time_ms: u64, retransmission_ms: u64, answer_ms: u64) -> TcpState {
    TcpState {
        unacknowledged_bytes: if time_ms < answer_ms { 10 } else { 0 },
        retransmission_count: (time_ms >= retransmission_ms).into(),
        transmission_age: Duration::from_millis(
            time_ms.checked_sub(retransmission_ms).unwrap_or(time_ms),
        ),
        idle_time: Duration::from_millis(time_ms.checked_sub(answer_ms).unwrap_or(time_ms)),
        ..TcpState::default()
    }
}

#[test]
fn verdict_depends_on_the_bound_the_retransmission_and_the_answer() {
    for (lifetime_ms, retransmission_ms, answer_ms, expected) in [
        (100, NEVER, 490, None),
        (100, NEVER, NEVER, Some((500, Verdict::Unresponsive))),
        (100, 200, NEVER, Some((300, Verdict::Unresponsive))),
        (100, 200, 210, Some((210, Verdict::Late))),
        (1_000, 200, 900, None),
        (1_000, 200, NEVER, Some((1_000, Verdict::Unresponsive))),
    ] {
        let build_state = |time_ms| build_open_state(time_ms, retransmission_ms, answer_ms);
        for class in CLASSES {
            let mut harness = Harness::with_class(lifetime_ms, class);
            assert_eq!(harness.find_verdict(0, build_state), expected, "{class:?}");
            assert_eq!(harness.list_confirmations(), [expected.is_none()], "{class:?}");
        }
    }
}

#[test]
fn retransmission_is_late_unless_the_answer_shows_a_duplicate() {
    CLASSES.into_iter().for_each(check_retransmission_verdicts);
}

#[test]
#[should_panic(expected = "known issue 20.52")]
fn duplicate_is_not_late_if_the_device_sends_no_d_sack() {
    let mut harness = Harness::with_class(100, FlowClass::Control);
    // The device has the first copy, and acknowledges the retransmission at once.
    let verdict = harness.find_verdict(0, |time_ms| TcpState {
        has_selective_acknowledgements: true,
        pure_count: (time_ms >= 200).into(),
        ..build_open_state(time_ms, 200, 200)
    });
    assert_eq!(verdict, None, "known issue 20.52");
}

fn check_retransmission_verdicts(class: FlowClass) {
    // `delays_ms` has the delay of each earlier payload's acknowledgement.
    for (has_selective_acknowledgements, duplicate_count, delays_ms, answer_ms, is_late) in [
        (true, 1, &[][..], 200, false),
        (true, 0, &[], 200, true),
        (false, 0, &[], 200, true),
        (false, 0, &[0], 200, true),
        (false, 0, &[150], 200, false),
        (false, 0, &[150], 250, true),
        (false, 0, &[150, 0, 0, 0, 0], 200, true),
    ] {
        let (mut harness, pure_count) = (Harness::with_class(100, class), delays_ms.len() as u32);
        for (index, &delay_ms) in (0..).zip(delays_ms) {
            let verdict = harness.find_verdict(200 * u64::from(index), |time_ms| TcpState {
                pure_count: index + u32::from(time_ms >= delay_ms),
                ..build_open_state(time_ms, NEVER, delay_ms)
            });
            assert_eq!(verdict, None);
        }
        let verdict = harness.find_verdict(1_000, |time_ms| TcpState {
            has_selective_acknowledgements,
            duplicate_count: if time_ms < answer_ms { 0 } else { duplicate_count },
            pure_count: pure_count + u32::from(time_ms >= answer_ms),
            ..build_open_state(time_ms, 200, answer_ms)
        });
        assert_eq!(verdict, is_late.then_some((answer_ms, Verdict::Late)));
        assert_eq!(harness.list_confirmations().pop(), Some(!is_late));
    }
}

#[test]
fn wait_after_backpressure_starts_with_the_next_transmission() {
    let build_state = |time_ms| TcpState {
        is_window_closed: time_ms < 1_000,
        is_answer_due: time_ms >= 20_000,
        ..build_open_state(time_ms, 20_000, NEVER)
    };
    assert_eq!(find_verdict(100, build_state), Some((27_990, Verdict::Unresponsive)));
}

#[test]
fn bound_applies_again_once_the_backlog_is_acknowledged() {
    // The device pauses from 1 s to 5 s, and the line is cut at 6 s. It acknowledges each 30 ms,
    // and some bytes are always in flight.
    let count_acknowledged_bytes = |time_ms: u64| match time_ms {
        1_000..5_000 => 930,
        _ => (time_ms.min(6_000) / 30 * 30).saturating_sub(60),
    };
    let mut harness = Harness::new(300);
    let failure_ms = harness.find_stream_failure_ms(|time_ms| TcpState {
        unacknowledged_bytes: time_ms - count_acknowledged_bytes(time_ms),
        is_window_closed: (1_000..5_000).contains(&time_ms),
        is_answer_due: time_ms > 6_000,
        ..TcpState::default()
    });
    assert_eq!(failure_ms, Some(6_500));
    let confirmations = harness.list_confirmations();
    assert!(confirmations[100..460].iter().all(|is_confirmed| !is_confirmed));
    assert!(confirmations[500..594].iter().all(|is_confirmed| *is_confirmed));
    assert!(confirmations[594..].iter().all(|is_confirmed| !is_confirmed));
}

#[test]
fn payload_that_is_unsent_after_its_bound_is_not_confirmed() {
    for (send_ms, is_confirmed) in [(90, true), (120, false)] {
        let mut harness = Harness::new(100);
        let verdict = harness.find_verdict(0, |time_ms| TcpState {
            unsent_bytes: if time_ms < send_ms { 10 } else { 0 },
            ..build_open_state(time_ms, NEVER, 150)
        });
        assert_eq!((verdict, harness.list_confirmations()), (None, vec![is_confirmed]));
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

/// Both closures get the time in milliseconds.
fn find_stream_failure_ms(
    count_acknowledged_bytes: impl Fn(u64) -> u64,
    is_window_exceeded: impl Fn(u64) -> bool,
) -> Option<u64> {
    Harness::new(100).find_stream_failure_ms(|time_ms| TcpState {
        unacknowledged_bytes: time_ms - count_acknowledged_bytes(time_ms),
        is_window_exceeded: is_window_exceeded(time_ms),
        is_answer_due: true,
        ..TcpState::default()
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
fn stream_behind_a_slow_line_is_reset_before_any_data_is_late() {
    // The write at 110 ms is the first that takes longer than the bound of 100 ms.
    let failure_ms =
        Harness::with_class(100, FlowClass::Control).find_stream_failure_ms(|time_ms| TcpState {
            unacknowledged_bytes: time_ms - time_ms / 2,
            ..TcpState::default()
        });
    assert_eq!(failure_ms, Some(210));
}

#[test]
#[should_panic(expected = "known issue K4")]
fn control_data_behind_a_closed_window_is_discarded() {
    let verdict = Harness::with_class(100, FlowClass::Control).find_verdict(0, build_closed_state);
    assert_eq!(verdict, Some((100, Verdict::Expired)), "known issue K4");
}

fn build_closed_state(time_ms: u64) -> TcpState {
    TcpState {
        unsent_bytes: 10,
        is_window_closed: true,
        is_window_exceeded: true,
        ..build_open_state(time_ms, NEVER, NEVER)
    }
}

#[test]
fn data_behind_a_closed_window_expires_or_is_reported_by_its_class() {
    for (class, expected) in [
        (FlowClass::Trip, Some((100, Verdict::Expired))),
        (FlowClass::Control, Some((110, Verdict::Late))),
        (FlowClass::Telemetry, Some((110, Verdict::Late))),
        (FlowClass::Other, None),
    ] {
        assert_eq!(Harness::with_class(100, class).find_verdict(0, build_closed_state), expected);
    }
}

#[test]
fn command_expires_only_if_the_device_evidently_lacks_it() {
    for (send_ms, retransmission_ms, answer_ms, expected) in [
        (0, NEVER, 490, None),
        (0, 20, 30, None),
        (0, 20, NEVER, Some((100, Verdict::Expired))),
        (0, 200, 210, Some((210, Verdict::Late))),
        (90, NEVER, 150, None),
        (120, NEVER, 150, Some((100, Verdict::Expired))),
    ] {
        let mut harness = Harness::with_class(100, FlowClass::Control);
        let verdict = harness.find_verdict(0, |time_ms| TcpState {
            unsent_bytes: if time_ms < send_ms { 10 } else { 0 },
            ..build_open_state(time_ms, retransmission_ms, answer_ms)
        });
        assert_eq!((verdict, harness.list_confirmations()), (expected, vec![expected.is_none()]));
    }
}

#[test]
fn commands_with_delayed_acknowledgements_do_not_expire() {
    let mut harness = Harness::with_class(100, FlowClass::Control);
    let failure_ms = harness.find_stream_failure_ms(|time_ms| TcpState {
        unacknowledged_bytes: time_ms % 400,
        idle_time: Duration::from_millis(time_ms % 400),
        ..TcpState::default()
    });
    assert_eq!(failure_ms, None);
}

#[test]
fn command_is_checked_before_its_bound_ends_although_the_window_is_closed() {
    let mut harness = Harness::with_class(40, FlowClass::Trip);
    harness.write_payload(0);
    harness.check_state(10, build_closed_state(10));
    let expected = harness.start + harness.lifetime - EXPIRY_MARGIN;
    assert_eq!(harness.timer.get_next_check(), Some(expected));
}

#[test]
fn payload_that_the_kernel_sent_late_during_a_stall_is_not_confirmed() {
    for (transmission_age_ms, expected) in [(1_000, Verdict::Responsive), (500, Verdict::Late)] {
        let mut harness = Harness::with_class(100, FlowClass::Control);
        harness.write_payload(0);
        let transmission_age = Duration::from_millis(transmission_age_ms);
        let state = TcpState { transmission_age, ..TcpState::default() };
        assert_eq!(harness.check_state(1_000, state), expected);
        assert_eq!(harness.list_confirmations(), [expected == Verdict::Responsive]);
    }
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
    let failure_ms = find_stream_failure_ms(count_acknowledged_bytes, |time_ms| time_ms < 10_000);
    assert_eq!(failure_ms, Some(40_990));
}

#[test]
fn stream_that_falls_further_behind_after_backpressure_is_overdue() {
    // The device has acknowledged the bytes that waited for its window at 4 s.
    let failure_ms = find_stream_failure_ms(|time_ms| time_ms / 2, |time_ms| time_ms <= 2_000);
    assert!(failure_ms.is_some_and(|time_ms| time_ms <= 5_020), "{failure_ms:?}");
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
