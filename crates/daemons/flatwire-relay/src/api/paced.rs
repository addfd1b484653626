//! The relay's end of the paced attachments, whose sockets only the tick reads and writes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use flatwire_api::wire::MAX_REQUEST_BYTES;
use flatwire_attachment::{
    ClassifiedBatch, Contract, EventClassifier, FramePlan, FrameTick, MAX_CONNECTION_COUNT,
    MessageStream, Multiplexer, PROXY_SILENCE_TIMEOUT, PacedConnection, Service,
};
use flatwire_config::PaddingConfig;
use flatwire_control::FrameLimit;
use flatwire_flow::api::Priority;
use flatwire_model::timing::MAX_TICK_FRAME_COUNT;
use flatwire_model::{
    EndpointId, FlowId, FrameDeadline, FrameDirections, FrameLoad, Network, Principal, RelayId,
};
use flatwire_node::RelayCore;
use flatwire_pacer::RelayClock;
use futures_util::{TryFutureExt, TryStreamExt, stream};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tonic::Status;
use tonic::transport::server::Connected;

use super::access::{AccessTable, Identity};
use super::circuit_frames::{CircuitBooking, book_circuits, sum_circuit_load};
use super::read_gate::{GatedStream, ReadGate};
use super::stream_tasks::StreamTasks;
use super::{serve_management_call, serve_requests};
use crate::driver::SharedDriver;
use crate::faults::FaultGroup;
use crate::planner_socket::serve_planner;

/// As long as an unpaced TLS client may be silent.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// An attachment that has been silent for this long yields to a new one at [`MAX_CONNECTION_COUNT`]. It is below
/// the proxy's timeout, so that a proxy never waits for the end of its own earlier connection.
const ABANDONED_SILENCE: Duration = PROXY_SILENCE_TIMEOUT.saturating_sub(Duration::from_secs(1));
const PLANNER_BUFFER_BYTES: usize = 64 << 10;

struct PacedAttachment {
    connection: PacedConnection,
    peer_address: SocketAddr,
    identity: Identity,
    /// It is closed once the certificate is revoked.
    gate: Arc<ReadGate>,
    /// That of the circuits which the certificate permits. It is `None` until [`PacedAttachments::plan_frames`].
    circuit_load: Option<FrameLoad>,
    /// The part of those circuits that fits `bytes_per_ms`.
    circuit_booking: CircuitBooking,
    /// Whether `circuit_load` is that of the current network version.
    is_planned: bool,
    /// What the frames carry, once their size is known.
    bytes_per_ms: Option<FrameDirections<u64>>,
    /// The most that its admitted flows have needed while that exceeded its frames. It is `None` until the frames'
    /// size is known, and never falls.
    raised_bytes_per_ms: Option<FrameDirections<u64>>,
    /// The endpoints that the relay homes and that the certificate permits.
    permitted_endpoints: BTreeSet<EndpointId>,
    /// The endpoints that have attached through it.
    endpoints: BTreeMap<EndpointId, EndpointUse>,
}

/// An endpoint counts while it has a stream. One that has opened, claimed or subscribed may be restarting after
/// that, so it counts until it does so through another connection.
#[derive(Default)]
struct EndpointUse {
    stream_count: usize,
    has_used_flows: bool,
}

#[derive(Default)]
pub(crate) struct PacedAttachments {
    attachments: Vec<PacedAttachment>,
    /// For each endpoint that has opened, claimed or subscribed, the identity of the attachment of the latest such
    /// request, or `None` for another connection.
    latest_identities: BTreeMap<EndpointId, Option<Identity>>,
    /// Whether an attachment has ended, or its frames or endpoints have changed, since the last tick.
    is_changed: bool,
    faults: FaultGroup,
}

