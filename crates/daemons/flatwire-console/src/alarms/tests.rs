//! The notifications in virtual time, against a mock overlay.

mod faults;
mod gateways;

use flatwire_management::{CircuitState, CircuitStatus, GatewayAlarm, GatewayAlarms};
use flatwire_model::EndpointId;

use super::*;
use crate::tests::{TestContext, create_context, start_collector};

struct Harness {
    context: TestContext,
    tracker: Tracker,
    /// A dual-homed endpoint away from the console's relay.
    endpoint: EndpointId,
}

impl Harness {
    async fn start() -> Self {
        let context = create_context(24, 100);
        start_collector(&context);
        let index = context
            .overlay
            .network
            .endpoints
            .iter()
            .rposition(|endpoint| endpoint.home_relays.len() == 2);
        let mut harness = Self {
            context,
            tracker: Tracker::new(),
            endpoint: EndpointId::from_index(index.unwrap()),
        };
        assert_eq!(harness.run_seconds(10).await, "");
        harness
    }

    fn list_homes(&self) -> Vec<String> {
        let network = &self.context.overlay.network;
        network
            .get_endpoint(self.endpoint)
            .home_relays
            .iter()
            .map(|&id| network.get_relay(id).name.clone())
            .collect()
    }

    /// Gives both homes a list without a summary: for each alarm its kind, its age and whether it holds.
    fn set_alarms(&self, alarms: &[(&str, u64, bool)]) {
        let alarms = (0..).zip(alarms).map(|(id, &(kind, age_s, is_active))| {
            let (kind, service, (device, detail)) =
                (kind.into(), "trip".into(), Default::default());
            GatewayAlarm {
                id,
                kind,
                service,
                device,
                detail,
                age_ms: 1_000 * age_s,
                is_active,
                is_failed_trip: false,
            }
        });
        let endpoint = self.context.overlay.network.get_endpoint(self.endpoint).name.clone();
        let list = GatewayAlarms { endpoint, run_id: 1, alarms: alarms.collect(), summary: None };
        let lists = (list.compute_digest(), vec![list]);
        self.context.overlay.state.lock().gateway_alarms =
            self.list_homes().into_iter().map(|home| (home, lists.clone())).collect();
    }

    fn set_states(&self, states: [Option<CircuitState>; 2]) {
        self.set_states_with_cause(states, "");
    }

    fn set_states_with_cause(&self, states: [Option<CircuitState>; 2], cause: &str) {
        let create_status = |state| CircuitStatus {
            source: self.endpoint,
            name: "trip".into(),
            state,
            cause: cause.into(),
            age_ns: 0,
            routes: None,
        };
        let statuses = states.map(|state| Vec::from_iter(state.map(create_status)));
        self.context.overlay.state.lock().unavailable_circuits =
            self.list_homes().into_iter().zip(statuses).collect();
    }

    async fn run_seconds(&mut self, duration_s: u32) -> String {
        let mut texts = Vec::new();
        for _ in 0..2 * duration_s {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let notifications = self.tracker.update_alarms(&self.context.store.read());
            texts.extend(
                notifications.iter().map(|(action, alarm)| format!("{action} {}", alarm.kind)),
            );
        }
        texts.join(", ")
    }
}

#[tokio::test(start_paused = true)]
async fn outage_has_one_alarm_through_its_causes_a_silent_relay_and_the_alarms_of_its_gateway() {
    use CircuitState::{Down, Faulted, NoGateway, Unknown};
    let mut harness = Harness::start().await;
    harness.set_states([Some(NoGateway), None]);
    assert_eq!(harness.run_seconds(10).await, "");
    harness.set_states([Some(Down); 2]);
    harness.set_alarms(&[("flow_down", 0, true), ("peer_lost", 0, true)]);
    assert_eq!(harness.run_seconds(10).await, "raised circuit_outage");
    for state in [Faulted, Unknown] {
        harness.set_states([Some(state); 2]);
        assert_eq!(harness.run_seconds(100).await, "");
    }
    harness.context.overlay.state.lock().silent_nodes.extend(harness.list_homes());
    harness.set_states([None; 2]);
    harness.set_alarms(&[("flow_down", 200, false), ("peer_lost", 200, false)]);
    assert_eq!(harness.run_seconds(30).await, "");
    harness.context.overlay.state.lock().silent_nodes.clear();
    assert_eq!(harness.run_seconds(30).await, "cleared circuit_outage");
}

#[tokio::test(start_paused = true)]
async fn faults_between_two_polls_are_reported_once_unless_they_precede_the_console() {
    let mut harness = Harness::start().await;
    harness.set_alarms(&[
        ("flow_down", 4, false),
        ("peer_lost", 2, false),
        ("lan_down", 3, false),
        ("device_error", 200, false),
        ("device_silent", 200, true),
    ]);
    let expected = "raised circuit_outage, cleared circuit_outage, raised lan_down, cleared lan_down, raised device_silent";
    assert_eq!(harness.run_seconds(60).await, expected);
    harness.context.overlay.state.lock().is_disconnected = true;
    harness.set_alarms(&[]);
    assert_eq!(harness.run_seconds(60).await, "raised console_disconnected");
    harness.context.overlay.state.lock().is_disconnected = false;
    assert_eq!(
        harness.run_seconds(60).await,
        "cleared console_disconnected, cleared device_silent"
    );
}
