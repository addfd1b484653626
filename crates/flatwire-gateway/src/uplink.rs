//! A service's outgoing flow, which is reopened until it is granted.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use flatwire_client::{
    Bytes, Client, FlowOptions, FlowSender, FlowState, OperationError, Outcome, PendingMessage,
    Refusal, Rejection,
};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, watch};

use crate::alarm::{AlarmKind, Alarms};
use crate::config::Service;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Uplink {
    pub service: Service,
    alarms: Arc<Alarms>,
    sender: watch::Sender<Option<Arc<FlowSender>>>,
    flow_closed: Notify,
    sent_count: Counter,
}

impl Uplink {
    pub fn new(service: Service, alarms: Arc<Alarms>) -> Arc<Self> {
        let sent_count = alarms.get_message_counter(&service.name, "sent");
        Arc::new(Self {
            service,
            alarms,
            sender: watch::Sender::new(None),
            flow_closed: Notify::new(),
            sent_count,
        })
    }

    pub fn raise_alarm(&self, kind: AlarmKind, detail: impl Display) {
        self.alarms.raise(&self.service.name, kind, detail);
    }

    pub fn get_sender(&self) -> Option<Arc<FlowSender>> {
        self.sender.borrow().clone()
    }

    /// Sends a message that reached this host `age` ago. Anything but a confirmation raises an alarm.
    pub fn send_message(self: &Arc<Self>, payload: Bytes, age: Duration) -> Result<(), Rejection> {
        let payload_bytes = payload.len();
        let result = self
            .get_sender()
            .ok_or(Rejection::NotOpen)
            .and_then(|sender| Ok((sender.send_aged(payload, age)?, sender)));
        let (pending, sender) = result.inspect_err(|rejection| {
            self.raise_alarm(
                AlarmKind::MessageRejected,
                format_args!("{payload_bytes} bytes: {rejection}"),
            )
        })?;
        self.sent_count.inc();
        tokio::spawn(self.clone().report_failure(sender, pending));
        Ok(())
    }

    /// Waits until the flow is open and its contract allows a message.
    pub async fn wait_for_capacity(&self) {
        let _ = self.sender.subscribe().wait_for(Option::is_some).await;
        if let Some(sender) = self.get_sender() {
            sender.wait_for_capacity().await;
        }
    }

    pub fn report_state(&self, state: FlowState) {
        match state {
            FlowState::Protected => {
                self.raise_alarm(AlarmKind::FlowProtected, "every route is in service")
            }
            FlowState::Degraded => {
                self.raise_alarm(AlarmKind::FlowDegraded, "a route is out of service")
            }
            FlowState::Down => {
                self.raise_alarm(AlarmKind::FlowDown, "a peer has no route in service")
            }
        }
    }

    pub fn handle_flow_closed(&self) {
        self.raise_alarm(AlarmKind::FlowUnavailable, "the flow was closed");
        self.flow_closed.notify_waiters();
    }

    /// Keeps the flow open with `options`. Never returns.
    pub async fn maintain_flow(self: Arc<Self>, client: Client, options: FlowOptions) {
        loop {
            let flow_closed = self.flow_closed.notified();
            match self.open_flow(&client, &options).await {
                Ok(()) => flow_closed.await,
                Err(_) if self.is_open() => {}
                Err(error) => self.raise_alarm(AlarmKind::FlowUnavailable, error),
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    fn is_open(&self) -> bool {
        self.get_sender().is_some_and(|sender| sender.get_state().is_some())
    }

    /// Resumes an installed flow at once, which needs no planner, and then replaces it if the
    /// configuration has changed.
    async fn open_flow(
        &self,
        client: &Client,
        options: &FlowOptions,
    ) -> Result<(), OperationError> {
        let name = &self.service.name;
        if !self.is_open()
            && let Ok(sender) = client.attach_flow(name).await
        {
            self.set_sender(sender);
        }
        let sender = match client.open_flow(name, options.clone()).await {
            Err(OperationError::Refused(Refusal::Conflict)) => {
                client.close_flow(name).await?;
                client.open_flow(name, options.clone()).await?
            }
            result => result?,
        };
        if !self.is_open() {
            self.set_sender(sender);
        }
        if self.is_open() { Ok(()) } else { Err(OperationError::NotFound) }
    }

    fn set_sender(&self, sender: FlowSender) {
        self.report_state(sender.get_state().unwrap_or(FlowState::Down));
        self.sender.send_replace(Some(Arc::new(sender)));
    }

    async fn report_failure(self: Arc<Self>, sender: Arc<FlowSender>, pending: PendingMessage) {
        match pending.await {
            Err(rejection) => self.raise_alarm(AlarmKind::MessageRejected, rejection),
            Ok(outcomes) => {
                for (peer, outcome) in sender
                    .get_info()
                    .spec
                    .destinations
                    .iter()
                    .zip(outcomes)
                    .filter(|(_, outcome)| *outcome != Outcome::Confirmed)
                {
                    self.raise_alarm(
                        AlarmKind::MessageFailed,
                        format_args!("{} at {peer}", outcome.as_str()),
                    );
                }
            }
        }
    }
}
