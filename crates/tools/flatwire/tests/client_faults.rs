//! Senders and receivers that reconnect, restart, stall or exceed their contract, on real processes.

mod ring;

use std::collections::HashMap;
use std::time::{Duration, Instant};

use flatwire_client::{
    Bytes, Client, ConnectOptions, Delivery, FlowOptions, FlowSender, Outcome, PendingMessage,
    Rejection,
};
use nix::sys::signal::Signal;
use ring::{
    Ring, collect_deliveries, connect_client, create_flow_options, open_flow, retry_until_ok,
    run_with_timeout, send_until_confirmed,
};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::sleep;

/// The messages of one flow. Each payload is the message's index.
#[derive(Default)]
struct SentMessages(Vec<Result<PendingMessage, Rejection>>);

impl SentMessages {
    fn send_message(&mut self, flow: &FlowSender) {
        self.0.push(flow.send_tracked(self.0.len().to_string()));
    }

    async fn send_paced(&mut self, flow: &FlowSender, message_count: usize) {
        for _ in 0..message_count {
            flow.wait_for_capacity().await;
            self.send_message(flow);
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Waits for every outcome. A rejection counts as `NotDelivered`.
    async fn collect_outcomes(self) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        for submission in self.0 {
            let result = run_with_timeout(async { submission?.await }).await;
            outcomes.push(result.map_or(Outcome::NotDelivered, |outcomes| outcomes[0]));
        }
        outcomes
    }
}

/// Asserts that deliveries are unique, ordered and on time, and that no outcome contradicts them.
fn check_deliveries(outcomes: &[Outcome], deliveries: &[Delivery]) {
    assert!(deliveries.iter().all(|delivery| delivery.age_ns <= delivery.flow.bound_ns));
    let payloads =
        deliveries.iter().map(|delivery| std::str::from_utf8(&delivery.payload).unwrap());
    let indices: Vec<usize> =
        payloads.filter(|&text| text != "probe").map(|text| text.parse().unwrap()).collect();
    assert!(indices.is_sorted_by(|a, b| a < b), "duplicate or reordering in {indices:?}");
    for (index, outcome) in outcomes.iter().enumerate() {
        let contradiction =
            if indices.contains(&index) { Outcome::NotDelivered } else { Outcome::Confirmed };
        assert_ne!(*outcome, contradiction, "message {index}");
    }
}

/// Forwards connections to relay `index`, and cuts each after 300 to 500 ms.
fn start_cutting_proxy(ring: &Ring, index: usize, endpoint: &str) -> ConnectOptions {
    let (socket, target) = (ring.directory.path().join(endpoint), ring.get_socket(index));
    let listener = UnixListener::bind(&socket).unwrap();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut relay = UnixStream::connect(&target).await.unwrap();
            let lifetime = Duration::from_millis(rand::random_range(300..500));
            let _ = tokio::time::timeout(
                lifetime,
                tokio::io::copy_bidirectional(&mut client, &mut relay),
            )
            .await;
        }
    });
    ConnectOptions::new(endpoint, [socket]).unwrap()
}

/// Opens a flow between the clients, runs `inject_faults`, then checks that traffic flows again and
/// that the whole history is consistent.
async fn run_fault_test(
    sender: Client,
    receiver: Client,
    inject_faults: impl AsyncFnOnce(&mut FlowSender, &mut SentMessages),
) {
    let deliveries = collect_deliveries(&receiver);
    let mut flow =
        open_flow(&sender, "trip", create_flow_options(&[receiver.get_endpoint()])).await;
    send_until_confirmed(&flow).await;
    let mut messages = SentMessages::default();
    inject_faults(&mut flow, &mut messages).await;
    send_until_confirmed(&flow).await;
    let outcomes = messages.collect_outcomes().await;
    receiver.close().await;
    check_deliveries(&outcomes, &deliveries.await.unwrap());
}

#[tokio::test]
async fn reconnecting_clients_see_no_duplicate_and_no_silent_loss() {
    let ring = Ring::start().await;
    let sender = connect_client(start_cutting_proxy(&ring, 0, "scada")).await;
    let receiver =
        connect_client(start_cutting_proxy(&ring, 2, "breaker").enable_receiving()).await;
    run_fault_test(sender, receiver, async |flow, messages| messages.send_paced(flow, 400).await)
        .await;
}

#[tokio::test]
async fn restarted_sender_fences_its_predecessor_and_is_not_filtered_as_duplicate() {
    let ring = Ring::start().await;
    let (sender, receiver) =
        (ring.connect_sender("scada").await, ring.connect_receiver("breaker").await);
    run_fault_test(sender, receiver, async |flow, messages| {
        for _ in 0..3 {
            messages.send_paced(flow, 20).await;
            let restarted = ring.connect_sender("scada").await;
            let fenced = std::mem::replace(
                flow,
                retry_until_ok(async || restarted.attach_flow("trip").await).await,
            );
            retry_until_ok(async || fenced.get_state().map_or(Ok(()), Err)).await;
            assert!(fenced.send_tracked("fenced").is_err());
            send_until_confirmed(flow).await;
        }
    })
    .await;
}

