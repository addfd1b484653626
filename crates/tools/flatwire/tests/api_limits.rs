//! Clients that use the gRPC API without the library and violate its rules.

mod ring;

use std::time::Instant;

use flatwire_client::wire::proto::relay_client::RelayClient;
use flatwire_client::wire::proto::{Request, RequestBatch};
use flatwire_client::wire::{BatchSender, QueueError};
use flatwire_client::{
    Bytes, ConnectError, EventStream, FlowClass, FlowOptions, Protection, Rejection, RelayChannel,
};
use flatwire_flow::api::{
    ClientRequest, FlowOperation, Message, PROTOCOL_VERSION, Priority, RelayEvent, RequestId,
    SessionRank,
};
use ring::{
    Ring, collect_deliveries, create_flow_options, open_flow, retry_until_ok, run_with_timeout,
    send_until_confirmed,
};
use tonic::Code;

struct RawClient {
    requests: BatchSender<ClientRequest>,
    events: EventStream,
    /// An instant on the relay's clock, and a local instant no earlier than it.
    attached: (u64, Instant),
}

impl RawClient {
    async fn attach(ring: &Ring, relay_index: usize, endpoint: &str) -> Self {
        let channel = RelayChannel::new(ring.get_socket(relay_index)).unwrap();
        let (requests, mut events) = channel.open_stream().await.unwrap();
        requests.send_item(create_attach(PROTOCOL_VERSION, endpoint), Priority::Normal).unwrap();
        let RelayEvent::Attached { relay_ns, .. } = events.receive_batch().await.unwrap()[0] else {
            panic!("expected Attached")
        };
        Self { requests, events, attached: (relay_ns, Instant::now()) }
    }

    fn create_rank(&self) -> SessionRank {
        SessionRank {
            generation: 1 << 60,
            session: 1,
            started_ns: self.get_relay_ns() as i64,
            kind: Default::default(),
        }
    }

    fn get_relay_ns(&self) -> u64 {
        self.attached.0 + self.attached.1.elapsed().as_nanos() as u64
    }
}

fn create_attach(protocol_version: u32, endpoint: &str) -> ClientRequest {
    ClientRequest::Attach {
        protocol_version,
        endpoint: endpoint.into(),
        client_ns: 0,
        confirms_pauses: false,
        is_gateway: false,
    }
}

async fn check_conforming_flow(ring: &Ring) {
    let receiver = ring.connect_receiver("breaker").await;
    collect_deliveries(&receiver);
    let sender = ring.connect_sender("scada").await;
    send_until_confirmed(
        &open_flow(&sender, "conforming", create_flow_options(&["breaker"])).await,
    )
    .await;
    receiver.close().await;
}

#[tokio::test]
async fn malformed_requests_end_only_their_own_stream() {
    let ring = Ring::start().await;
    let mut client = RelayClient::new(
        tonic::transport::Endpoint::new(format!("unix://{}", ring.get_socket(0).display()))
            .unwrap()
            .connect_lazy(),
    );
    let ping = Request::from(ClientRequest::Ping { client_ns: 0 });
    let cases = [
        (vec![Request { kind: None }], Code::InvalidArgument),
        (vec![ping.clone(); 65], Code::InvalidArgument),
        (vec![ping], Code::PermissionDenied),
        (vec![create_attach(PROTOCOL_VERSION + 1, "scada").into()], Code::PermissionDenied),
        (vec![create_attach(1, "scada").into()], Code::PermissionDenied),
        (vec![create_attach(PROTOCOL_VERSION, "unknown").into()], Code::PermissionDenied),
        (vec![create_attach(PROTOCOL_VERSION, "breaker").into()], Code::PermissionDenied),
        (vec![create_attach(PROTOCOL_VERSION, &"x".repeat(5 << 20)).into()], Code::OutOfRange),
    ];
    for (requests, expected_code) in cases {
        let mut events = client
            .attach(futures_util::stream::iter([RequestBatch { requests, ..Default::default() }]))
            .await
            .unwrap()
            .into_inner();
        let status = loop {
            match run_with_timeout(events.message()).await {
                Ok(batch) => assert!(batch.is_some(), "expected {expected_code:?}"),
                Err(status) => break status,
            }
        };
        assert_eq!(status.code(), expected_code, "{status}");
    }
    let result = RelayChannel::new(ring.get_socket(0)).unwrap().call_management("{".into()).await;
    assert!(matches!(result, Err(ConnectError::Refused { .. })), "{result:?}");
    check_conforming_flow(&ring).await;
}

#[tokio::test]
async fn ingress_polices_a_sender_that_bypasses_the_library() {
    const MESSAGE_COUNT: usize = 20_000;
    let ring = Ring::start().await;
    let owner = ring.connect_sender("scada").await;
    let flow = open_flow(&owner, "flood", create_flow_options(&["meter"])).await.get_info().flow;
    let start = Instant::now();
    let mut client = RawClient::attach(&ring, 0, "scada").await;
    client
        .requests
        .send_item(
            ClientRequest::Claim {
                flow,
                rank: client.create_rank(),
                names: Vec::new(),
                is_sole_home: false,
                names_receivers: false,
                awaits_forwarding: false,
            },
            Priority::Normal,
        )
        .unwrap();
    for sequence in (client.create_rank().get_first_sequence()..).take(MESSAGE_COUNT) {
        let message = Message {
            flow,
            sequence,
            predecessor_distance: 0,
            predecessor_gap_ns: 0,
            timestamp: None,
            is_provisional: false,
            age_excess_ns: None,
            included_pause_ns: 0,
            receivers: Box::default(),
            is_sole_home: false,
            excluded_leg_mask: 0,
            origin_ns: client.get_relay_ns(),
            payload: Bytes::new(),
        };
        client.requests.send_item(ClientRequest::Send(message), Priority::Normal).unwrap();
    }
    check_conforming_flow(&ring).await;
    let mut answers: Vec<Result<(), Rejection>> = Vec::new();
    while answers.len() < MESSAGE_COUNT {
        let events = run_with_timeout(client.events.receive_batch()).await.unwrap();
        answers.extend(events.into_iter().filter_map(|event| match event {
            RelayEvent::Accepted { .. } => Some(Ok(())),
            RelayEvent::Rejected { rejection, .. } => Some(Err(rejection)),
            _ => None,
        }));
    }
    let limit = 8.0 + 200.0 * (start.elapsed().as_secs_f64() + 0.020);
    assert!(answers.iter().flatten().count() as f64 <= limit);
}

