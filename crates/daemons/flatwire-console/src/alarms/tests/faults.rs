//! The alarms that the console derives from the reports, the link state and the planners.

use flatwire_management::CircuitState::{Down, Faulted};
use flatwire_management::{FailedFlow, UNSUPERVISED_CAUSE};
use flatwire_model::{FlowClass, NS_PER_S, Network, NetworkIdentity, RelayId};
use tokio::time::Instant;

use super::*;

impl Harness {
    fn list_home_ids(&self) -> Vec<RelayId> {
        self.context.overlay.network.get_endpoint(self.endpoint).home_relays.clone()
    }

    /// Runs while the first home reports a trip that failed at `time`.
    async fn run_with_failure(&mut self, time: Instant, duration_s: u32) -> String {
        let mut text = String::new();
        for _ in 0..duration_s {
            let flow = FailedFlow {
                source: self.endpoint,
                name: "trip".into(),
                failed_count: 1,
                failed_sequences: vec![1..=1],
                unsent_count: 0,
                local_failure_count: 0,
                idle_ns: time.elapsed().as_secs() * NS_PER_S,
            };
            let home = self.list_homes().remove(0);
            self.context.overlay.state.lock().failed_flows.insert(home, vec![flow]);
            text += &self.run_seconds(1).await;
        }
        text
    }

    fn count_gaps(&self) -> usize {
        self.context.store.read().count_event_log_gaps()
    }
}