/// Lists the endpoints that `relay` homes and as which `principal` may attach.
fn list_permitted_endpoints(
    network: &Network,
    relay: RelayId,
    principal: &Principal,
) -> BTreeSet<EndpointId> {
    let endpoints = network.endpoints.iter().enumerate().filter(|(_, endpoint)| {
        endpoint.home_relays.contains(&relay) && principal.may_attach(&endpoint.name)
    });
    endpoints.map(|(index, _)| EndpointId::from_index(index)).collect()
}

impl PacedAttachment {
    /// Returns whether it has a [`FrameLimit`].
    fn has_limit(&self) -> bool {
        self.circuit_load.is_some() && self.bytes_per_ms.is_some()
    }

    fn update_plan(&mut self, padding: PaddingConfig) {
        let circuit_rates = self.circuit_load.as_ref().map(FrameLoad::compute_message_bytes_per_ms);
        self.connection.set_plan(FramePlan {
            required_bytes_per_ms: (self.raised_bytes_per_ms.unwrap_or_default())
                .select_maxima(circuit_rates.unwrap_or_default()),
            max_frame_count: padding.max_frame_count.map_or(MAX_TICK_FRAME_COUNT, u8::from),
        });
    }

    /// Adds frames if they carry less than `required`, or than all circuits need, since an admitted flow keeps its
    /// bound. Returns the resource and the cause of a fault if the largest number of frames is still too small.
    fn raise_frames(
        &mut self,
        required: FrameDirections<u64>,
        padding: PaddingConfig,
        tick_ns: u64,
    ) -> Option<(String, String)> {
        let required = required.select_maxima(self.circuit_load.as_ref()?.compute_bytes_per_ms());
        required.exceeds_limit(self.bytes_per_ms?).then_some(())?;
        self.raised_bytes_per_ms = Some(required.select_maxima(self.raised_bytes_per_ms?));
        self.update_plan(padding);
        let available = self.connection.compute_bytes_per_ms(tick_ns)?;
        let (required, available) =
            [(required.to_relay, available.to_relay), (required.to_proxy, available.to_proxy)]
                .into_iter()
                .find(|(required, available)| required > available)?;
        let cause = format!(
            "its flows need {required} bytes a millisecond, and its frames carry {available}; raise the proxy's --frame-bytes"
        );
        Some((format!("paced attachment {}", self.peer_address), cause))
    }
}

impl PacedAttachments {
    /// Takes `stream` out of the runtime, so that its packets wake no thread.
    pub(crate) fn add_connection(
        &mut self,
        stream: TlsStream<GatedStream<TcpStream>>,
        identity: Identity,
    ) -> io::Result<()> {
        if self.attachments.len() >= MAX_CONNECTION_COUNT {
            self.retain_working(|attachment| match attachment.connection.get_silence() {
                silence if silence < ABANDONED_SILENCE => Ok(()),
                silence => Err(io::Error::other(format!(
                    "no frame for {silence:?}, and another proxy attaches"
                ))),
            });
        }
        if self.attachments.len() >= MAX_CONNECTION_COUNT {
            let message = format!("the relay has {MAX_CONNECTION_COUNT} paced attachments");
            return Err(io::Error::other(message));
        }
        let (socket, tls) = stream.into_inner();
        let gate = socket.connect_info().gate;
        gate.mark_paced();
        let socket = socket.into_inner().into_std()?;
        let peer_address = socket.peer_addr()?;
        let multiplexer = Multiplexer::new(MAX_REQUEST_BYTES);
        let connection = PacedConnection::new(socket, tls.into(), multiplexer, None)?;
        tracing::info!(%peer_address, "paced attachment started");
        self.attachments.push(PacedAttachment {
            connection,
            peer_address,
            identity,
            gate,
            circuit_load: None,
            circuit_booking: CircuitBooking::default(),
            is_planned: false,
            bytes_per_ms: None,
            raised_bytes_per_ms: None,
            permitted_endpoints: BTreeSet::new(),
            endpoints: BTreeMap::new(),
        });
        Ok(())
    }