#[tokio::test]
async fn client_that_stops_reading_is_detached() {
    let ring = Ring::start().await;
    let mut client = RawClient::attach(&ring, 2, "meter").await;
    client
        .requests
        .send_item(ClientRequest::Subscribe { rank: client.create_rank() }, Priority::Normal)
        .unwrap();
    let options = FlowOptions {
        class: FlowClass::Telemetry,
        protection: Protection::None,
        ..create_flow_options(&["meter"])
    };
    let unread_flow = open_flow(&ring.connect_sender("scada").await, "unread", options).await;
    // Unread answers to pings fill the transport's window and then the relay's queue.
    let flood = tokio::spawn(async move {
        loop {
            let ping = ClientRequest::Ping { client_ns: u64::MAX };
            match client.requests.send_item(ping, Priority::Normal) {
                Ok(()) => tokio::task::coop::consume_budget().await,
                Err(QueueError::Full) => tokio::task::yield_now().await,
                Err(QueueError::Closed) => break,
            }
        }
    });
    check_conforming_flow(&ring).await;
    assert_ne!(
        unread_flow.send_and_wait("unread").await,
        Ok(vec![flatwire_client::Outcome::Confirmed])
    );
    let management = ring.create_management_client(2);
    retry_until_ok(async || {
        match management.get_status().await.map(|status| status.edge.connection_count) {
            Ok(0) => Ok(()),
            result => Err(result),
        }
    })
    .await;
    flood.abort();
    run_with_timeout(async { while client.events.receive_batch().await.is_ok() {} }).await;
    check_conforming_flow(&ring).await;
}

#[tokio::test]
async fn thousands_of_attachments_share_one_connection() {
    let ring = Ring::start().await;
    let channel = RelayChannel::new(ring.get_socket(0)).unwrap();
    let attachments = (0..3_000).map(async |_| {
        let (requests, mut events) = channel.open_stream().await.unwrap();
        requests.send_item(create_attach(PROTOCOL_VERSION, "scada"), Priority::Normal).unwrap();
        assert!(matches!(events.receive_batch().await.unwrap()[..], [RelayEvent::Attached { .. }]));
        (requests, events)
    });
    let attachments = run_with_timeout(futures_util::future::join_all(attachments)).await;
    let status = retry_until_ok(async || ring.create_management_client(0).get_status().await).await;
    assert_eq!(status.edge.connection_count, attachments.len());
    check_conforming_flow(&ring).await;
}

#[tokio::test]
async fn admitted_burst_above_16_mib_does_not_detach_its_receiver() {
    const MESSAGE_COUNT: u32 = 1_300;
    /// Exceeds the fixed 16 MiB of the event queue and the stream's window.
    const MIN_DELIVERY_COUNT: usize = 1_100;
    let ring = Ring::start().await;
    let mut client = RawClient::attach(&ring, 2, "meter").await;
    let subscribe = ClientRequest::Subscribe { rank: client.create_rank() };
    client.requests.send_item(subscribe, Priority::Normal).unwrap();
    let options = FlowOptions {
        protection: Protection::None,
        deadline: std::time::Duration::from_secs(4),
        max_message_bytes: 16_384,
        burst_messages: MESSAGE_COUNT,
        peak_messages_per_second: 1.0,
        ..FlowOptions::new(FlowClass::Telemetry, ["meter"])
    };
    let flow = open_flow(&ring.connect_sender("breaker").await, "records", options).await;
    let payload = Bytes::from(vec![0; 16_384]);
    let messages = (0..MESSAGE_COUNT).map(|_| flow.send_tracked(payload.clone()).unwrap());
    let results = futures_util::future::join_all(messages.collect::<Vec<_>>()).await;
    // The receiver has read nothing so far. A stall of the host can only fail messages early.
    let unconfirmed = Ok(vec![flatwire_client::Outcome::Unconfirmed]);
    let unconfirmed_count = results.iter().filter(|result| **result == unconfirmed).count();
    let operation = FlowOperation::List { after: None, has_other_home: false };
    let request = ClientRequest::Operation { request: RequestId(0), operation };
    client.requests.send_item(request, Priority::Normal).unwrap();
    let mut events = Vec::new();
    while !events.iter().any(|event| matches!(event, RelayEvent::Reply { .. })) {
        events.extend(run_with_timeout(client.events.receive_batch()).await.unwrap());
    }
    let deliveries = events.iter().filter(|event| matches!(event, RelayEvent::Deliver(_)));
    assert!((MIN_DELIVERY_COUNT..=unconfirmed_count).contains(&deliveries.count()));
}
