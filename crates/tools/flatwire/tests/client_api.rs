//! The library and the gRPC server at the limits of their contracts, on real processes.

mod ring;

use std::time::Duration;

use flatwire_client::{
    ConnectOptions, FlowOptions, FlowState, OperationError, REQUEST_QUEUE_CAPACITY, Refusal,
    Rejection, RelayChannel,
};
use flatwire_flow::api::{
    ClientRequest, FlowOperation, PROTOCOL_VERSION, Priority, RelayEvent, RequestId,
};
use flatwire_model::FlowId;
use ring::{Ring, connect_client, create_flow_options, open_flow, run_with_timeout};

#[tokio::test]
async fn operation_before_a_half_close_gets_its_reply() {
    let ring = Ring::start().await;
    let channel = RelayChannel::new(ring.get_socket(2)).unwrap();
    let (requests, mut stream) = channel.open_stream().await.unwrap();
    let attach = ClientRequest::Attach {
        protocol_version: PROTOCOL_VERSION,
        endpoint: "meter".into(),
        client_ns: 0,
        confirms_pauses: false,
    };
    let operation = FlowOperation::List { after: None };
    for request in [attach, ClientRequest::Operation { request: RequestId(1), operation }] {
        requests.send_item(request, Priority::Normal).unwrap();
    }
    drop(requests);
    let mut events = Vec::new();
    while let Ok(batch) = run_with_timeout(stream.receive_batch()).await {
        events.extend(batch);
    }
    assert!(matches!(events.last(), Some(RelayEvent::Reply { .. })), "{events:?}");
}

#[tokio::test]
async fn request_queue_takes_the_most_claims_of_a_reconnect() {
    const MAX_CLAIM_COUNT: usize = 131_072;
    let ring = Ring::start().await;
    let channel = RelayChannel::new(ring.get_socket(0)).unwrap();
    let (requests, _stream) = channel.open_stream().await.unwrap();
    let queue_request =
        || requests.send_item(ClientRequest::Release { flow: FlowId(1) }, Priority::Normal);
    let queued_count = (0..REQUEST_QUEUE_CAPACITY).take_while(|_| queue_request().is_ok()).count();
    assert!(queued_count > MAX_CLAIM_COUNT);
}

#[tokio::test]
async fn oversized_name_is_refused_at_once() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let name = "x".repeat(5 << 20);
    let errors = [
        sender.reserve_flow(&name, create_flow_options(&["breaker"])).await.err(),
        sender.reserve_flow("trip", create_flow_options(&[&name])).await.err(),
        sender.attach_flow(&name).await.err(),
        sender.close_flow(&name).await.err(),
    ];
    for error in errors {
        assert!(matches!(error, Some(OperationError::Refused(Refusal::InvalidRequest(_)))));
    }
}

#[tokio::test]
async fn flow_of_a_closed_client_has_no_state() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
    sender.close().await;
    assert_eq!((flow.get_state(), flow.get_health()), (None, None));
}

#[tokio::test]
async fn one_home_given_twice_does_not_protect_a_flow() {
    let ring = Ring::start().await;
    let options = ConnectOptions::new("dual-source", [0, 0].map(|index| ring.get_socket(index)));
    let sender = connect_client(options.unwrap()).await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["dual-destination"])).await;
    assert_ne!(flow.get_state(), Some(FlowState::Protected));
}

#[tokio::test]
async fn wait_for_capacity_outlasts_a_fast_runtime_clock() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let options = FlowOptions {
        burst_messages: 1,
        peak_messages_per_second: 5.0,
        ..create_flow_options(&["breaker"])
    };
    let flow = open_flow(&sender, "trip", options).await;
    let _ = flow.send_tracked("first");
    // While it is paused, the runtime's clock skips each sleep.
    tokio::time::pause();
    flow.wait_for_capacity().await;
    assert_ne!(flow.send_tracked("second").err(), Some(Rejection::RateExceeded));
}

#[tokio::test]
async fn cancelled_open_does_not_fence_a_later_sender() {
    let ring = Ring::start().await;
    let [first, second] = [ring.connect_sender("scada").await, ring.connect_sender("scada").await];
    let options = create_flow_options(&["breaker"]);
    let flow = open_flow(&second, "trip", options.clone()).await;
    let cancelled = futures_util::FutureExt::now_or_never(first.attach_flow("trip"));
    assert!(cancelled.is_none());
    open_flow(&first, "barrier", options).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(flow.get_state().is_some(), "the cancelled attach has fenced the sender");
}
