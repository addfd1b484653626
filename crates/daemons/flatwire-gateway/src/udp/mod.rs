//! UDP datagrams, one message each.
//!
//! Each datagram names its client. The device's gateway sends those of each client from a socket of
//! its own, and so knows whom a reply is for.

mod clients;
mod envelope;
mod multicast;
mod ports;
mod requests;
mod socket;
mod streams;
mod transactions;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use flatwire_client::Bytes;
use flatwire_model::{ClusterVersion, Profile};
use tokio::task::JoinSet;

use self::clients::{Activity, ClientTable, MAX_CLIENT_COUNT, REPLY_TIMEOUT};
pub(crate) use self::envelope::Envelope;
use self::envelope::{CONFIGURED_DEVICE, ClientId, Destination};
pub(crate) use self::multicast::{MulticastAdapter, MulticastGroup};
pub(crate) use self::ports::{PORTS, persist_ports};
use self::requests::{AmbiguousReply, REMEDY, Requests};
use self::socket::{DatagramSocket, Transmission};
use self::streams::{Sender, StreamMonitor};
use self::transactions::is_outstation_frame;
use crate::alarm::AlarmKind;
use crate::arrival::ArrivalClock;
use crate::config::Device;
use crate::departure::confirm_departure;
use crate::device_socket::{
    Listener, PACKET_BUFFER_BYTES, PacketInfo, raise_priority, reset_priority,
};
use crate::lan::LanStatus;
use crate::message::{Message, hash_text};
use crate::neighbor::{Resolution, resolve_neighbor};
use crate::presence::PresenceMonitor;
use crate::receipt::Injection;
use crate::service::{Adapter, SILENT_SENDER_CAUSE};
use crate::uplink::Uplink;

/// How long a datagram blocks the thread for a neighbor that the kernel had forgotten.
const RESOLUTION_TIMEOUT: Duration = Duration::from_millis(3);
const RESOLUTION_POLL_INTERVAL: Duration = Duration::from_micros(200);

const RESTART_CAUSE: &str =
    "the device's gateway has just restarted, so it may answer another client";

/// The socket through which one of the peers' clients reaches the `connect` device.
struct Session {
    socket: Arc<DatagramSocket>,
    activity: Activity,
    /// Dropping it ends the socket's reader.
    reader: JoinSet<()>,
}

/// Where a peer's datagram goes.
struct Recipient {
    socket: Arc<DatagramSocket>,
    address: SocketAddr,
    local_address: Option<IpAddr>,
}

#[derive(Default)]
struct State {
    clients: ClientTable,
    last_source: Option<IpAddr>,
    sessions: BTreeMap<ClientId, Session>,
    /// The requests to the `connect` device, until it sends to the socket of a session.
    fixed_port_requests: Option<Requests>,
    /// Whether the latest of them came from the only client that gets the device's events.
    is_requester_first: bool,
    /// Until this time, a datagram at `listen` may answer a request that an earlier gateway passed on.
    restart_end: Option<Instant>,
    /// Whether a datagram has arrived since `restart_end` was set.
    has_datagram: bool,
    /// The peers from which a datagram has come.
    heard_peers: BTreeSet<u32>,
    /// The address to which the `connect` device last sent, if `listen` is a wildcard.
    reply_address: Option<IpAddr>,
    /// The `connect` device, and the clients whose latest datagrams may have been lost.
    devices: BTreeMap<IpAddr, PresenceMonitor>,
    streams: Option<StreamMonitor>,
    /// The multicast groups that the socket has joined, with their interfaces.
    groups: BTreeSet<(IpAddr, u32)>,
}

impl State {
    /// Returns whether `datagram` is a reply to a request that this gateway has not passed on. Several clients
    /// can have such requests open. Without `connect`, a Modbus datagram may also be a client's request.
    fn is_unmatched_reply(&self, has_connect: bool, datagram: &[u8]) -> bool {
        let requests = match has_connect {
            true => self.fixed_port_requests.as_ref(),
            false => is_outstation_frame(datagram).then(|| self.clients.get_requests()),
        };
        requests.is_some_and(|requests| requests.is_unmatched_reply(datagram))
    }

