//! A service's use of its outgoing flow, and the alarms about its messages.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use flatwire_client::{Bytes, FlowSender, Outcome, PendingMessage, Rejection};
use flatwire_flow::goose::FrameIdentity;
use flatwire_model::TokenBucket;
use flatwire_sys::clock::read_unslewed_time_ns;
use prometheus_client::metrics::counter::Counter;

use crate::alarm::{AlarmKind, Alarms};
use crate::config::Service;
use crate::device_socket::{DeviceSocket, Listener, PacketInfo};
use crate::flow::{OutgoingFlow, compute_interval_ns};
use crate::goose::name_publisher;
use crate::handover::{Activation, PacketIdentity, Verdict};
use crate::message::ServiceId;
use crate::recent::{MessageRange, RecentMessages};

pub(crate) struct Uplink {
    pub service: Arc<Service>,
    pub flow: Arc<OutgoingFlow>,
    /// The configured interface or address, for alarms that concern no single device.
    device: Arc<str>,
    alarms: Arc<Alarms>,
    /// Keeps the datagrams of a published service within its own contract, since it may share its flow.
    policer: Option<Mutex<TokenBucket>>,
    sent_count: Counter,
    /// The selected packets that the partner should be carrying.
    standby_packets: Mutex<RecentMessages>,
    /// That of the service's previous version, until this one has opened its own.
    listener: Mutex<Option<Listener>>,
}

impl Uplink {
    pub(crate) fn new(
        service: Arc<Service>,
        flow: Arc<OutgoingFlow>,
        alarms: Arc<Alarms>,
    ) -> Arc<Self> {
        let policer =
            service.flow.as_ref().filter(|_| flow.get_group().is_published).map(|options| {
                Mutex::new(TokenBucket::new(
                    options.burst_messages,
                    compute_interval_ns(options),
                    0,
                ))
            });
        let sent_count = alarms.get_message_counter(&service.name, "sent");
        Arc::new(Self {
            device: service.device.to_string().into(),
            service,
            alarms,
            flow,
            policer,
            sent_count,
            standby_packets: Mutex::default(),
            listener: Mutex::default(),
        })
    }

    pub(crate) fn raise_alarm(&self, kind: AlarmKind, detail: impl Display) {
        self.raise_device_alarm(kind, &self.device, detail);
    }

    /// Returns whether a peer may run a release without `version`.
    pub(crate) fn precedes_version(&self, version: flatwire_model::ClusterVersion) -> bool {
        self.alarms.get_cluster_version().is_some_and(|current| current < version)
    }

    /// Returns the service's [`Service::row_id`], once every peer reads it.
    pub(crate) fn get_row_id(&self) -> Option<ServiceId> {
        let version = self.alarms.get_cluster_version();
        self.service.row_id.filter(|_| version >= Some(flatwire_model::ClusterVersion::V4))
    }

    /// Returns the identifier by which the service's messages name it.
    pub(crate) fn get_message_id(&self) -> ServiceId {
        self.get_row_id().unwrap_or(self.service.id)
    }

    pub(crate) fn raise_device_alarm(
        &self,
        kind: AlarmKind,
        device: impl Display,
        detail: impl Display,
    ) {
        self.alarms.raise_for_device(&self.service.name, kind, device, detail);
    }

    pub(crate) fn clear_alarms(&self, kind: AlarmKind) {
        self.alarms.clear_alarms(&self.service.name, kind);
    }

    pub(crate) fn raise_counted_alarm(&self, kind: AlarmKind, count: u64, detail: impl Display) {
        self.alarms.raise_with_count(&self.service.name, kind, count, &self.device, detail);
    }

    /// Raises `message_failed` for messages that `cause` may have lost.
    pub(crate) fn report_ranges(&self, ranges: Vec<MessageRange>, cause: &str) {
        for MessageRange { publisher, message_count, description } in ranges {
            let (name, kind) = (&self.service.name, AlarmKind::MessageFailed);
            let device = publisher.as_deref().unwrap_or(&self.device);
            let detail = format_args!("{cause} may have lost {description}");
            self.alarms.raise_with_count(name, kind, message_count, device, detail);
        }
    }

    pub(crate) fn is_standby(&self) -> bool {
        self.flow.gate.get_activation().is_none()
    }

