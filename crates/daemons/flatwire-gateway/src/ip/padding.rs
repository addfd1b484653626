//! The connections through which the IP services of a gateway send and get bulk packets.
//!
//! A packet starts with the identifier of its service (4 bytes). The connections exist only while a service
//! runs, so the standby of a pair never takes the packets of the active gateway.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use flatwire_client::wire::BatchSender;
use flatwire_client::{Bytes, RelayAddress, RelayChannel};
use flatwire_flow::MAX_HOME_COUNT;
use flatwire_flow::api::{ClientRequest, PROTOCOL_VERSION, Priority, RelayEvent};
use flatwire_model::ClusterVersion;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::alarm::Alarms;
use crate::message::ServiceId;

const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// A paused relay accepts a connection and never answers.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Most packets that wait for the device of one service.
const INBOX_CAPACITY: usize = 256;

static SHARED_CONNECTIONS: Mutex<Weak<BulkConnections>> = Mutex::new(Weak::new());

#[derive(Default)]
struct State {
    requests: [Option<BatchSender<ClientRequest>>; MAX_HOME_COUNT],
    /// By peer and service.
    inboxes: HashMap<(String, ServiceId), mpsc::Sender<Bytes>>,
}

fn lock_state(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder of the lock panics")
}

pub(super) struct BulkConnections {
    state: Arc<Mutex<State>>,
    /// Dropping it closes the connections.
    _tasks: JoinSet<()>,
}

impl BulkConnections {
    /// Returns the connections of the running services, or starts them.
    pub(super) fn get_shared(
        endpoint: &str,
        relays: &[RelayAddress],
        alarms: &Arc<Alarms>,
    ) -> anyhow::Result<Arc<Self>> {
        let mut shared = SHARED_CONNECTIONS.lock().expect("no holder of the lock panics");
        if let Some(connections) = shared.upgrade() {
            return Ok(connections);
        }
        let (state, mut tasks) = (Arc::<Mutex<State>>::default(), JoinSet::new());
        for (index, address) in relays.iter().enumerate() {
            let (channel, endpoint) = (RelayChannel::new(address.clone())?, endpoint.to_owned());
            let home = Home { index, channel, endpoint, state: state.clone() };
            tasks.spawn(home.maintain_connection(alarms.clone()));
        }
        let connections = Arc::new(Self { state, _tasks: tasks });
        *shared = Arc::downgrade(&connections);
        Ok(connections)
    }

    /// Returns the channel of the packets from `peer` for `service`, without their identifier.
    pub(super) fn open_inbox(&self, peer: &str, service: ServiceId) -> mpsc::Receiver<Bytes> {
        let (sender, receiver) = mpsc::channel(INBOX_CAPACITY);
        let inboxes = &mut lock_state(&self.state).inboxes;
        inboxes.retain(|_, inbox| !inbox.is_closed());
        inboxes.insert((peer.to_owned(), service), sender);
        receiver
    }

    pub(super) fn is_connected(&self, home_index: usize) -> bool {
        lock_state(&self.state).requests[home_index].is_some()
    }

    /// Sends `request` to a home, or drops it if that is not connected or does not keep up.
    pub(super) fn send_request(&self, home_index: usize, request: ClientRequest) {
        if let Some(requests) = &lock_state(&self.state).requests[home_index] {
            let _ = requests.send_item(request, Priority::Bulk);
        }
    }
}

struct Home {
    index: usize,
    channel: RelayChannel,
    endpoint: String,
    state: Arc<Mutex<State>>,
}

impl Home {
    /// The gateway's other connection to this relay raises the alarms for a failure.
    async fn maintain_connection(self, alarms: Arc<Alarms>) {
        loop {
            if alarms.get_cluster_version() >= Some(ClusterVersion::V3) {
                self.receive_packets().await;
                lock_state(&self.state).requests[self.index] = None;
            }
            tokio::time::sleep(RECONNECT_INTERVAL).await;
        }
    }

    /// Returns when the stream has ended.
    async fn receive_packets(&self) -> Option<()> {
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, self.channel.open_stream()).await;
        let (requests, mut events) = stream.ok()?.ok()?;
        let attach = ClientRequest::Attach {
            protocol_version: PROTOCOL_VERSION,
            endpoint: self.endpoint.clone(),
            client_ns: 0,
            confirms_pauses: false,
            is_gateway: true,
        };
        for request in [attach, ClientRequest::SubscribeBulk] {
            requests.send_item(request, Priority::Normal).ok()?;
        }
        lock_state(&self.state).requests[self.index] = Some(requests);
        loop {
            for event in events.receive_batch().await.ok()? {
                if let RelayEvent::DeliverBulk { source, mut payload } = event
                    && let Some(&id) = payload.first_chunk()
                    && let Some(inbox) =
                        lock_state(&self.state).inboxes.get(&(source, ServiceId::from_be_bytes(id)))
                {
                    let _ = inbox.try_send(payload.split_off(id.len()));
                }
            }
            // The devices take each batch before the next one is read.
            tokio::task::yield_now().await;
        }
    }
}