    /// Returns the destination of a datagram of the `connect` device at the socket for `destination`.
    fn address_reply(
        &mut self,
        now: Instant,
        destination: Destination,
        datagram: &[u8],
    ) -> Result<Destination, AmbiguousReply> {
        self.fixed_port_requests.take_if(|_| matches!(destination, Destination::Client(_)));
        match &mut self.fixed_port_requests {
            Some(requests) if requests.is_reply_due(now) => {
                Ok(requests.record_reply(now, datagram)?.map_or(destination, Destination::Client))
            }
            _ => Ok(destination),
        }
    }

    /// Returns whether such a datagram counts as the rest of a reply, so that a first client misses it.
    fn may_divert_event(&self, now: Instant, destination: Destination) -> bool {
        matches!(destination, Destination::AllPeers { .. })
            && !self.is_requester_first
            && self.fixed_port_requests.as_ref().is_some_and(|requests| requests.is_answered(now))
    }
}

pub(crate) struct UdpAdapter {
    socket: Arc<DatagramSocket>,
    local_address: IpAddr,
    connect: Option<SocketAddr>,
    endpoint: String,
    endpoint_hash: u32,
    /// Identifies the service in the table of ports.
    label_hash: u32,
    /// Whether the device's datagrams are for every peer, whichever has asked for them.
    is_published: bool,
    state: Mutex<State>,
    uplink: Arc<Uplink>,
    lan: LanStatus,
}

impl UdpAdapter {
    pub(crate) fn open(
        endpoint: &str,
        listen: Option<SocketAddr>,
        connect: Option<SocketAddr>,
        uplink: Arc<Uplink>,
        lan: LanStatus,
    ) -> anyhow::Result<Arc<Self>> {
        let service = &uplink.service;
        let address = listen.unwrap_or(match connect {
            Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        });
        let label = format!("{endpoint}/{}", service.name);
        let previous = match uplink.replace_listener(None) {
            Some(Listener::Datagrams(adapter)) => Some(adapter),
            _ => None,
        };
        let socket = match &previous {
            Some(previous) => previous.socket.clone(),
            None => DatagramSocket::bind(address, &label, service.is_urgent())
                .with_context(|| format!("cannot bind UDP address {address}"))?
                .into(),
        };
        let is_published =
            matches!(service.profile, Profile::C37118 | Profile::Goose | Profile::GooseCompact);
        let state = State {
            fixed_port_requests: (!is_published).then(Requests::default),
            restart_end: (!is_published).then(|| Instant::now() + REPLY_TIMEOUT),
            devices: connect
                .map(|device| (device.ip(), PresenceMonitor::new(device)))
                .into_iter()
                .collect(),
            streams: (service.profile == Profile::C37118)
                .then(|| StreamMonitor::new(Instant::now())),
            ..State::default()
        };
        let adapter = Arc::new(Self {
            socket,
            local_address: address.ip(),
            connect,
            endpoint: endpoint.to_owned(),
            endpoint_hash: hash_text(endpoint),
            label_hash: hash_text(&label),
            is_published,
            state: Mutex::new(state),
            uplink,
            lan,
        });
        match previous {
            Some(previous) => adapter.inherit_state(&previous),
            None if connect.is_some() => {
                for [_, endpoint, client] in PORTS.list_subscribers(adapter.label_hash) {
                    adapter.restore_session(ClientId { endpoint, client });
                }
            }
            None => {}
        }
        adapter.uplink.replace_listener(Some(Listener::Datagrams(adapter.clone())));
        Ok(adapter)
    }

    pub(crate) fn has_device(&self, device: &Device) -> bool {
        self.uplink.service.device == *device
    }

    /// Takes the clients and the open requests of the service's `previous` version.
    fn inherit_state(self: &Arc<Self>, previous: &Self) {
        let (state, mut old) =
            (&mut *self.lock_state(), std::mem::take(&mut *previous.lock_state()));
        if self.is_published != previous.is_published {
            (old.fixed_port_requests, old.restart_end, old.has_datagram) =
                (state.fixed_port_requests.take(), state.restart_end, false);
        }
        *state = State { streams: state.streams.take(), last_source: None, ..old };
        // The alarms of the previous version end with it.
        state.devices.values_mut().for_each(PresenceMonitor::restart_detection);
        for (&id, session) in &mut state.sessions {
            session.reader = self.start_reader(&session.socket, id);
        }
        let set_priority =
            if self.uplink.service.is_urgent() { raise_priority } else { reset_priority };
        for socket in state.sessions.values().map(|session| &session.socket).chain([&self.socket]) {
            let _ = set_priority(&socket.socket.get_socket());
        }
        if let Some(client) = state.clients.get_first() {
            self.lan.record_device(client.address);
        }
    }

