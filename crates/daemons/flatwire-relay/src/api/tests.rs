//! HTTP/2 flow control between the library's channel and the relay's server.

use std::sync::Mutex;

use flatwire_api::RelayChannel;
use flatwire_api::wire::{BatchSender, QueueSize, create_queue};
use flatwire_flow::api::{ClientRequest, Priority, RelayEvent};

use super::*;

/// The streams of each direction hold more than that direction's default connection window.
const UNREAD_STREAM_COUNT: usize = 32;

/// Answers each stream with 1 MiB of events, and reads none of its requests.
#[derive(Default)]
struct UnreadService(Mutex<Vec<(Streaming<Bytes>, BatchSender<RelayEvent>)>>);

#[tonic::async_trait]
impl Relay for UnreadService {
    type AttachStream = BatchStream;

    async fn attach(
        &self,
        request: Request<Streaming<Bytes>>,
    ) -> Result<Response<Self::AttachStream>, Status> {
        let (sender, events) = create_queue(QueueSize { item_count: 1, byte_count: usize::MAX });
        let event = RelayEvent::Detached { reason: "x".repeat(1 << 20) };
        sender.send_item(event, Priority::Normal).unwrap();
        self.0.lock().unwrap().push((request.into_inner(), sender));
        Ok(Response::new(events))
    }

    async fn manage(
        &self,
        request: Request<JsonDocument>,
    ) -> Result<Response<JsonDocument>, Status> {
        Ok(Response::new(request.into_inner()))
    }
}

#[tokio::test]
async fn unread_streams_do_not_block_the_others_of_their_connection() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("api.sock");
    let connections = crate::listener::bind_unix_listener(&path).unwrap();
    let router = create_server().add_service(RelayServer::new(UnreadService::default()));
    tokio::spawn(
        router.serve_with_incoming(futures_util::StreamExt::map(
            connections,
            Ok::<_, std::io::Error>,
        )),
    );
    let channel = RelayChannel::new(&path).unwrap();
    let mut streams = Vec::new();
    for _ in 0..UNREAD_STREAM_COUNT {
        let (requests, events) = channel.open_stream().await.unwrap();
        let endpoint = "x".repeat(1 << 20);
        let request = ClientRequest::Attach {
            protocol_version: 1,
            endpoint,
            client_ns: 0,
            confirms_pauses: false,
            is_gateway: false,
        };
        requests.send_item(request, Priority::Normal).unwrap();
        streams.push((requests, events));
        let json = "x".repeat(1 << 20);
        let reply =
            tokio::time::timeout(Duration::from_secs(30), channel.call_management(json.clone()));
        assert!(reply.await.expect("the connection is blocked").unwrap() == json);
    }
}