    /// Records a new stream of `endpoint` on the connection of `gate`.
    pub(crate) fn add_stream(&mut self, gate: &Arc<ReadGate>, endpoint: EndpointId) {
        if let Some(item) = self.attachments.iter_mut().find(|item| Arc::ptr_eq(&item.gate, gate)) {
            self.is_changed |= !item.endpoints.contains_key(&endpoint);
            item.endpoints.entry(endpoint).or_default().stream_count += 1;
        }
    }

    /// Records that `endpoint` opens, claims or subscribes on the connection of `gate`, which need not be paced.
    pub(crate) fn record_flow_use(&mut self, gate: &Arc<ReadGate>, endpoint: EndpointId) {
        let attachment = self.attachments.iter().find(|item| Arc::ptr_eq(&item.gate, gate));
        let identity = attachment.map(|attachment| attachment.identity);
        self.is_changed |= self.latest_identities.insert(endpoint, identity) != Some(identity)
            && identity.is_none()
            && self.attachments.iter().any(|item| item.permitted_endpoints.contains(&endpoint));
        for attachment in &mut self.attachments {
            if let Some(usage) = attachment.endpoints.get_mut(&endpoint) {
                usage.has_used_flows |= Arc::ptr_eq(&attachment.gate, gate);
                if usage.stream_count == 0 {
                    attachment.endpoints.remove(&endpoint);
                    self.is_changed = true;
                }
            }
        }
    }

    /// Reverses [`Self::add_stream`].
    pub(crate) fn remove_stream(&mut self, gate: &Arc<ReadGate>, endpoint: EndpointId) {
        let is_active = |usage: &EndpointUse| usage.has_used_flows && usage.stream_count > 0;
        let is_active_elsewhere = self.attachments.iter().any(|item| {
            !Arc::ptr_eq(&item.gate, gate) && item.endpoints.get(&endpoint).is_some_and(is_active)
        });
        if let Some(item) = self.attachments.iter_mut().find(|item| Arc::ptr_eq(&item.gate, gate))
            && let Some(usage) = item.endpoints.get_mut(&endpoint)
        {
            usage.stream_count -= 1;
            if usage.stream_count == 0 && (!usage.has_used_flows || is_active_elsewhere) {
                item.endpoints.remove(&endpoint);
                self.is_changed = true;
            }
        }
    }

    /// Has the frames follow a later network version.
    pub(crate) fn discard_plans(&mut self) {
        self.attachments.iter_mut().for_each(|attachment| attachment.is_planned = false);
    }

    /// Gives each attachment without a plan the frames for its circuits, reports those that have too few,
    /// and tells `core` what is left for online flows.
    pub(crate) fn plan_frames(
        &mut self,
        core: &mut RelayCore,
        access: &AccessTable,
        padding: PaddingConfig,
        tick_ns: u64,
    ) {
        for index in 0..self.attachments.len() {
            let attachment = &mut self.attachments[index];
            if !attachment.is_planned
                && let Ok(principal) = access.get_principal(attachment.identity)
            {
                let network = core.get_network();
                let endpoints = list_permitted_endpoints(network, core.get_relay_id(), &principal);
                attachment.circuit_load = Some(sum_circuit_load(network, &endpoints));
                attachment.permitted_endpoints = endpoints;
                (attachment.is_planned, attachment.bytes_per_ms) = (true, None);
                attachment.update_plan(padding);
            }
            if attachment.raised_bytes_per_ms.is_none() {
                self.plan_initial_frames(index, core, padding, tick_ns);
            }
            let attachment = &mut self.attachments[index];
            let bytes_per_ms = attachment.connection.compute_bytes_per_ms(tick_ns);
            if std::mem::replace(&mut attachment.bytes_per_ms, bytes_per_ms) != bytes_per_ms {
                let peer_address = attachment.peer_address;
                tracing::info!(%peer_address, ?bytes_per_ms, "paced attachment has its frames");
                if let (Some(load), Some(limit)) = (&attachment.circuit_load, bytes_per_ms) {
                    let (network, endpoints) =
                        (core.get_network(), &attachment.permitted_endpoints);
                    attachment.circuit_booking = book_circuits(network, endpoints, load, limit);
                }
                self.is_changed = true;
            }
        }
        self.update_limits(core);
        if let Some(rates) = core.take_required_frame_rates() {
            let limited = self.attachments.iter_mut().filter(|item| item.has_limit());
            let faults = (limited.zip(rates))
                .filter_map(|(item, rates)| item.raise_frames(rates, padding, tick_ns));
            self.faults.replace_faults(BTreeMap::from_iter(faults));
        }
    }