    fn start_reader(self: &Arc<Self>, socket: &Arc<DatagramSocket>, id: ClientId) -> JoinSet<()> {
        JoinSet::from_iter([read_datagrams(
            Arc::downgrade(self),
            socket.clone(),
            Destination::Client(id),
        )])
    }

    /// Sends the datagrams that arrive at the service's own socket to the peers. Never returns.
    pub(crate) fn forward_datagrams(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        read_datagrams(
            Arc::downgrade(self),
            self.socket.clone(),
            Destination::AllPeers { is_first: true },
        )
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Lets the peers reach the sender of a datagram that the partner has passed on. A device that
    /// answers requests stays unknown, since it may still owe the partner an answer.
    fn record_client(&self, info: PacketInfo) {
        let has_flow = self.uplink.service.flow.is_some();
        if let (None, Some(source)) = (self.connect, info.source)
            && (!has_flow || self.is_published)
        {
            let clients = &mut self.lock_state().clients;
            if !has_flow {
                *clients = ClientTable::default();
            }
            let _ = clients.record_datagram(Instant::now(), source, info.local_address, &[]);
        }
    }

    /// `destination` is that of the socket at which `datagram` arrived.
    fn forward_datagram(&self, datagram: &[u8], info: PacketInfo, destination: Destination) {
        let Some(source) = info.source else { return };
        let (mut state, now) = (self.lock_state(), Instant::now());
        let has_flow = self.uplink.service.flow.is_some();
        let may_follow_restart = state.restart_end > Some(now)
            && matches!(destination, Destination::AllPeers { .. })
            && (!state.has_datagram || state.is_unmatched_reply(self.connect.is_some(), datagram));
        let envelope = match self.connect {
            None => {
                if !has_flow {
                    state.clients = ClientTable::default();
                }
                if state.last_source.replace(source.ip()) != Some(source.ip()) {
                    self.lan.record_device(source);
                    resolve_neighbor(self.local_address, source);
                }
                state.clients.record_datagram(now, source, info.local_address, datagram)
            }
            Some(device) if device.ip().to_canonical() == source.ip().to_canonical() => {
                state.reply_address = info.local_address;
                if let Destination::Client(id) = destination
                    && let Some(session) = state.sessions.get_mut(&id)
                {
                    session.activity.record_reply(now);
                    if let Some(lease) = session
                        .socket
                        .lease
                        .as_ref()
                        .filter(|_| session.activity.is_subscribed(now))
                    {
                        lease.set_subscriber(Some([self.label_hash, id.endpoint, id.client]));
                    }
                }
                if state.may_divert_event(now, destination) {
                    let detail = format_args!(
                        "a datagram that followed a reply went only to that client, also if it was an event; {REMEDY}"
                    );
                    self.uplink.raise_device_alarm(AlarmKind::MessageFailed, source, detail);
                }
                let destination =
                    state.address_reply(now, destination, datagram).map_err(Into::into);
                destination.map(|destination| Envelope { source: CONFIGURED_DEVICE, destination })
            }
            Some(_) if has_flow => {
                let detail = "the sender is not the configured device";
                return self.uplink.raise_device_alarm(AlarmKind::MessageRejected, source, detail);
            }
            Some(_) => return,
        };
        state.has_datagram = true;
        let envelope = envelope.and_then(|envelope| match may_follow_restart {
            true => {
                Ok(Envelope { destination: self.mark_restart(envelope.destination)?, ..envelope })
            }
            false => Ok(envelope),
        });
        let envelope = match envelope {
            Ok(envelope) => envelope,
            Err(error) => {
                let detail = format_args!("cannot pass on a datagram: {error}");
                return self.uplink.raise_device_alarm(AlarmKind::MessageRejected, source, detail);
            }
        };
        if !has_flow {
            return;
        }
        let message = Message::Datagram(self.uplink.get_message_id(), envelope.encode(datagram));
        self.uplink.send_datagram(message.encode(), info.age, source);
        if let Some(streams) = &mut state.streams {
            streams.record_datagram(now, Sender::Device(source.ip()), datagram);
        }
        // The datagram has arrived because another program is in its group, which it may leave.
        if let Some(group) = info.group.filter(|group| state.groups.insert(*group))
            && let Err(error) = self.socket.join_group(group)
        {
            let detail = format_args!("cannot join multicast group {}: {error}", group.0);
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, source, detail);
        }
    }

