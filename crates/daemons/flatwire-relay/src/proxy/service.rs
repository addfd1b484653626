//! The relay's gRPC service, as the proxy offers it.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use flatwire_api::wire::proto::JsonDocument;
use flatwire_api::wire::service::relay_server::{Relay, RelayServer};
use flatwire_api::wire::{MAX_REQUEST_BYTES, add_proxy_limits};
use flatwire_attachment::{MessageStream, Multiplexer, RequestClassifier, Service};
use flatwire_flow::Bytes;
use flatwire_flow::api::Priority;
use flatwire_sys::clock::read_unslewed_time_ns;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt};
use tokio::sync::watch;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::server::Connected;
use tonic::{Request, Response, Status, Streaming};

use super::{AttachmentState, list_trusted_user_ids};
use crate::api::create_server;
use crate::api::read_gate::ConnectionInfo;
use crate::api::unix::bind_api_socket;
use crate::management::parse_request;

/// Serves the accounts `user_ids` at `socket`.
pub(super) async fn serve_api(
    socket: &Path,
    user_ids: Arc<[u32]>,
    state: watch::Receiver<Option<AttachmentState>>,
) -> anyhow::Result<()> {
    let is_permitted = move |user_id| user_ids.contains(&user_id);
    let connections = bind_api_socket(socket, Arc::default(), is_permitted.clone())?;
    // No step of an event loop gives the connections their turns.
    let connections =
        connections.inspect_ok(|stream| stream.connect_info().gate.mark_trip_sender());
    let service =
        RelayServer::new(ProxyService(state)).max_decoding_message_size(MAX_REQUEST_BYTES);
    let service = InterceptedService::new(service, move |request: Request<()>| {
        match ConnectionInfo::from_request(&request).user_id {
            Some(user_id) if is_permitted(user_id) => Ok(request),
            _ => Err(Status::unauthenticated("no --user of the proxy names this account")),
        }
    });
    Ok(create_server().add_service(service).serve_with_incoming(connections).await?)
}

/// Refuses an operator's command from a `--user` account. The certificate has that role for a planner.
fn check_user_request(json: &str) -> Result<(), Status> {
    match parse_request(json)?.is_operator_command() {
        true => Err(Status::permission_denied(
            "a --user account of the proxy lacks the operator role; run the command as root or as the proxy's account, or with a certificate of your own",
        )),
        false => Ok(()),
    }
}

fn lock_classifier(classifier: &Mutex<RequestClassifier>) -> MutexGuard<'_, RequestClassifier> {
    classifier.lock().expect("no task panics while it holds the classifier")
}

struct ProxyService(watch::Receiver<Option<AttachmentState>>);

impl ProxyService {
    async fn wait_for_multiplexer(&self) -> Result<Multiplexer, Status> {
        let mut receiver = self.0.clone();
        let state = receiver.wait_for(Option::is_some).await.ok().and_then(|state| state.clone());
        state.ok_or_else(|| Status::unavailable("the proxy is stopping"))?
    }
}

#[tonic::async_trait]
impl Relay for ProxyService {
    type AttachStream = BoxStream<'static, Result<Bytes, Status>>;

    async fn attach(
        &self,
        request: Request<Streaming<Bytes>>,
    ) -> Result<Response<Self::AttachStream>, Status> {
        let multiplexer = self.wait_for_multiplexer().await?;
        let MessageStream { sender, receiver } = multiplexer.open_stream(Service::Attach)?;
        let classifier = Arc::<Mutex<RequestClassifier>>::default();
        let batches = request.into_inner().map_ok({
            let (multiplexer, classifier) = (multiplexer.clone(), classifier.clone());
            move |batch| {
                let min_offset_ns = multiplexer.get_offset_limits().map(|limits| limits.lower_ns);
                lock_classifier(&classifier).classify_batch(
                    read_unslewed_time_ns(),
                    min_offset_ns,
                    batch,
                )
            }
        });
        tokio::spawn(sender.forward_batches(batches));
        let events = receiver.map_ok(move |batch| {
            lock_classifier(&classifier).handle_events(&batch);
            add_proxy_limits(batch, || multiplexer.get_offset_limits())
        });
        Ok(Response::new(events.boxed()))
    }

    async fn manage(
        &self,
        request: Request<JsonDocument>,
    ) -> Result<Response<JsonDocument>, Status> {
        let user_id = ConnectionInfo::from_request(&request).user_id;
        if !user_id.is_some_and(|user_id| list_trusted_user_ids().contains(&user_id)) {
            check_user_request(&request.get_ref().json)?;
        }
        let MessageStream { mut sender, receiver } =
            self.wait_for_multiplexer().await?.open_stream(Service::Manage)?;
        sender.send_message(request.into_inner().json.into(), Priority::Normal).await?;
        Ok(Response::new(JsonDocument { json: receiver.receive_text().await? }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn user_account_reads_but_does_not_publish() {
        assert!(check_user_request(r#"{"command":"status","relay":null}"#).is_ok());
        for json in
            [r#"{"command":"publish","archive":"00","is_forced":true}"#, r#"["publish","00",true]"#]
        {
            assert_eq!(check_user_request(json).unwrap_err().code(), tonic::Code::PermissionDenied);
        }
    }
}