#[tokio::test(start_paused = true)]
async fn outage_covers_only_the_trips_that_fail_in_it() {
    for (failure_offset_s, expected) in
        [(0, "raised trips_failed"), (22, ""), (55, "raised trips_failed")]
    {
        let mut harness = Harness::start().await;
        let failure_time = Instant::now() + Duration::from_secs(failure_offset_s);
        assert_eq!(harness.run_seconds(10).await, "");
        harness.set_states([Some(Down); 2]);
        assert_eq!(harness.run_seconds(30).await, "raised circuit_outage");
        harness.set_states([None; 2]);
        assert_eq!(harness.run_seconds(20).await, "cleared circuit_outage");
        assert_eq!(
            harness.run_with_failure(failure_time, 20).await,
            expected,
            "{failure_offset_s} s"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn failed_trip_stays_known_for_its_window_while_its_relay_does_not_report() {
    let mut harness = Harness::start().await;
    assert_eq!(harness.run_with_failure(Instant::now(), 10).await, "raised trips_failed");
    let home = harness.list_homes().remove(0);
    harness.context.overlay.state.lock().silent_nodes.insert(home);
    assert_eq!(harness.run_seconds(880).await, "");
    assert!(harness.context.store.read().list_flow_failures()[0].is_lower_limit);
    assert_eq!(harness.run_seconds(20).await, "cleared trips_failed");
}

#[tokio::test(start_paused = true)]
async fn cut_report_clears_nothing_and_has_an_alarm_for_its_omitted_failures() {
    let mut harness = Harness::start().await;
    assert_eq!(harness.run_with_failure(Instant::now(), 10).await, "raised trips_failed");
    harness.set_states([Some(Down); 2]);
    assert_eq!(harness.run_seconds(10).await, "raised circuit_outage");
    harness.set_states([None; 2]);
    harness.context.overlay.state.lock().failed_flows.clear();
    harness.context.overlay.state.lock().overflowing_relays.extend(harness.list_home_ids());
    assert_eq!(harness.run_seconds(60).await, "raised trips_failed, raised trips_failed");
}

#[tokio::test(start_paused = true)]
async fn cut_has_an_alarm_of_its_own_while_one_service_has_a_fault() {
    let mut harness = Harness::start().await;
    for (state, cause, expected) in [
        (Some(Faulted), "service a: a sender is silent", "raised circuit_outage"),
        (
            Some(Down),
            "no route is in service; service a: a sender is silent",
            "raised circuit_outage",
        ),
        (Some(Faulted), "service a: a sender is silent", "cleared circuit_outage"),
        (None, "", "cleared circuit_outage"),
    ] {
        harness.set_states_with_cause([state; 2], cause);
        assert_eq!(harness.run_seconds(20).await, expected, "{cause}");
    }
}

#[tokio::test(start_paused = true)]
async fn home_beyond_a_partition_may_carry_the_circuits_and_a_crashed_one_does_not() {
    for (is_crashed, expected_count) in [(false, 0), (true, 2)] {
        let mut harness = Harness::start().await;
        let network = harness.context.overlay.network.clone();
        let is_local = |endpoint: &flatwire_model::Endpoint| {
            endpoint.home_relays.len() == 2 && endpoint.home_relays.contains(&RelayId(0))
        };
        let far = harness.endpoint;
        harness.endpoint =
            EndpointId::from_index(network.endpoints.iter().position(is_local).unwrap());
        let incoming = (far, "incoming".to_owned(), FlowClass::Trip, vec![harness.endpoint]);
        harness.context.store.write().supervised_circuits.push(incoming);
        harness.set_states_with_cause([Some(Down); 2], UNSUPERVISED_CAUSE);
        {
            let mut state = harness.context.overlay.state.lock();
            state.down_links.extend(network.relays[0].ports.iter().map(|port| port.to_link()));
            let other_homes =
                harness.list_home_ids().into_iter().filter(|&home| home != RelayId(0));
            state.crashed_relays.extend(other_homes.filter(|_| is_crashed));
        }
        // The link state precedes the reports.
        harness.context.overlay.state.lock().silent_nodes.extend(harness.list_homes());
        let mut text = harness.run_seconds(2).await;
        harness.context.overlay.state.lock().silent_nodes.clear();
        text += &harness.run_seconds(20).await;
        assert_eq!(text.matches("raised circuit_outage").count(), expected_count, "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_version_stops_admission_only_if_the_ledger_lacks_it() {
    let mut harness = Harness::start().await;
    let mut network = Network::clone(&harness.context.overlay.network);
    for (is_committed, expected) in
        [(true, ""); 6].into_iter().chain([(false, "raised admission_stopped")])
    {
        network.version += 1;
        {
            let mut state = harness.context.overlay.state.lock();
            state.local_version =
                Some((NetworkIdentity::from_number(network.version), network.clone()));
            state.ledger_version = Some(network.version - u64::from(!is_committed));
        }
        assert_eq!(harness.run_seconds(7).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn short_time_without_a_leader_stops_no_admission() {
    let mut harness = Harness::start().await;
    // The periods of 3.5 s cover each phase of the polls.
    for _ in 0..12 {
        harness.context.overlay.state.lock().election_time =
            Some(Instant::now() + Duration::from_millis(900));
        assert_eq!(harness.run_seconds(3).await, "");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    harness.context.overlay.state.lock().election_time =
        Some(Instant::now() + Duration::from_secs(6));
    assert_eq!(harness.run_seconds(6).await, "raised admission_stopped");
    assert_eq!(harness.run_seconds(6).await, "cleared admission_stopped");
}

#[tokio::test(start_paused = true)]
async fn removal_of_a_flow_is_no_outage_and_hides_no_earlier_one() {
    for (age_s, expected) in [(2, ""), (9, "raised circuit_outage, cleared circuit_outage")] {
        let mut harness = Harness::start().await;
        {
            let mut store = harness.context.store.write();
            let services = (FlowClass::Trip, vec!["line-7".into()]);
            store.service_flows.insert((harness.endpoint, "trip".into()), services);
            store.set_network(Network::clone(&harness.context.overlay.network));
        }
        // The age refers to the next poll, which follows within 5 s.
        harness.set_alarms(&[("flow_down", age_s, false)]);
        assert_eq!(harness.run_seconds(20).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn home_that_returns_without_its_event_log_is_a_gap_for_one_window() {
    let mut harness = Harness::start().await;
    let home = harness.list_home_ids()[0];
    harness.context.overlay.state.lock().start_times.insert(home, Instant::now());
    for (duration_s, expected_count) in [(10, 1), (880, 1), (20, 0)] {
        harness.run_seconds(duration_s).await;
        assert_eq!(harness.count_gaps(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn trip_service_without_a_circuit_has_its_class_and_makes_the_count_a_lower_limit() {
    let mut harness = Harness::start().await;
    let services = (FlowClass::Trip, vec!["line-7".into()]);
    harness.context.store.write().service_flows.insert((harness.endpoint, "trip".into()), services);
    harness.set_states_with_cause([Some(Down); 2], flatwire_management::NOT_OPEN_CAUSE);
    assert_eq!(harness.run_seconds(10).await, "raised circuit_outage");
    assert_eq!(
        harness.context.store.read().list_unavailable_circuits()[0].class,
        Some(FlowClass::Trip)
    );
    assert_eq!(harness.count_gaps(), 2);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue 21.31")]
async fn home_with_a_new_disk_does_not_end_the_outage_of_a_dead_gateway() {
    let mut harness = Harness::start().await;
    harness.set_states([Some(CircuitState::NoGateway); 2]);
    assert_eq!(harness.run_seconds(10).await, "raised circuit_outage");
    // That home knows of no gateway, and omits the circuit because its routes are in service.
    let home = harness.context.overlay.network.get_endpoint(harness.endpoint).home_relays[1];
    harness.context.overlay.state.lock().start_times.insert(home, tokio::time::Instant::now());
    harness.set_states([Some(CircuitState::NoGateway), None]);
    assert_eq!(harness.run_seconds(30).await, "", "known issue 21.31");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue 16.4")]
async fn host_fault_between_two_polls_is_notified() {
    let mut harness = Harness::start().await;
    let relay = harness.context.overlay.network.get_endpoint(harness.endpoint).home_relays[0];
    let get_query_time =
        |harness: &Harness| harness.context.store.read().relays[relay.to_index()].query_time;
    let query_time = get_query_time(&harness);
    while get_query_time(&harness) == query_time {
        harness.run_seconds(1).await;
    }
    let fault =
        flatwire_management::HostFault { resource: "disk".into(), cause: "it is full".into() };
    harness.context.overlay.state.lock().host_faults.insert(relay, vec![fault]);
    let text = harness.run_seconds(1).await;
    harness.context.overlay.state.lock().host_faults.clear();
    let text = text + &harness.run_seconds(30).await;
    assert!(text.contains("raised host_fault"), "known issue 16.4");
}
