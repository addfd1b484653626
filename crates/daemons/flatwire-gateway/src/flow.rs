//! The outgoing flow of a group of services. It is kept open, and replaced when the configuration has changed.

use std::fmt::Display;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use flatwire_client::{
    Bytes, Client, FlowOptions, FlowSender, FlowState, OperationError, PendingMessage,
    ResumedSender,
};
use flatwire_flow::probe::is_probe;
use flatwire_model::{Protocol, TokenBucket};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::alarm::{AlarmKind, Alarms};
use crate::booking::Booking;
use crate::config::ServiceGroup;
use crate::goose::name_publisher;
use crate::handover::PacketGate;
use crate::message::ServiceId;
use crate::uplink::{append_frame_identity, describe_failures};

const CLOSED_CAUSE: &str = "the flow was closed";
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same while the old flow carries the traffic.
const OUTDATED_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How long after its relays the gateway may get the version that has removed a circuit and its rows.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How often the gateway looks for the circuit of a new version.
const CIRCUIT_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct OutgoingFlow {
    /// Changes with the published services.
    group: watch::Sender<Arc<ServiceGroup>>,
    /// The interface or address of a file's service, for the alarms.
    device: String,
    alarms: Arc<Alarms>,
    sender: watch::Sender<Option<Arc<FlowSender>>>,
    flow_closed: Notify,
    /// Notified when the state of the circuit may have changed.
    pub change: Notify,
    /// Gives the flow's tokens to those who wait for them, in their order. Its clock starts at `start`.
    turns: Mutex<TokenBucket>,
    start: Instant,
    booking: Mutex<Booking>,
    pub gate: PacketGate,
}

impl OutgoingFlow {
    pub(crate) fn new(group: Arc<ServiceGroup>, alarms: Arc<Alarms>) -> Arc<Self> {
        let device = group.services.first().filter(|_| !group.is_published);
        Arc::new(Self {
            device: device.map(|service| service.device.to_string()).unwrap_or_default(),
            group: watch::Sender::new(group),
            alarms,
            sender: watch::Sender::new(None),
            flow_closed: Notify::new(),
            change: Notify::new(),
            turns: Mutex::default(),
            start: Instant::now(),
            booking: Mutex::default(),
            gate: PacketGate::default(),
        })
    }

    pub(crate) fn get_group(&self) -> Arc<ServiceGroup> {
        self.group.borrow().clone()
    }

    pub(crate) fn set_group(&self, group: Arc<ServiceGroup>) {
        self.group.send_replace(group);
        self.lock_booking().invalidate_rows();
    }

