//! The state of an outgoing flow from end to end, which the home relays store and the console shows.

use std::collections::BTreeMap;
use std::time::Duration;

use flatwire_client::{FlowState, Outcome};
use flatwire_flow::probe::CircuitState;
use flatwire_management::{
    CAUSE_SEPARATOR, CircuitHealth, HANDOVER_CAUSE, NO_HOME_CAUSE, NOT_OPEN_CAUSE,
    SERVICE_CAUSE_PREFIX,
};
use tokio::time::Instant;

use crate::supervision::{PROBE_INTERVAL, ProbeOutcomes};

const PENDING_CAUSE: &str = "no probe has had its outcome yet";
const UNPROBED_CAUSE: &str = "the flow is too small for probes";
const NO_ROUTE_CAUSE: &str = "no route is in service";
/// Failed probes that span this time are an outage in the history, even if it is too short for an alarm.
const MIN_OUTAGE_SPAN: Duration = Duration::from_millis(400);

/// What the gateway knows about the flow besides the outcomes of its probes.
pub(crate) struct Observation {
    /// `None` while the flow is not open.
    pub routes: Option<FlowState>,
    pub has_home: bool,
    pub has_probes: bool,
    /// A LAN that is down, or a publisher that is silent.
    pub service_fault: Option<String>,
    /// A publisher that has not been heard since the start, and is not overdue yet.
    pub pending_service: Option<String>,
}

/// A state and its cause, which have both held since `start`.
#[derive(Clone)]
pub(crate) struct DatedState {
    pub state: CircuitState,
    pub cause: String,
    pub start: Instant,
}

impl DatedState {
    fn new(state: CircuitState, cause: &str, start: Instant) -> Self {
        Self { state, cause: cause.to_owned(), start }
    }

    fn get_health(&self) -> CircuitHealth<'_> {
        CircuitHealth { state: self.state, cause: &self.cause }
    }

    /// Returns whether the next state also decides the time of this one.
    fn is_pending(&self) -> bool {
        self.state == CircuitState::Unknown
            && ![UNPROBED_CAUSE, NOT_OPEN_CAUSE].contains(&&*self.cause)
    }
}

pub(crate) struct CircuitTracker {
    current: DatedState,
    /// Whether the gateway continues its partner's session.
    pub is_resumed: bool,
    /// Until this time, a flow that has had no route yet is not down. `None` once it has had one.
    opening_deadline: Option<Instant>,
    is_down: bool,
    /// The latest time at which the flow was known to be down.
    down_time: Option<Instant>,
    /// Of the probes that had a route. The others would prolong a cut until the next probe.
    outcomes: BTreeMap<String, ProbeOutcomes>,
    /// A fault that had ended when it became known, and its end.
    ended_fault: Option<(DatedState, Instant)>,
}

impl CircuitTracker {
    pub(crate) fn new(now: Instant, peers: &[String], is_resumed: bool) -> Self {
        let cause = if is_resumed { HANDOVER_CAUSE } else { NOT_OPEN_CAUSE };
        Self {
            current: DatedState::new(CircuitState::Unknown, cause, now),
            is_resumed,
            opening_deadline: Some(now + PROBE_INTERVAL),
            is_down: false,
            down_time: None,
            outcomes: peers.iter().map(|peer| (peer.clone(), ProbeOutcomes::default())).collect(),
            ended_fault: None,
        }
    }

    /// Takes the outcome of a probe that was sent at `time`. Returns whether it can change the state.
    pub(crate) fn record_outcome(&mut self, peer: &str, time: Instant, outcome: Outcome) -> bool {
        let has_route = !self.is_down && self.down_time < Some(time);
        self.outcomes.get_mut(peer).filter(|_| has_route).is_some_and(|outcomes| {
            let previous = (outcomes.fault, outcomes.success_time.is_some());
            if let Some((times, _)) = &outcomes.failures
                && (outcome, outcomes.fault) == (Outcome::Confirmed, None)
                && times.end - times.start >= MIN_OUTAGE_SPAN
            {
                let cause = format!("peer {peer}: consecutive probes failed");
                let start = estimate_fault_start(outcomes, times.start);
                let end = times.end + (time - times.end) / 2;
                self.ended_fault =
                    Some((DatedState::new(CircuitState::Faulted, &cause, start), end));
            }
            outcomes.record_outcome(time, outcome);
            previous != (outcomes.fault, outcomes.success_time.is_some())
                || self.ended_fault.is_some()
        })
    }

    /// Returns whether the flow has a route, and the latest probe to some peer has not passed.
    pub(crate) fn awaits_success(&self) -> bool {
        !self.is_down
            && self
                .outcomes
                .values()
                .any(|outcomes| outcomes.failures.is_some() || outcomes.success_time.is_none())
    }