    /// Returns the destination of a datagram at `listen` that may answer a request that an earlier gateway passed on.
    fn mark_restart(&self, destination: Destination) -> anyhow::Result<Destination> {
        let has_several_peers = self.uplink.service.peers.len() > 1;
        Ok(match destination {
            Destination::AllPeers { is_first: true }
                if !self.uplink.precedes_version(ClusterVersion::V2) =>
            {
                Destination::AfterRestart { has_several_peers }
            }
            Destination::Client(_) if has_several_peers => bail!(RESTART_CAUSE),
            Destination::Client(id) if !self.uplink.precedes_version(ClusterVersion::V3) => {
                Destination::ClientAfterRestart(id)
            }
            destination => destination,
        })
    }

    /// Returns the recipient of a datagram of `peer`, or `None` if it is for another gateway's client.
    fn select_recipient(
        self: &Arc<Self>,
        peer: &str,
        envelope: Envelope,
        datagram: &[u8],
    ) -> anyhow::Result<Option<Recipient>> {
        let (mut state, now, service) = (self.lock_state(), Instant::now(), &self.uplink.service);
        let was_heard = !state.heard_peers.insert(hash_text(peer));
        let is_configured = envelope.source == CONFIGURED_DEVICE;
        let (key, is_first) = match envelope.destination {
            Destination::Client(id) | Destination::ClientAfterRestart(id)
                if id.endpoint != self.endpoint_hash =>
            {
                return Ok(None);
            }
            Destination::ClientAfterRestart(id) => {
                ensure!(!state.clients.has_other_requester(now, Some(id.client)), RESTART_CAUSE);
                (Some(id.client), false)
            }
            Destination::Client(id) => (Some(id.client), false),
            Destination::AllPeers { is_first } => (None, is_first),
            Destination::AfterRestart { has_several_peers } => {
                // No request reaches a device without `connect` before that has sent a datagram.
                let is_ambiguous = (was_heard || is_configured)
                    && (has_several_peers || state.clients.has_other_requester(now, None));
                ensure!(!is_ambiguous || self.connect.is_some(), RESTART_CAUSE);
                (None, true)
            }
        };
        let source = ClientId { endpoint: hash_text(peer), client: envelope.source };
        let may_be_request = service.flow.is_some() && !self.is_published && !is_configured;
        if let Some(address) = self.connect {
            if let Some(requests) = &mut state.fixed_port_requests
                && may_be_request
                && key.is_none()
            {
                ensure!(
                    requests.admit_request(now, source, datagram),
                    "the device may still answer another client; {REMEDY}"
                );
                state.is_requester_first = is_first && service.peers.len() == 1;
            }
            // The service's own socket has no client, so what the device sends there is for all peers.
            let needs_no_session = match service.peers.len() {
                _ if service.flow.is_none() || key.is_some() => true,
                1 => is_configured,
                _ => self.is_published && is_first,
            };
            let socket = match needs_no_session {
                true => self.socket.clone(),
                false => {
                    let session = self.open_session(&mut state.sessions, source);
                    let session = session.context("cannot bind a socket")?;
                    session.activity.record_request(now, is_first);
                    session.socket.clone()
                }
            };
            return Ok(Some(Recipient { socket, address, local_address: state.reply_address }));
        }
        if state.clients.has_several_clients() {
            self.report_errors(&self.socket, &mut state.clients);
        }
        let client = state.clients.select_recipient(
            now,
            key,
            may_be_request.then_some((source, datagram)),
        )?;
        let (address, local_address) = (client.address, client.local_address);
        Ok(Some(Recipient { socket: self.socket.clone(), address, local_address }))
    }