#[tokio::test]
async fn restarted_receiver_gets_no_replay() {
    let ring = Ring::start().await;
    let flow = open_flow(
        &ring.connect_sender("scada").await,
        "trip",
        create_flow_options(&["dual-destination"]),
    )
    .await;
    let mut receiver = ring.connect_receiver("dual-destination").await;
    let (mut messages, mut sessions) =
        (SentMessages::default(), vec![collect_deliveries(&receiver)]);
    for _ in 0..3 {
        messages.send_paced(&flow, 10).await;
        (receiver, ()) =
            tokio::join!(ring.connect_receiver("dual-destination"), messages.send_paced(&flow, 20));
        sessions.push(collect_deliveries(&receiver));
        send_until_confirmed(&flow).await;
    }
    let outcomes = messages.collect_outcomes().await;
    receiver.close().await;
    let deliveries = run_with_timeout(futures_util::future::try_join_all(sessions)).await.unwrap();
    check_deliveries(&outcomes, &deliveries.concat());
}

#[tokio::test]
async fn dual_homed_flow_runs_without_one_ingress_or_one_egress() {
    let mut ring = Ring::start().await;
    let (sender, receiver) =
        (ring.connect_sender("dual-source").await, ring.connect_receiver("dual-destination").await);
    run_fault_test(sender, receiver, async |flow, messages| {
        for relay_index in [1, 3] {
            messages.send_paced(flow, 20).await;
            ring.relays[relay_index] = None;
            messages.send_paced(flow, 20).await;
            send_until_confirmed(flow).await;
            ring.restart_relay(relay_index);
            tokio::join!(ring.wait_until_ready(relay_index), messages.send_paced(flow, 100));
        }
    })
    .await;
}

#[tokio::test]
async fn relay_without_planner_says_why_it_cannot_accept() {
    let mut ring = Ring::start().await;
    let (sender, receiver) =
        (ring.connect_sender("breaker").await, ring.connect_receiver("scada").await);
    run_fault_test(sender, receiver, async |flow, _| {
        ring.planners[0] = None;
        send_until_confirmed(flow).await;
        ring.restart_relay(2);
        retry_until_ok(async || match flow.send_and_wait("probe").await {
            Err(Rejection::AwaitingPlanner) => Ok(()),
            result => Err(result),
        })
        .await;
        ring.restart_planner();
    })
    .await;
}

#[tokio::test]
async fn paused_relay_or_application_cannot_make_a_message_fresh() {
    let ring = Ring::start().await;
    let receiver = ring.connect_receiver("breaker").await;
    let flow =
        open_flow(&ring.connect_sender("scada").await, "trip", create_flow_options(&["breaker"]))
            .await;
    let bound = Duration::from_nanos(flow.get_info().bound_ns);
    let mut messages = SentMessages::default();
    messages.send_paced(&flow, 5).await;
    sleep(bound).await;
    let deliveries = collect_deliveries(&receiver);
    for relay in [0, 2].map(|index| ring.relays[index].as_ref().unwrap()) {
        send_until_confirmed(&flow).await;
        relay.pause();
        messages.send_paced(&flow, 5).await;
        sleep(bound).await;
        relay.send_signal(Signal::SIGCONT);
    }
    send_until_confirmed(&flow).await;
    assert!(!messages.collect_outcomes().await.contains(&Outcome::Confirmed));
    receiver.close().await;
    assert!(deliveries.await.unwrap().iter().all(|delivery| delivery.payload == "probe"));
}

#[tokio::test]
async fn messages_beyond_the_contract_are_rejected() {
    let ring = Ring::start().await;
    let (sender, receiver) =
        (ring.connect_sender("scada").await, ring.connect_receiver("breaker").await);
    run_fault_test(sender, receiver, async |flow, messages| {
        assert_eq!(flow.send_and_wait(vec![0; 251]).await, Err(Rejection::TooLarge));
        let start = Instant::now();
        (0..10_000).for_each(|_| messages.send_message(flow));
        // The burst, the rate, and 10 ms of tolerance for sender jitter.
        let limit = 8.0 + 200.0 * (start.elapsed().as_secs_f64() + 0.010);
        assert!(messages.0.iter().flatten().count() as f64 <= limit);
    })
    .await;
}

#[tokio::test]
async fn destinations_have_independent_outcomes_for_a_fragmented_message() {
    let ring = Ring::start().await;
    let receiver = ring.connect_receiver("breaker").await;
    let deliveries = collect_deliveries(&receiver);
    let options = FlowOptions {
        max_message_bytes: 16_384,
        burst_messages: 1,
        peak_messages_per_second: 10.0,
        ..create_flow_options(&["meter", "breaker"])
    };
    let flow = open_flow(&ring.connect_sender("scada").await, "large", options).await;
    let payload: Bytes = rand::random_iter().take(16_384).collect();
    let sequence = retry_until_ok(async || {
        let pending = flow.send_tracked(payload.clone()).map_err(Err)?;
        let (sequence, result) = (pending.sequence, pending.await);
        (result == Ok(vec![Outcome::NotDelivered, Outcome::Confirmed]))
            .then_some(sequence)
            .ok_or(result)
    })
    .await;
    receiver.close().await;
    let payloads: HashMap<_, _> = deliveries
        .await
        .unwrap()
        .into_iter()
        .map(|delivery| (delivery.sequence, delivery.payload))
        .collect();
    assert_eq!(payloads[&sequence], payload);
}