    /// Sizes the frames of the new attachment at `index` for the flows from before its start.
    fn plan_initial_frames(
        &mut self,
        index: usize,
        core: &RelayCore,
        padding: PaddingConfig,
        tick_ns: u64,
    ) {
        let attachment = &self.attachments[index];
        let Some(available) = attachment.connection.compute_bytes_per_ms(tick_ns) else { return };
        let Some(mut load) = attachment.circuit_load.clone() else { return };
        let endpoints = self.iter_expected_endpoints(attachment).chain(attachment.endpoints.keys());
        core.add_frame_load(&mut load, &endpoints.copied().collect());
        let required = load.compute_bytes_per_ms();
        let is_needed = required.exceeds_limit(available) && attachment.circuit_load != Some(load);
        let attachment = &mut self.attachments[index];
        attachment.raised_bytes_per_ms =
            Some(if is_needed { required } else { FrameDirections::default() });
        attachment.update_plan(padding);
    }

    /// Iterates over the endpoints that may yet attach through `attachment`, and are not known to attach elsewhere.
    fn iter_expected_endpoints<'a>(
        &'a self,
        attachment: &'a PacedAttachment,
    ) -> impl Iterator<Item = &'a EndpointId> {
        attachment.permitted_endpoints.iter().filter(|endpoint| {
            self.latest_identities
                .get(endpoint)
                .is_none_or(|identity| *identity == Some(attachment.identity))
                && self.attachments.iter().all(|item| !item.endpoints.contains_key(endpoint))
        })
    }

    /// Tells `core` the frames and endpoints of the attachments, if those have changed.
    pub(crate) fn update_limits(&mut self, core: &mut RelayCore) {
        if !std::mem::take(&mut self.is_changed) {
            return;
        }
        let limited = self.attachments.iter().filter(|item| item.has_limit());
        let mut limits = Vec::from_iter(limited.map(|item| FrameLimit {
            endpoints: item.endpoints.keys().copied().collect(),
            expected_endpoints: self.iter_expected_endpoints(item).copied().collect(),
            load: item.circuit_booking.load.clone(),
            bytes_per_ms: item.bytes_per_ms.unwrap_or_default(),
        }));
        // An endpoint that several attachments expect counts at the one with the largest frames.
        let (mut ranked, mut counted) = (Vec::from_iter(&mut limits), BTreeSet::new());
        ranked.sort_by_key(|limit| {
            Reverse(limit.bytes_per_ms.to_relay + limit.bytes_per_ms.to_proxy)
        });
        for limit in ranked {
            limit.expected_endpoints.retain(|&endpoint| counted.insert(endpoint));
            limit.endpoints.extend(&limit.expected_endpoints);
        }
        core.set_frame_limits(limits);
    }

    /// Returns whether `flow` is a circuit that does not fit the frames on the connection of `gate`.
    fn is_unbooked_circuit(&self, gate: &Arc<ReadGate>, flow: FlowId) -> bool {
        self.attachments.iter().any(|item| {
            Arc::ptr_eq(&item.gate, gate) && item.circuit_booking.unbooked_flows.contains(&flow)
        })
    }

    /// Returns the bytes of a tick's frames beyond the first of each attachment and direction.
    pub(crate) fn count_further_bytes(&self) -> u64 {
        self.attachments.iter().map(|attachment| attachment.connection.count_further_bytes()).sum()
    }

    pub(crate) fn count_attachments(&self) -> usize {
        self.attachments.len()
    }

    /// Reads each socket once, and starts the tasks of each new stream.
    pub(crate) fn read_frames(
        &mut self,
        driver: &SharedDriver,
        clock: &RelayClock,
        tasks: &mut StreamTasks,
    ) {
        self.retain_working(|PacedAttachment { connection, identity, gate, .. }| {
            if gate.is_closed() {
                return Err(io::Error::other("the certificate is not in the network's policy"));
            }
            let accept_stream = |service, stream| {
                let (driver, identity) = (driver.clone(), *identity);
                match service {
                    Service::Attach => {
                        tasks.spawn_task(serve_client(driver, identity, gate.clone(), stream))
                    }
                    Service::Manage => _ = tokio::spawn(serve_manager(driver, identity, stream)),
                    Service::Planner => tasks.spawn_task(forward_planner(driver, identity, stream)),
                }
            };
            connection.read_frames(|| clock.now_ns(), accept_stream).map(drop)
        });
    }

    /// Prepares the frames of `tick` for each socket. Returns those that proxies of release 0.11.0 have added.
    pub(crate) fn seal_frames(&mut self, tick: FrameTick) -> u64 {
        let mut burst_frame_count = 0;
        self.retain_working(|attachment| {
            attachment.connection.seal_frames(tick, SILENCE_TIMEOUT)?;
            burst_frame_count += attachment.connection.take_burst_frame_count();
            Ok(())
        });
        burst_frame_count
    }

    /// Writes the sealed frames.
    pub(crate) fn write_frames(&mut self) {
        self.retain_working(|attachment| attachment.connection.write_frames());
    }

    /// Ends each attachment for which `transfer_frames` fails.
    fn retain_working(
        &mut self,
        mut transfer_frames: impl FnMut(&mut PacedAttachment) -> io::Result<()>,
    ) {
        self.attachments.retain_mut(|attachment| match transfer_frames(attachment) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => {
                tracing::warn!(peer_address = %attachment.peer_address, %error, "paced attachment ended");
                let status = Status::unavailable(error.to_string());
                attachment.connection.get_multiplexer().close_streams(status);
                self.is_changed = true;
                false
            }
            _ => true,
        });
    }
}

