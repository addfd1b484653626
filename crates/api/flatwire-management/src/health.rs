//! What a circuit's state and cause mean, and which of its home relays' records holds.

use flatwire_flow::probe::CircuitState;

/// The cause of a state that follows from the routes alone.
pub const UNSUPERVISED_CAUSE: &str = "by its routes; no gateway probes it";
/// A cause of `down`. No relay learns of the messages that the gateway rejects meanwhile.
pub const NOT_OPEN_CAUSE: &str = "the flow is not open";
/// Another such cause.
pub const NO_HOME_CAUSE: &str = "the gateway reaches no home relay";
/// The cause in the first report of a gateway that continues its partner's sessions without a loss.
pub const HANDOVER_CAUSE: &str = "the partner has handed over";
/// Starts the part of a cause that names a service with a fault at the source's gateway. It is the last part.
pub const SERVICE_CAUSE_PREFIX: &str = "service ";
/// Joins the parts of a cause.
pub const CAUSE_SEPARATOR: &str = "; ";

/// The health of a circuit at one time, according to one home relay of its source or to all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CircuitHealth<'a> {
    /// The state from end to end.
    pub state: CircuitState,
    /// Empty, or the reason for `state`.
    pub cause: &'a str,
}

impl CircuitHealth<'_> {
    /// Returns the one of the home relays' `records` that holds for the circuit.
    ///
    /// Only the gateway states `faulted`, so that holds whatever another home has heard last. Any other
    /// state can be due to the home, and a circuit works if it does from either. A home that knows only
    /// the routes yields to one that knows the gateway, and one without a record to both.
    pub fn select_record<T>(
        records: impl IntoIterator<Item = T>,
        get_health: impl Fn(&T) -> CircuitHealth<'_>,
    ) -> Option<T> {
        records.into_iter().min_by_key(|record| {
            let CircuitHealth { state, cause } = get_health(record);
            let has_no_verdict = state >= CircuitState::Closed;
            (has_no_verdict, cause == UNSUPERVISED_CAUSE, state != CircuitState::Faulted, state)
        })
    }

    /// Returns whether the outage includes a LAN, socket or publisher of one service at the source.
    pub fn has_service_fault(self) -> bool {
        let mut parts = self.cause.split(CAUSE_SEPARATOR);
        self.state.is_outage() && parts.any(|part| part.starts_with(SERVICE_CAUSE_PREFIX))
    }

    /// Returns whether the outage includes the routes, a gateway or the probes, which all services share.
    pub fn has_flow_fault(self) -> bool {
        self.state.is_outage() && !self.cause.starts_with(SERVICE_CAUSE_PREFIX)
    }

    /// Returns whether a device's trip can be lost without a row in any event log. A count of the failed
    /// trips over such a time is a lower limit.
    pub fn hides_failures(self) -> bool {
        matches!(self.state, CircuitState::NoGateway | CircuitState::Unknown)
            || self.has_service_fault()
            || [NOT_OPEN_CAUSE, NO_HOME_CAUSE].iter().any(|cause| self.cause.starts_with(cause))
    }
}

#[cfg(test)]
mod tests {
    use CircuitState::{Closed, Degraded, Down, Faulted, Healthy, NoGateway, Unknown};

    use super::*;

    #[test]
    fn record_with_the_best_evidence_holds_in_either_order() {
        let ranked_records = [
            (Faulted, ""),
            (Healthy, ""),
            (Degraded, ""),
            (Down, ""),
            (NoGateway, ""),
            (Healthy, UNSUPERVISED_CAUSE),
            (Down, UNSUPERVISED_CAUSE),
            (Closed, ""),
            (Unknown, ""),
        ]
        .map(|(state, cause)| CircuitHealth { state, cause });
        for pair in ranked_records.windows(2) {
            for records in [[pair[0], pair[1]], [pair[1], pair[0]]] {
                assert_eq!(CircuitHealth::select_record(records, |&health| health), Some(pair[0]));
            }
        }
    }

    #[test]
    fn cause_tells_the_scope_of_a_fault_and_whether_failures_are_counted() {
        for (state, cause, expected) in [
            (Healthy, "", [false, false, false]),
            (Unknown, "service a: not heard yet", [false, false, true]),
            (Faulted, "service a: a sender is silent", [false, true, true]),
            (Faulted, "peer east: the probes are unconfirmed", [true, false, false]),
            (Down, "no route is in service", [true, false, false]),
            (Down, "no route is in service; service a: no carrier", [true, true, true]),
            (Down, NOT_OPEN_CAUSE, [true, false, true]),
            (Down, NO_HOME_CAUSE, [true, false, true]),
            (NoGateway, "", [true, false, true]),
        ] {
            let health = CircuitHealth { state, cause };
            let actual =
                [health.has_flow_fault(), health.has_service_fault(), health.hides_failures()];
            assert_eq!(actual, expected, "{health:?}");
        }
    }
}
