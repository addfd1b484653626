//! The state of an outgoing flow from end to end, which the home relays store and the console shows.

use std::collections::BTreeMap;

use flatwire_client::{FlowState, Outcome};
use flatwire_flow::probe::CircuitState;
use tokio::time::Instant;

use crate::supervision::{PROBE_INTERVAL, ProbeOutcomes};

const PENDING_CAUSE: &str = "no probe has had its outcome yet";
const UNPROBED_CAUSE: &str = "the flow is too small for probes";

/// What the gateway knows about the flow besides the outcomes of its probes.
pub(crate) struct Observation {
    /// `None` while the flow is not open.
    pub routes: Option<FlowState>,
    pub has_probes: bool,
    /// A LAN that is down, or a publisher that is silent.
    pub service_fault: Option<String>,
}

pub(crate) struct CircuitTracker {
    pub state: CircuitState,
    pub cause: String,
    /// Since when both have held.
    pub start: Instant,
    /// The latest time at which the flow was known to be down.
    down_time: Option<Instant>,
    /// Of the probes that had a route. The others would prolong a cut until the next probe.
    outcomes: BTreeMap<String, ProbeOutcomes>,
}

impl CircuitTracker {
    pub(crate) fn new(now: Instant, peers: &[String]) -> Self {
        let outcomes = peers.iter().map(|peer| (peer.clone(), ProbeOutcomes::default())).collect();
        Self {
            state: CircuitState::Unknown,
            cause: String::new(),
            start: now,
            down_time: None,
            outcomes,
        }
    }

    /// Takes the outcome of a probe that was sent at `time`. Returns whether it can change the state.
    pub(crate) fn record_outcome(&mut self, peer: &str, time: Instant, outcome: Outcome) -> bool {
        let has_route = self.state != CircuitState::Down && self.down_time < Some(time);
        self.outcomes.get_mut(peer).filter(|_| has_route).is_some_and(|outcomes| {
            let previous = (outcomes.fault, outcomes.success_time.is_some());
            outcomes.record_outcome(time, outcome);
            previous != (outcomes.fault, outcomes.success_time.is_some())
        })
    }

    /// Returns whether the flow has a route, and the latest probe to some peer has not passed.
    pub(crate) fn awaits_success(&self) -> bool {
        self.state != CircuitState::Down
            && self
                .outcomes
                .values()
                .any(|outcomes| outcomes.failures.is_some() || outcomes.success_time.is_none())
    }

    pub(crate) fn update_state(&mut self, now: Instant, observation: Observation) {
        let (state, cause, start) = self.assess_circuit(now, observation);
        if self.state == CircuitState::Down {
            self.down_time = Some(now);
        }
        if (state, &cause) != (self.state, &self.cause) {
            // The first outcome also decides the time in which it was pending.
            if self.cause != PENDING_CAUSE || state == CircuitState::Down {
                self.start = self.start.max(start);
            }
            (self.state, self.cause) = (state, cause);
        }
    }

    fn assess_circuit(
        &self,
        now: Instant,
        observation: Observation,
    ) -> (CircuitState, String, Instant) {
        let Some(routes @ (FlowState::Protected | FlowState::Degraded)) = observation.routes else {
            return (
                CircuitState::Down,
                "no route is in service, or the flow is not open".into(),
                now,
            );
        };
        let probe_fault = self.outcomes.iter().find_map(|(peer, outcomes)| {
            let ((failure_time, _), fault) = outcomes.failures.zip(outcomes.fault)?;
            // The fault began between that probe and the one before it.
            let interval = outcomes.success_time.map_or(PROBE_INTERVAL, |time| failure_time - time);
            Some((format!("peer {peer}: {fault}"), failure_time - interval.min(PROBE_INTERVAL) / 2))
        });
        let fault = probe_fault
            .filter(|_| observation.has_probes)
            .or(observation.service_fault.map(|cause| (cause, now)));
        match fault {
            Some((cause, start)) => (CircuitState::Faulted, cause, start),
            None if !observation.has_probes => (CircuitState::Unknown, UNPROBED_CAUSE.into(), now),
            None if self.outcomes.values().any(|outcomes| outcomes.success_time.is_none()) => {
                (CircuitState::Unknown, PENDING_CAUSE.into(), now)
            }
            None => (routes.into(), String::new(), now),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Duration;

    use CircuitState::{Down, Faulted, Healthy};

    use super::*;

    /// Returns the states that remain in the history, with their starts, if probes are lost during
    /// `fault_ms` and the flow is down during `down_ms`.
    fn list_states(fault_ms: Range<u64>, down_ms: Range<u64>) -> Vec<(CircuitState, u64)> {
        let zero = Instant::now();
        let to_time = |time_ms| zero + Duration::from_millis(time_ms);
        let mut tracker = CircuitTracker::new(zero, &["east".into()]);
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
            let observation =
                Observation { routes: Some(routes), has_probes: true, service_fault: None };
            tracker.update_state(to_time(now_ms), observation);
            let start_ms = (tracker.start - zero).as_millis() as u64;
            states.retain(|&(_, earlier_ms)| earlier_ms < start_ms);
            states.push((tracker.state, start_ms));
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
}