    /// Returns whether this gateway forwards a selected `packet`, and not its partner.
    /// Waits during a handover, and adds that time to the age in `info`.
    pub(crate) async fn admit_packet(
        &self,
        info: &mut PacketInfo,
        get_source: impl Fn() -> Vec<u8>,
        packet: &[u8],
    ) -> bool {
        let identify_packet = || PacketIdentity::new(self.service.id, &get_source(), packet);
        let verdict = self.flow.gate.classify_packet(info, identify_packet).await;
        let (is_standby, has_flow) = (self.is_standby(), self.service.flow.is_some());
        if is_standby && has_flow {
            lock(&self.standby_packets)
                .record_message(Instant::now(), Bytes::copy_from_slice(packet));
        } else if verdict == Verdict::Uncertain && has_flow {
            let device = info.source.map(|source| source.to_string()).or(name_publisher(packet));
            let detail = append_frame_identity("the takeover may have lost a message", packet);
            let device = device.as_deref().unwrap_or(&self.device);
            self.raise_device_alarm(AlarmKind::MessageFailed, device, detail);
        }
        verdict == Verdict::Forward && !is_standby
    }

    /// Returns for how long this gateway has been active, which is zero on standby.
    pub(crate) fn get_active_duration(&self) -> Duration {
        self.flow.gate.get_activation().map_or(Duration::ZERO, |start| start.time.elapsed())
    }

    /// Reports the packets of the gap before this gateway became active.
    pub(crate) fn report_takeover_losses(&self, Activation { time, gap_duration }: Activation) {
        let mut packets = std::mem::take(&mut *lock(&self.standby_packets));
        self.report_ranges(packets.take_ranges(time, gap_duration), "the takeover");
    }

    /// Raises an alarm for the packets that a full receive buffer has dropped since the previous call of `take_count`.
    pub(crate) fn report_overflow(&self, take_count: impl FnOnce() -> u32) {
        // The packets that overflow it during a handover may be for this gateway to forward.
        let count = if self.flow.gate.is_closed() { 0 } else { take_count() };
        if count > 0 && !self.is_standby() {
            let detail = format_args!("the kernel dropped {count} incoming packets, as in a flood");
            self.raise_counted_alarm(AlarmKind::MessageRejected, count.into(), detail);
        }
    }

    /// Returns the previous listener.
    pub(crate) fn replace_listener(&self, listener: Option<Listener>) -> Option<Listener> {
        std::mem::replace(&mut *lock(&self.listener), listener)
    }

    /// Returns the inherited socket if it has the same `key`, and else the result of `open_socket`.
    pub(crate) fn open_listener(
        &self,
        key: impl Display,
        open_socket: impl FnOnce() -> std::io::Result<socket2::Socket>,
    ) -> std::io::Result<Arc<DeviceSocket>> {
        let key = format!("{key} {}", self.service.is_urgent());
        let socket = match self.replace_listener(None) {
            Some(Listener::Socket(other, socket)) if other == key => socket,
            previous => {
                drop(previous);
                Arc::new(DeviceSocket::new(open_socket()?, self.service.is_urgent())?)
            }
        };
        self.replace_listener(Some(Listener::Socket(key, socket.clone())));
        Ok(socket)
    }

    pub(crate) fn get_listener(&self) -> Option<Listener> {
        lock(&self.listener).clone()
    }

    pub(crate) fn get_alarms(&self) -> &Arc<Alarms> {
        &self.alarms
    }

    pub(crate) fn get_device(&self) -> Arc<str> {
        self.device.clone()
    }

    pub(crate) fn get_sender(&self) -> Option<Arc<FlowSender>> {
        self.flow.get_sender()
    }

    /// Like [`Self::send_message`], for a datagram, which must leave the tokens of the flow's other services.
    pub(crate) fn send_datagram(
        self: &Arc<Self>,
        message: Bytes,
        age: Duration,
        device: SocketAddr,
    ) {
        let origin_ns = read_unslewed_time_ns().saturating_sub(age.as_nanos() as u64);
        let policer = self.policer.as_ref();
        if policer.is_none_or(|policer| {
            policer.lock().expect("no holder of the lock panics").try_take_token(origin_ns)
        }) {
            let _ = self.send_message(message, age, device);
            return;
        }
        self.get_sender()
            .inspect(|sender| sender.report_rejection(&message, age, Rejection::RateExceeded));
        let detail =
            "the datagram exceeds the service's burst_messages and peak_messages_per_second";
        self.raise_device_alarm(AlarmKind::MessageRejected, device, detail);
    }