    /// Returns what to report, in order: the states that no relay may know of, and then the present one.
    pub(crate) fn update_state(
        &mut self,
        now: Instant,
        observation: Observation,
    ) -> Vec<DatedState> {
        let is_down = observation.routes.is_none_or(|routes| routes == FlowState::Down);
        if std::mem::replace(&mut self.is_down, is_down) {
            self.down_time = Some(now);
        }
        self.opening_deadline = self.opening_deadline.filter(|_| is_down);
        let (mut next, mut states) = (self.assess_circuit(now, observation), Vec::new());
        if let Some((mut fault, end)) = self.ended_fault.take()
            && self.current.state.is_available()
            && self.current.start < end
        {
            fault.start = fault.start.max(self.current.start);
            states.push(fault);
            self.current.start = end;
            states.push(self.current.clone());
        }
        if (next.state, &next.cause) != (self.current.state, &self.current.cause) {
            // The probes had passed while a service was pending, so their failure has a start of its own.
            let has_own_start = next.state == CircuitState::Down
                || (next.get_health().has_flow_fault()
                    && self.current.cause.starts_with(SERVICE_CAUSE_PREFIX));
            next.start = match self.current.is_pending() && !has_own_start {
                true => self.current.start,
                false => self.current.start.max(next.start),
            };
            let previous = std::mem::replace(&mut self.current, next);
            if previous.cause.starts_with(NO_HOME_CAUSE) || previous.cause == HANDOVER_CAUSE {
                states.push(previous);
            }
        }
        states.push(self.current.clone());
        states
    }

    fn assess_circuit(&self, now: Instant, observation: Observation) -> DatedState {
        let Observation { routes, has_home, has_probes, service_fault, pending_service } =
            observation;
        let create_outage = |state, cause: &str, start| match &service_fault {
            Some(fault) => DatedState::new(state, &[cause, fault].join(CAUSE_SEPARATOR), start),
            None => DatedState::new(state, cause, start),
        };
        let Some(routes @ (FlowState::Protected | FlowState::Degraded)) = routes else {
            let cause = match (has_home, routes) {
                _ if Some(now) < self.opening_deadline => {
                    let cause = if self.is_resumed { PENDING_CAUSE } else { NOT_OPEN_CAUSE };
                    return DatedState::new(CircuitState::Unknown, cause, now);
                }
                (false, _) => NO_HOME_CAUSE,
                (true, None) => NOT_OPEN_CAUSE,
                (true, Some(_)) => NO_ROUTE_CAUSE,
            };
            let is_first = self.opening_deadline.is_some() && !self.current.state.is_outage();
            return create_outage(
                CircuitState::Down,
                cause,
                if is_first { self.current.start } else { now },
            );
        };
        let probe_fault = self.outcomes.iter().find_map(|(peer, outcomes)| {
            let ((times, _), fault) = outcomes.failures.as_ref().zip(outcomes.fault)?;
            Some((format!("peer {peer}: {fault}"), estimate_fault_start(outcomes, times.start)))
        });
        if let Some((cause, start)) = probe_fault.filter(|_| has_probes) {
            // Another cause of an outage that is already dated does not replace the earlier one.
            let health = self.current.get_health();
            return create_outage(
                CircuitState::Faulted,
                &cause,
                if health.has_flow_fault() { now } else { start },
            );
        }
        let has_pending_probe =
            self.outcomes.values().any(|outcomes| outcomes.success_time.is_none());
        let (state, cause) = match (&service_fault, &pending_service) {
            (Some(cause), _) => (CircuitState::Faulted, &**cause),
            _ if !has_probes => (CircuitState::Unknown, UNPROBED_CAUSE),
            _ if has_pending_probe => (CircuitState::Unknown, PENDING_CAUSE),
            (None, Some(cause)) => (CircuitState::Unknown, &**cause),
            (None, None) => (routes.into(), ""),
        };
        DatedState::new(state, cause, now)
    }
}