    fn open_session<'a>(
        self: &Arc<Self>,
        sessions: &'a mut BTreeMap<ClientId, Session>,
        id: ClientId,
    ) -> io::Result<&'a mut Session> {
        if sessions.len() >= MAX_CLIENT_COUNT && !sessions.contains_key(&id) {
            let oldest =
                sessions.iter().min_by_key(|(_, session)| session.activity.compute_expiry());
            let session = oldest.map(|(id, _)| *id).and_then(|id| sessions.remove(&id));
            if let Some(session) = &session
                && let Some(lease) = &session.socket.lease
            {
                lease.set_subscriber(None);
                lease.set_reservation_end(session.activity.compute_expiry() + REPLY_TIMEOUT);
            }
            if session.is_some_and(|session| session.activity.is_subscribed(Instant::now())) {
                let detail = format_args!(
                    "the service exceeds {MAX_CLIENT_COUNT} clients, and has closed a port to which the device sends"
                );
                self.uplink.raise_alarm(AlarmKind::MessageFailed, detail);
            }
        }
        let entry = match sessions.entry(id) {
            Entry::Occupied(entry) => return Ok(entry.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let service = &self.uplink.service;
        let label = format!("{}/{}/{}/{}", self.endpoint, service.name, id.endpoint, id.client);
        let socket =
            DatagramSocket::bind((self.local_address, 0).into(), &label, service.is_urgent())?;
        let socket = Arc::new(socket);
        let reader = self.start_reader(&socket, id);
        Ok(entry.insert(Session { socket, activity: Activity::new(Instant::now()), reader }))
    }

    /// Opens the socket of client `id` without a request.
    fn restore_session(self: &Arc<Self>, id: ClientId) {
        let (sessions, service) = (&mut self.lock_state().sessions, &self.uplink.service);
        if self.connect.is_some()
            && service.flow.is_some()
            && sessions.len() < MAX_CLIENT_COUNT
            && !sessions.contains_key(&id)
            && service.peers.iter().any(|peer| hash_text(peer) == id.endpoint)
        {
            // The client's next datagram reports a failure.
            let _ = self.open_session(sessions, id);
        }
    }

    /// Returns whether the address of `device` is resolved within a short time.
    fn wait_for_resolution(&self, device: SocketAddr, expiry: Instant) -> bool {
        let deadline = expiry.min(Instant::now() + RESOLUTION_TIMEOUT);
        while resolve_neighbor(self.local_address, device) != Resolution::Complete {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(RESOLUTION_POLL_INTERVAL);
        }
        true
    }

    /// Returns the datagram's number. Fails if the kernel would hold `datagram`, or `expiry` has passed.
    fn send_datagram(
        &self,
        datagram: &[u8],
        Recipient { socket, address: device, local_address }: &Recipient,
        expiry: Instant,
    ) -> anyhow::Result<Transmission> {
        self.lan.check_carrier()?;
        let resolution = resolve_neighbor(self.local_address, *device);
        let can_send = match resolution {
            Resolution::Complete | Resolution::Blocked => true,
            Resolution::Started => self.wait_for_resolution(*device, expiry),
            Resolution::Unanswered => false,
        };
        if !can_send {
            self.lock_state().clients.record_failure(*device);
        }
        ensure!(can_send, "the device does not answer address resolution");
        ensure!(Instant::now() < expiry, "its bound has ended");
        let transmission = socket.send_datagram(datagram, *local_address, *device, expiry)?;
        if resolution == Resolution::Blocked && !self.wait_for_resolution(*device, expiry) {
            let detail = "a datagram waits for address resolution, and may reach the device late; permit UDP port 9 in this host's firewall";
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail);
        }
        let devices = &mut self.lock_state().devices;
        let monitor = devices.entry(device.ip()).or_insert_with(|| PresenceMonitor::new(*device));
        monitor.record_datagram(Instant::now());
        Ok(transmission)
    }

    fn report_errors(&self, socket: &DatagramSocket, clients: &mut ClientTable) {
        for (device, error) in socket.take_errors() {
            clients.record_failure(device);
            let detail = format_args!("a datagram did not reach the device: {error}");
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail);
        }
    }
}

