//! Management requests between relays.

use flatwire_control::messages::{decode, encode};
use flatwire_node::{Query, QueryReply};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tonic::Status;

use crate::driver::{Driver, SharedDriver};

/// Any node of the network may send these, so none of them changes state.
#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    Status,
}

/// Sends `request` to the relay `name` and decodes its reply.
pub async fn query_peer<T: DeserializeOwned>(
    driver: &SharedDriver,
    name: &str,
    request: &PeerRequest,
    timeout_ns: u64,
) -> Result<T, Status> {
    let relay = driver.lock().core.get_network().find_relay(name);
    let relay = relay.ok_or_else(|| Status::invalid_argument(format!("unknown relay {name:?}")))?;
    let reply =
        match driver.run_query(Query::Relay { relay, body: encode(request), timeout_ns }).await? {
            QueryReply::Relay(body) => decode(&body),
            _ => None,
        };
    reply.ok_or_else(|| {
        Status::failed_precondition(format!("relay {name:?} sent an unsupported reply"))
    })
}

/// Returns the reply to the request in `body`; it is empty for an unknown request.
pub fn answer_peer_request(driver: &Driver, body: &[u8]) -> Vec<u8> {
    match decode(body) {
        Some(PeerRequest::Status) => encode(&driver.get_status()),
        None => Vec::new(),
    }
}