    /// Sends a message that reached this host from `device` `age` ago. Anything but a confirmation
    /// raises an alarm.
    pub(crate) fn send_message(
        self: &Arc<Self>,
        payload: Bytes,
        age: Duration,
        device: impl Display + Send + 'static,
    ) -> Result<(), Rejection> {
        self.send_holdable_message(payload, age, device, || false)
    }

    /// Does the same, but `unconfirmed` raises no alarm if `is_held` then says that the peer's
    /// device has held the message back.
    pub(crate) fn send_holdable_message(
        self: &Arc<Self>,
        payload: Bytes,
        age: Duration,
        device: impl Display + Send + 'static,
        is_held: impl Fn() -> bool + Send + 'static,
    ) -> Result<(), Rejection> {
        let payload_bytes = payload.len();
        let origin_ns = read_unslewed_time_ns().saturating_sub(age.as_nanos() as u64);
        let lacks_token =
            |sender: &Arc<_>| !self.flow.has_token(sender, self.service.id, origin_ns);
        if let Some(sender) = self.get_sender().filter(lacks_token) {
            sender.report_rejection(&payload, age, Rejection::RateExceeded);
            let detail = "the circuit is too small for this service, and its tokens are booked for earlier ones";
            let detail = append_frame_identity(detail, &payload);
            self.raise_device_alarm(AlarmKind::MessageRejected, device, detail);
            return Err(Rejection::RateExceeded);
        }
        let result = self
            .get_sender()
            .ok_or(Rejection::NotOpen)
            .and_then(|sender| Ok((sender.send_aged(payload.clone(), age)?, sender)));
        let (pending, sender) = result.inspect_err(|rejection| {
            let detail = format_args!("{payload_bytes} bytes, age {age:.1?}: {rejection}");
            let detail = append_frame_identity(detail, &payload);
            self.raise_device_alarm(AlarmKind::MessageRejected, &device, detail)
        })?;
        self.flow.lock_booking().record_message(origin_ns);
        self.sent_count.inc();
        tokio::spawn(self.clone().report_failure(sender, pending, payload, device, is_held));
        Ok(())
    }

    async fn report_failure(
        self: Arc<Self>,
        sender: Arc<FlowSender>,
        pending: PendingMessage,
        payload: Bytes,
        device: impl Display,
        is_held: impl Fn() -> bool,
    ) {
        match pending.await {
            Err(rejection) => {
                let detail = append_frame_identity(rejection, &payload);
                self.raise_device_alarm(AlarmKind::MessageRejected, device, detail)
            }
            Ok(outcomes) if outcomes == [Outcome::Unconfirmed] && is_held() => {}
            Ok(outcomes) => {
                let destinations = &sender.get_info().spec.destinations;
                if let Some(failures) =
                    describe_failures(&self.service.peers, destinations, outcomes)
                {
                    let detail = append_frame_identity(failures, &payload);
                    self.raise_device_alarm(AlarmKind::MessageFailed, device, detail);
                }
            }
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

/// Names the `peers` that have not confirmed a message, whose `outcomes` are those of `destinations`.
pub(crate) fn describe_failures(
    peers: &[String],
    destinations: &[String],
    outcomes: Vec<Outcome>,
) -> Option<String> {
    // An outdated flow lacks the peers that were added since, and may list removed ones.
    let added_peers = peers.iter().filter(|peer| !destinations.contains(peer));
    let failures: Vec<_> = std::iter::zip(destinations, outcomes)
        .chain(added_peers.map(|peer| (peer, Outcome::NotDelivered)))
        .filter(|(peer, outcome)| *outcome != Outcome::Confirmed && peers.contains(peer))
        .map(|(peer, outcome)| {
            let note = if outcome == Outcome::Unconfirmed { " (may be lost or late)" } else { "" };
            format!("{} at {peer}{note}", outcome.as_str())
        })
        .collect();
    (!failures.is_empty()).then(|| failures.join(", "))
}

/// Returns `detail`, followed by the identity of `payload` if that is a GOOSE frame.
pub(crate) fn append_frame_identity(detail: impl Display, payload: &[u8]) -> String {
    match FrameIdentity::parse(payload) {
        Some(frame) => format!("{detail}; {frame}"),
        None => detail.to_string(),
    }
}