/// Passes the datagrams of `socket` to `adapter`, which owns this task.
async fn read_datagrams(
    adapter: Weak<UdpAdapter>,
    socket: Arc<DatagramSocket>,
    destination: Destination,
) {
    let (mut buffer, mut clock) = (vec![0; PACKET_BUFFER_BYTES], ArrivalClock::default());
    loop {
        let mut info = socket.socket.receive_packet(&mut buffer, &mut clock).await;
        let Some(uplink) = adapter.upgrade().map(|adapter| adapter.uplink.clone()) else { return };
        let datagram = &buffer[..info.length];
        let source = info.source;
        let get_source = || source.map(|source| source.to_string().into()).unwrap_or_default();
        let is_new = uplink.admit_packet(&mut info, get_source, datagram).await;
        let Some(adapter) = adapter.upgrade() else { return };
        match is_new {
            true => adapter.forward_datagram(datagram, info, destination),
            false => adapter.record_client(info),
        }
    }
}

impl Adapter for UdpAdapter {
    fn inject_message(
        self: Arc<Self>,
        message: &Bytes,
        peer: &str,
        expiry: Instant,
        lan: &LanStatus,
    ) -> Injection {
        let Some((envelope, datagram)) = Envelope::decode(message) else {
            self.uplink
                .raise_alarm(AlarmKind::MessageUnexpected, "the datagram's header is invalid");
            return Injection::Complete(false);
        };
        let recipient = match self.select_recipient(peer, envelope, datagram) {
            Ok(Some(recipient)) => recipient,
            Ok(None) => return Injection::Complete(true),
            Err(error) => {
                let detail = format_args!("cannot send a datagram: {error:#}");
                self.uplink.raise_alarm(AlarmKind::DeviceError, detail);
                return Injection::Complete(false);
            }
        };
        let (result, device) =
            (self.send_datagram(datagram, &recipient, expiry), recipient.address);
        if let Some(streams) = &mut self.lock_state().streams {
            streams.record_datagram(Instant::now(), Sender::Peer(peer.to_owned()), datagram);
        }
        let raise_alarm = move |detail: String| {
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail)
        };
        match result {
            Ok(mut transmission) => confirm_departure(
                lan,
                expiry,
                move || recipient.socket.find_departure(&mut transmission),
                move |cause| raise_alarm(format!("a datagram {cause}")),
            ),
            Err(error) => {
                raise_alarm(format!("cannot send a datagram: {error}"));
                Injection::Complete(false)
            }
        }
    }

    fn list_clients(&self) -> Vec<u32> {
        self.lock_state().clients.iter_reachable_keys().collect()
    }

    fn restore_client(self: Arc<Self>, peer: &str, client: u32) {
        self.restore_session(ClientId { endpoint: hash_text(peer), client });
    }

    fn has_unheard_sender(&self) -> bool {
        self.lock_state().streams.as_ref().is_some_and(StreamMonitor::has_unheard_sender)
    }

    fn find_sender_fault(&self) -> Option<&'static str> {
        self.lock_state().streams.as_ref()?.has_silent_sender().then_some(SILENT_SENDER_CAUSE)
    }

    /// Also resolves the device's address ahead of the next datagram.
    fn check_socket(&self, lan: &LanStatus) -> bool {
        let State { clients, sessions, devices, streams, .. } = &mut *self.lock_state();
        for socket in sessions.values().map(|session| &session.socket).chain([&self.socket]) {
            socket.socket.report_losses(&self.uplink);
            self.report_errors(socket, clients);
        }
        devices.retain(|_, monitor| {
            monitor.check_device(self.local_address, lan, &self.uplink);
            self.connect.is_some() || monitor.has_datagrams()
        });
        if let Some(client) = clients.get_first().filter(|_| lan.check_carrier().is_ok()) {
            resolve_neighbor(self.local_address, client.address);
        }
        if let Some(streams) = streams {
            streams.report_changes(&self.uplink);
        }
        true
    }
}