async fn serve_client(
    driver: SharedDriver,
    identity: Identity,
    gate: Arc<ReadGate>,
    MessageStream { sender, receiver }: MessageStream,
) {
    let result = driver.lock().open_attachment(identity, gate.clone());
    match result {
        Ok((connection, events)) => {
            // The frames already give the streams their turns.
            let requests = serve_requests(driver.clone(), connection, receiver, usize::MAX);
            let mut classifier = EventClassifier::default();
            let batches = events.with_priority().map_ok(|batch| {
                let driver = driver.lock();
                let find_contract = |flow| {
                    let grant = driver.recorder.find_grant(flow)?;
                    let deadline = match driver.paced_attachments.is_unbooked_circuit(&gate, flow) {
                        true => FrameDeadline::UNBOOKED,
                        false => driver.core.get_frame_deadline(grant),
                    };
                    Some(Contract::new(grant, deadline))
                };
                classifier.classify_batch(driver.clock.now_ns(), batch, find_contract)
            });
            tokio::join!(biased; requests, sender.forward_batches(batches));
        }
        Err(status) => sender.end_stream(status),
    }
}

async fn serve_manager(driver: SharedDriver, identity: Identity, stream: MessageStream) {
    let reply = stream.receiver.receive_text().and_then(async |json| {
        serve_management_call(&driver, identity, &json)
            .await
            .map(|json| ClassifiedBatch::from_message(json.into(), Priority::Normal))
    });
    stream.sender.forward_batches(stream::once(reply)).await;
}

async fn forward_planner(driver: SharedDriver, identity: Identity, stream: MessageStream) {
    let (near_end, far_end) = tokio::io::duplex(PLANNER_BUFFER_BYTES);
    let _ = tokio::join!(stream.forward_bytes(near_end), serve_planner(far_end, identity, driver));
}