    pub(crate) fn lock_booking(&self) -> MutexGuard<'_, Booking> {
        self.booking.lock().expect("no holder of the lock panics")
    }

    /// Returns false if a message of service `id` at `time_ns` would take a token that is booked for other
    /// rows. TCP services take turns instead.
    pub(crate) fn has_token(&self, sender: &FlowSender, id: ServiceId, time_ns: u64) -> bool {
        let (group, spec) = (self.get_group(), &sender.get_info().spec);
        let contract = (spec.burst_messages, spec.message_interval_ns);
        group.protocol == Protocol::Tcp
            || self.lock_booking().has_token(time_ns, &group, contract, id)
    }

    pub(crate) fn get_sender(&self) -> Option<Arc<FlowSender>> {
        self.sender.borrow().clone()
    }

    pub(crate) fn get_open_sender(&self) -> Option<Arc<FlowSender>> {
        self.get_sender().filter(|sender| sender.get_state().is_some())
    }

    /// Returns whether the flow of `sender` has the tokens of all services and of the probes.
    pub(crate) fn has_all_tokens(&self, sender: &FlowSender) -> bool {
        let spec = &sender.get_info().spec;
        self.group.borrow().flow.as_ref().is_some_and(|options| {
            spec.burst_messages >= options.burst_messages
                && spec.message_interval_ns <= compute_interval_ns(options)
        })
    }

    /// Waits until the flow is open, and its contract allows a message after those of earlier callers.
    pub(crate) async fn wait_for_capacity(&self) {
        let _ = self.sender.subscribe().wait_for(Option::is_some).await;
        let Some(sender) = self.get_sender() else { return };
        let (spec, now_ns) = (&sender.get_info().spec, self.start.elapsed().as_nanos() as u64);
        let turn_ns = {
            let mut turns = self.turns.lock().expect("no holder of the lock panics");
            let contract = TokenBucket::new(spec.burst_messages, spec.message_interval_ns, 0);
            // A change of the parameters would forget the turns that are already given.
            if turns.get_conforming_ns() <= now_ns {
                turns.set_parameters(now_ns, &contract);
            }
            turns.take_token(now_ns)
        };
        if turn_ns > now_ns {
            sleep_until(self.start + Duration::from_nanos(turn_ns)).await;
        }
        self.get_sender().unwrap_or(sender).wait_for_capacity().await;
    }

    fn raise_alarm(&self, kind: AlarmKind, detail: impl Display) {
        self.alarms.raise_for_device(&self.get_group().name, kind, &self.device, detail);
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
    async fn wait_for_close(&self) {
        loop {
            let flow_closed = self.flow_closed.notified();
            if self.get_open_sender().is_none() {
                return;
            }
            flow_closed.await;
        }
    }

    async fn report_close(&self) {
        self.wait_for_close().await;
        self.raise_alarm(AlarmKind::FlowUnavailable, CLOSED_CAUSE);
    }

    /// Reports each circuit that stays closed. The version that closes one may also remove its rows, and this task with them.
    async fn report_closed_circuits(&self) {
        let mut senders = self.sender.subscribe();
        while senders.wait_for(Option::is_some).await.is_ok() {
            self.wait_for_close().await;
            senders.mark_unchanged();
            self.alarms.record_closed_flow(&self.get_group().name);
            if timeout(REMOVAL_TIMEOUT, senders.changed()).await.is_err() {
                self.raise_alarm(AlarmKind::FlowUnavailable, CLOSED_CAUSE);
                let _ = senders.changed().await;
            }
        }
    }

    fn set_sender(&self, sender: FlowSender) {
        let current = self.get_open_sender();
        let is_new =
            current.is_none_or(|current| current.get_info().flow != sender.get_info().flow);
        let state = sender.get_state().unwrap_or(FlowState::Down);
        self.gate.record_open_flow();
        self.sender.send_replace(Some(Arc::new(sender)));
        if is_new {
            self.change.notify_one();
            self.report_state(state);
        }
    }

    /// Continues the partner's session, and raises the alarms for the messages that the partner has sent.
    pub(crate) fn resume_sender(self: &Arc<Self>, client: &Client, resumed: ResumedSender) {
        let ResumedSender { sender, unresolved_messages } = resumed;
        for (payload, pending) in unresolved_messages {
            if !is_probe(true, &payload) {
                let destinations = sender.get_info().spec.destinations.clone();
                tokio::spawn(self.clone().report_inherited_failure(destinations, payload, pending));
            }
        }
        let group = self.get_group();
        let Some(options) = &group.flow else { return };
        if !group.is_published {
            client.restrict_destinations(&group.name, options.destinations.clone());
        }
        if group.is_published || reaches_peer(&sender, options) {
            self.sender.send_replace(Some(Arc::new(sender)));
        }
    }

    async fn report_inherited_failure(
        self: Arc<Self>,
        destinations: Vec<String>,
        payload: Bytes,
        pending: PendingMessage,
    ) {
        let (kind, cause) = match pending.await {
            Err(rejection) => (AlarmKind::MessageRejected, rejection.to_string()),
            Ok(outcomes) => {
                match describe_failures(&self.get_group().peers, &destinations, outcomes) {
                    Some(failures) => (AlarmKind::MessageFailed, failures),
                    None => return,
                }
            }
        };
        let detail =
            append_frame_identity(format_args!("a message of the partner: {cause}"), &payload);
        let publisher =
            self.get_group().restore_frame(&payload).and_then(|frame| name_publisher(&frame));
        let device = publisher.unwrap_or_else(|| self.device.clone());
        self.alarms.raise_for_device(&self.get_group().name, kind, device, detail);
    }

    /// Keeps the flow open, unless the group only receives. Never returns otherwise.
    pub(crate) async fn maintain_flow(self: Arc<Self>, client: Client) {
        // `resume_sender` leaves this until now, since it delays the first trips.
        if let Some(state) = self.get_sender().and_then(|sender| sender.get_state()) {
            self.report_state(state);
        }
        match &*self.get_group() {
            ServiceGroup { flow: None, .. } => {}
            ServiceGroup { name, is_published: true, .. } => {
                tokio::join!(self.follow_circuit(&client, name), self.report_closed_circuits());
            }
            ServiceGroup { name, flow: Some(options), .. } => {
                self.request_flow(&client, name, options).await
            }
        }
    }

    /// Attaches to the circuit `name`, and again whenever the services need more than its contract.
    async fn follow_circuit(&self, client: &Client, name: &str) {
        let mut groups = self.group.subscribe();
        let mut alarm_time = Instant::now() + OUTDATED_RETRY_INTERVAL;
        loop {
            let result = client.attach_flow(name).await.map(|sender| self.set_sender(sender));
            while self.is_covered() {
                tokio::select! {
                    () = self.wait_for_close() => {}
                    _ = groups.changed() => {}
                }
                alarm_time = Instant::now() + OUTDATED_RETRY_INTERVAL;
            }
            if Instant::now() >= alarm_time {
                alarm_time = Instant::now() + OUTDATED_RETRY_INTERVAL;
                let advice = "see the warnings of flatwire configure";
                match result {
                    Err(error) if self.get_open_sender().is_none() => {
                        let detail =
                            format_args!("cannot attach to the circuit: {error}; {advice}");
                        self.raise_alarm(AlarmKind::FlowUnavailable, detail)
                    }
                    _ => {
                        let detail =
                            format_args!("the circuit is too small for its services; {advice}");
                        self.raise_alarm(AlarmKind::FlowOutdated, detail)
                    }
                }
            }
            sleep(CIRCUIT_POLL_INTERVAL).await;
        }
    }

    /// Returns whether the flow is open and gives all that the group needs.
    fn is_covered(&self) -> bool {
        self.get_open_sender().zip(self.get_group().flow.clone()).is_some_and(
            |(sender, options)| {
                let spec = &sender.get_info().spec;
                options.into_spec(&spec.source).is_ok_and(|required| spec.covers(&required))
            },
        )
    }

    /// Keeps the flow `name` open with `options`, or else with its old parameters.
    async fn request_flow(&self, client: &Client, name: &str, options: &FlowOptions) {
        client.restrict_destinations(name, options.destinations.clone());
        loop {
            let result = self.open_flow(client, name, options).await;
            // The interval starts now, so a flow that closes after it is opened again at once.
            let retry_timer = sleep(RETRY_INTERVAL);
            match (result, self.get_open_sender()) {
                (Ok(()), _) => self.report_close().await,
                (Err(error), None) => self.raise_alarm(AlarmKind::FlowUnavailable, error),
                (Err(_), Some(sender)) if has_options(&sender, options) => {}
                (Err(error), Some(_)) => {
                    let detail =
                        format!("the flow keeps its old parameters; the new ones: {error}");
                    self.raise_alarm(AlarmKind::FlowOutdated, detail);
                    let _ = timeout(OUTDATED_RETRY_INTERVAL, self.report_close()).await;
                    continue;
                }
            }
            retry_timer.await;
        }
    }

    /// Resumes an installed flow that reaches a peer at once, which needs no planner. Then opens the flow
    /// with `options`, or replaces it.
    async fn open_flow(
        &self,
        client: &Client,
        name: &str,
        options: &FlowOptions,
    ) -> Result<(), OperationError> {
        if self.get_open_sender().is_none()
            && let Ok(sender) = client.attach_flow(name).await
            && reaches_peer(&sender, options)
        {
            self.set_sender(sender);
        }
        self.set_sender(client.replace_flow(name, options.clone()).await?);
        Ok(())
    }
}

/// Returns the time in which `options` refills one token.
pub(crate) fn compute_interval_ns(options: &FlowOptions) -> u64 {
    (1e9 / options.peak_messages_per_second) as u64
}

fn reaches_peer(sender: &FlowSender, options: &FlowOptions) -> bool {
    sender.get_info().spec.destinations.iter().any(|peer| options.destinations.contains(peer))
}

fn has_options(sender: &FlowSender, options: &FlowOptions) -> bool {
    let spec = &sender.get_info().spec;
    options.clone().into_spec(&spec.source).as_ref() == Ok(spec)
}
