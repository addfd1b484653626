//! The library and the gRPC server at the limits of their contracts, on real processes.

mod ring;

use std::time::Duration;

use flatwire_client::{
    Client, ConnectOptions, EndpointEvent, FlowClass, FlowOptions, FlowState, OperationError,
    Outcome, Protection, REQUEST_QUEUE_CAPACITY, Refusal, Rejection, RelayChannel,
};
use flatwire_flow::api::{
    ClientRequest, FlowOperation, PROTOCOL_VERSION, Priority, RelayEvent, RequestId,
};
use flatwire_model::FlowId;
use ring::{
    Ring, collect_deliveries, connect_client, create_flow_options, open_flow, retry_until_ok,
    run_with_timeout, send_until_confirmed,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

#[tokio::test]
async fn refused_client_retries_within_1_s() {
    let ring = Ring::start().await;
    // A stall of the host fails only one attempt.
    retry_until_ok(async || {
        let count_refusals = async {
            let options = ConnectOptions::new("unknown", [ring.get_socket(0)]).unwrap();
            let client = Client::start(options).unwrap();
            for _ in 0..3 {
                let event = client.next_event().await;
                assert!(matches!(event, Some(EndpointEvent::Detached { .. })), "{event:?}");
            }
        };
        tokio::time::timeout(Duration::from_millis(1_900), count_refusals).await
    })
    .await;
}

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
        is_gateway: false,
    };
    let operation = FlowOperation::List { after: None, has_other_home: false };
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

#[tokio::test]
async fn unprotected_flow_starts_at_the_only_home_that_its_sender_reaches() {
    let ring = Ring::start().await;
    for index in [0, 1] {
        let options = ConnectOptions::new("dual-source", [ring.get_socket(index)]).unwrap();
        let sender = connect_client(options).await;
        let options =
            FlowOptions { protection: Protection::None, ..create_flow_options(&["scada"]) };
        // A stall of the home during the open makes a repair move the flow.
        retry_until_ok(async || {
            retry_until_ok(async || sender.close_flow("line").await).await;
            let flow = open_flow(&sender, "line", options.clone()).await;
            let ingress = flow.get_info().routes[0].paths[0][0].clone();
            (ingress == format!("r{index}")).then_some(()).ok_or(ingress)
        })
        .await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue C3")]
async fn trip_overtakes_a_burst_on_a_slow_connection() {
    let ring = Ring::start().await;
    let (socket, target) = (ring.directory.path().join("slow"), ring.get_socket(2));
    let listener = UnixListener::bind(&socket).unwrap();
    // Requests pass at up to 50 kB/s.
    tokio::spawn(async move {
        let (mut requests, mut client) = listener.accept().await?.0.into_split();
        let (mut events, mut relay) = UnixStream::connect(target).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut events, &mut client).await });
        while tokio::io::copy(&mut (&mut requests).take(1), &mut relay).await? > 0 {
            let mut buffer = [0; 500];
            let byte_count = requests.try_read(&mut buffer).unwrap_or(0);
            relay.write_all(&buffer[..byte_count]).await?;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        std::io::Result::Ok(())
    });
    collect_deliveries(&ring.connect_receiver("meter").await);
    let sender = connect_client(ConnectOptions::new("breaker", [socket]).unwrap()).await;
    let trip = open_flow(&sender, "trip", create_flow_options(&["meter"])).await;
    let options = FlowOptions {
        protection: Protection::None,
        deadline: Duration::from_secs(4),
        max_message_bytes: 16_384,
        burst_messages: 10,
        peak_messages_per_second: 0.1,
        ..FlowOptions::new(FlowClass::Telemetry, ["meter"])
    };
    let records = open_flow(&sender, "records", options).await;
    send_until_confirmed(&trip).await;
    (0..10).for_each(|_| _ = records.send(vec![0; 16_384]));
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert_eq!(trip.send_and_wait("OPEN").await, Ok(vec![Outcome::Confirmed]), "known issue C3");
}

#[tokio::test(flavor = "multi_thread")]
async fn age_includes_a_stall_inside_the_call_that_sends() {
    const STALL: Duration = Duration::from_millis(100);
    struct SlowPayload;
    impl From<SlowPayload> for flatwire_flow::Bytes {
        fn from(_: SlowPayload) -> Self {
            std::thread::sleep(2 * STALL);
            Self::new()
        }
    }
    let ring = Ring::start().await;
    let receiver = ring.connect_receiver("breaker").await;
    let sender = ring.connect_sender("scada").await;
    let flow = open_flow(&sender, "trip", create_flow_options(&["breaker"])).await;
    let deliveries = collect_deliveries(&receiver);
    send_until_confirmed(&flow).await;
    retry_until_ok(async || match flow.send_and_wait(SlowPayload).await {
        Ok(outcomes) if outcomes == [Outcome::Confirmed] => Ok(()),
        result => Err(result),
    })
    .await;
    receiver.close().await;
    let age = Duration::from_nanos(deliveries.await.unwrap().last().unwrap().age_ns);
    assert!(age >= STALL, "age = {age:?}");
}

#[tokio::test]
async fn aged_message_conforms_after_wait_for_capacity() {
    let ring = Ring::start().await;
    let sender = ring.connect_sender("scada").await;
    let options = FlowOptions {
        deadline: Duration::from_secs(4),
        burst_messages: 1,
        peak_messages_per_second: 5.0,
        ..create_flow_options(&["breaker"])
    };
    let flow = open_flow(&sender, "trip", options).await;
    flow.wait_for_capacity().await;
    flow.send("first").unwrap();
    flow.wait_for_capacity().await;
    let result = flow.send_aged("second", Duration::from_millis(3_900));
    assert_ne!(result.unwrap().await, Err(Rejection::RateExceeded));
}
