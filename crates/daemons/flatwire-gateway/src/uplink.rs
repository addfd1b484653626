//! A service's outgoing flow, and the alarms about it.

use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use flatwire_client::{Bytes, FlowSender, FlowState, Outcome, PendingMessage, Rejection};
use flatwire_flow::goose::FrameIdentity;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, watch};

use crate::alarm::{AlarmKind, Alarms};
use crate::config::Service;
use crate::recent::{MessageRange, RecentMessages};

pub(crate) struct Uplink {
    pub service: Service,
    /// The configured interface or address, for alarms that concern no single device.
    device: Arc<str>,
    alarms: Arc<Alarms>,
    sender: watch::Sender<Option<Arc<FlowSender>>>,
    flow_closed: Notify,
    sent_count: Counter,
    /// The selected frames that the partner should be carrying. `None` once this gateway is active.
    standby_frames: Mutex<Option<RecentMessages>>,
}

impl Uplink {
    pub(crate) fn new(service: Service, alarms: Arc<Alarms>) -> Arc<Self> {
        let sent_count = alarms.get_message_counter(&service.name, "sent");
        Arc::new(Self {
            device: service.device.to_string().into(),
            service,
            alarms,
            sender: watch::Sender::new(None),
            flow_closed: Notify::new(),
            sent_count,
            standby_frames: Mutex::new(Some(RecentMessages::default())),
        })
    }

    pub(crate) fn raise_alarm(&self, kind: AlarmKind, detail: impl Display) {
        self.raise_device_alarm(kind, &self.device, detail);
    }

    pub(crate) fn raise_device_alarm(
        &self,
        kind: AlarmKind,
        device: impl Display,
        detail: impl Display,
    ) {
        self.alarms.raise_for_device(&self.service.name, kind, device, detail);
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
        self.lock_standby_frames().is_some()
    }

    /// Returns whether this gateway is on standby, and so has only recorded `frame`.
    pub(crate) fn record_standby_frame(&self, frame: &[u8]) -> bool {
        let mut frames = self.lock_standby_frames();
        if let Some(frames) = frames.as_mut().filter(|_| FrameIdentity::parse(frame).is_some()) {
            frames.record_message(Instant::now(), Bytes::copy_from_slice(frame));
        }
        frames.is_some()
    }

    /// Reports the frames of the last `gap_duration`, in which no gateway may have been active.
    pub(crate) fn end_standby(&self, gap_duration: Duration) {
        let mut frames = self.lock_standby_frames().take().unwrap_or_default();
        self.report_ranges(frames.take_ranges(Instant::now(), gap_duration), "the takeover");
    }

    fn lock_standby_frames(&self) -> MutexGuard<'_, Option<RecentMessages>> {
        self.standby_frames.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn get_device(&self) -> Arc<str> {
        self.device.clone()
    }

    pub(crate) fn get_sender(&self) -> Option<Arc<FlowSender>> {
        self.sender.borrow().clone()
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
        let result = self
            .get_sender()
            .ok_or(Rejection::NotOpen)
            .and_then(|sender| Ok((sender.send_aged(payload.clone(), age)?, sender)));
        let (pending, sender) = result.inspect_err(|rejection| {
            let detail = format_args!("{payload_bytes} bytes, age {age:.1?}: {rejection}");
            let detail = append_frame_identity(detail, &payload);
            self.raise_device_alarm(AlarmKind::MessageRejected, &device, detail)
        })?;
        self.sent_count.inc();
        tokio::spawn(self.clone().report_failure(sender, pending, payload, device, is_held));
        Ok(())
    }

    /// Waits until the flow is open and its contract allows a message.
    pub(crate) async fn wait_for_capacity(&self) {
        let _ = self.sender.subscribe().wait_for(Option::is_some).await;
        if let Some(sender) = self.get_sender() {
            sender.wait_for_capacity().await;
        }
    }

    pub(crate) fn report_state(&self, state: FlowState) {
        let (kind, detail) = match state {
            FlowState::Protected => (AlarmKind::FlowProtected, "every route is in service"),
            FlowState::Degraded => {
                (AlarmKind::FlowDegraded, "a route is out of service, or both share a risk")
            }
            FlowState::Down => (AlarmKind::FlowDown, "a peer has no route in service"),
        };
        let health = self.get_sender().and_then(|sender| sender.get_health());
        match health.filter(|health| health.state == state && state != FlowState::Down) {
            Some(health) => self.raise_alarm(
                kind,
                format_args!("{detail}; the flow survives {}", health.tolerance),
            ),
            None => self.raise_alarm(kind, detail),
        }
    }

    pub(crate) fn handle_flow_closed(&self) {
        self.flow_closed.notify_waiters();
    }

    /// Waits until the sender has no open flow.
    pub(crate) async fn wait_for_close(&self) {
        loop {
            let flow_closed = self.flow_closed.notified();
            if self.get_open_sender().is_none() {
                return;
            }
            flow_closed.await;
        }
    }

    pub(crate) fn get_open_sender(&self) -> Option<Arc<FlowSender>> {
        self.get_sender().filter(|sender| sender.get_state().is_some())
    }

    pub(crate) fn set_sender(&self, sender: FlowSender) {
        let flow = sender.get_info().flow;
        if self.get_open_sender().is_none_or(|current| current.get_info().flow != flow) {
            let state = sender.get_state().unwrap_or(FlowState::Down);
            self.sender.send_replace(Some(Arc::new(sender)));
            self.report_state(state);
        }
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
                // An outdated flow lacks the peers that were added since, and may list removed ones.
                let destinations = &sender.get_info().spec.destinations;
                let added_peers =
                    self.service.peers.iter().filter(|peer| !destinations.contains(peer));
                let failures: Vec<_> = std::iter::zip(destinations, outcomes)
                    .chain(added_peers.map(|peer| (peer, Outcome::NotDelivered)))
                    .filter(|(peer, outcome)| {
                        *outcome != Outcome::Confirmed && self.service.peers.contains(peer)
                    })
                    .map(|(peer, outcome)| format!("{} at {peer}", outcome.as_str()))
                    .collect();
                if !failures.is_empty() {
                    let detail = append_frame_identity(failures.join(", "), &payload);
                    self.raise_device_alarm(AlarmKind::MessageFailed, device, detail);
                }
            }
        }
    }
}

/// Returns `detail`, followed by the identity of `payload` if that is a GOOSE frame.
pub(crate) fn append_frame_identity(detail: impl Display, payload: &[u8]) -> String {
    match FrameIdentity::parse(payload) {
        Some(frame) => format!("{detail}; {frame}"),
        None => detail.to_string(),
    }
}