/// A fault began between the probe of `failure_time` and the one before it.
fn estimate_fault_start(outcomes: &ProbeOutcomes, failure_time: Instant) -> Instant {
    let interval = outcomes.success_time.map_or(PROBE_INTERVAL, |time| failure_time - time);
    failure_time - interval.min(PROBE_INTERVAL) / 2
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use CircuitState::{Down, Faulted, Healthy, Unknown};

    use super::*;

    const WORKING: Observation = Observation {
        routes: Some(FlowState::Protected),
        has_home: true,
        has_probes: true,
        service_fault: None,
        pending_service: None,
    };

    /// Returns the states that remain in the history, with their starts, if probes are lost during
    /// `fault_ms` and the flow is down during `down_ms`.
    fn list_states(fault_ms: Range<u64>, down_ms: Range<u64>) -> Vec<(CircuitState, u64)> {
        let zero = Instant::now();
        let to_time = |time_ms| zero + Duration::from_millis(time_ms);
        let mut tracker = CircuitTracker::new(zero, &["east".into()], true);
        let (mut states, mut pending, mut probe_ms) = (Vec::new(), Vec::new(), 0);
        for now_ms in 0..20_000 {
            if now_ms >= probe_ms + if tracker.awaits_success() { 100 } else { 500 } {
                probe_ms = now_ms;
                pending.push(match fault_ms.contains(&now_ms) {
                    true => (now_ms, now_ms + 890, Outcome::Unconfirmed),
                    false => (now_ms, now_ms + 20, Outcome::Confirmed),
                });
            }
            for (sent_ms, _, outcome) in pending.extract_if(.., |probe| probe.1 <= now_ms) {
                tracker.record_outcome("east", to_time(sent_ms), outcome);
            }
            let routes =
                if down_ms.contains(&now_ms) { FlowState::Down } else { FlowState::Protected };
            let observation = Observation { routes: Some(routes), ..WORKING };
            for DatedState { state, start, .. } in
                tracker.update_state(to_time(now_ms), observation)
            {
                let start_ms = (start - zero).as_millis() as u64;
                states.retain(|&(_, earlier_ms)| earlier_ms < start_ms);
                states.push((state, start_ms));
            }
        }
        states
    }

    #[test]
    fn probes_do_not_prolong_a_cut() {
        for start_ms in (3_000..3_500).step_by(70) {
            let down_ms = start_ms + 100..start_ms + 10_050;
            let expected = [(Healthy, 0), (Down, down_ms.start), (Healthy, down_ms.end)];
            assert_eq!(list_states(start_ms..start_ms + 10_000, down_ms), expected);
        }
    }

    #[test]
    fn stop_of_the_peer_is_dated_between_two_probes() {
        for stop_ms in (3_000..3_500).step_by(70) {
            let states = list_states(stop_ms..stop_ms + 10_000, 0..0);
            let [(Healthy, 0), (Faulted, start_ms), (Healthy, end_ms)] = states[..] else {
                panic!("{states:?}")
            };
            assert!(
                start_ms.abs_diff(stop_ms) <= 250 && end_ms.abs_diff(stop_ms + 10_000) <= 120,
                "{states:?}"
            );
        }
    }

    /// Returns a tracker whose first probe has passed, and the time of that.
    fn create_tracker() -> (CircuitTracker, Instant) {
        let start = Instant::now();
        let mut tracker = CircuitTracker::new(start, &["east".into()], false);
        tracker.record_outcome("east", start, Outcome::Confirmed);
        (tracker, start)
    }

    #[test]
    fn stop_of_the_peer_that_is_too_short_for_an_alarm_is_in_the_history() {
        for (failure_count, expected) in
            [(1, &[(Healthy, 0)][..]), (2, &[(Faulted, 250), (Healthy, 1_250)])]
        {
            let (mut tracker, start) = create_tracker();
            tracker.update_state(start, WORKING);
            for index in 1..=failure_count + 1 {
                let outcome =
                    if index > failure_count { Outcome::Confirmed } else { Outcome::Unconfirmed };
                tracker.record_outcome("east", start + PROBE_INTERVAL * index, outcome);
            }
            let states = tracker.update_state(start + Duration::from_secs(3), WORKING);
            let mut states = Vec::from_iter(
                states.iter().map(|dated| (dated.state, (dated.start - start).as_millis())),
            );
            states.dedup();
            assert_eq!(states, expected);
        }
    }

    #[test]
    fn time_before_a_publisher_is_heard_is_unknown_until_it_is_heard_or_overdue() {
        for (service_fault, expected) in
            [(None, Healthy), (Some("service a: silent".into()), Faulted)]
        {
            let (mut tracker, start) = create_tracker();
            tracker
                .update_state(start, Observation { pending_service: Some("a".into()), ..WORKING });
            assert_eq!(tracker.current.state, Unknown);
            tracker.update_state(
                start + Duration::from_secs(10),
                Observation { service_fault, ..WORKING },
            );
            assert_eq!((tracker.current.state, tracker.current.start), (expected, start));
        }
    }

    #[test]
    fn outage_of_both_homes_is_reported_once_one_has_returned() {
        let (mut tracker, start) = create_tracker();
        let [stop, end] = [1, 9].map(|second| start + Duration::from_secs(second));
        tracker.update_state(start, WORKING);
        tracker.update_state(
            stop,
            Observation { routes: Some(FlowState::Down), has_home: false, ..WORKING },
        );
        let states = tracker.update_state(end, WORKING);
        let states =
            Vec::from_iter(states.iter().map(|dated| (dated.state, &*dated.cause, dated.start)));
        assert_eq!(states, [(Down, NO_HOME_CAUSE, stop), (Healthy, "", end)]);
    }

    #[test]
    fn cut_does_not_hide_the_fault_of_a_service() {
        let (mut tracker, start) = create_tracker();
        for (routes, expected) in
            [(FlowState::Protected, [false, true]), (FlowState::Down, [true, true])]
        {
            let (routes, service_fault) = (Some(routes), Some("service a: silent".into()));
            tracker.update_state(start, Observation { routes, service_fault, ..WORKING });
            let health = tracker.current.get_health();
            assert_eq!([health.has_flow_fault(), health.has_service_fault()], expected);
        }
    }
}
