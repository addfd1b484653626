//! The sending side of one flow.

use std::sync::Arc;
use std::time::Duration;

use flatwire_flow::Bytes;
use flatwire_flow::api::{FlowInfo, Rejection};
use flatwire_model::{FlowClass, FlowHealth, FlowState};
use flatwire_sys::clock::read_unslewed_time_ns;

use crate::client::Client;
use crate::error::SendError;
use crate::outcome::{MessageResult, OutcomeCollector, PendingMessage};
use crate::state::{EVENT_QUEUE_CAPACITY, State};

/// A sender session on an open flow. Dropping the last clone ends the session; the flow stays open
/// until [`Client::close_flow`]. A message's age starts in the call that sends it.
pub struct FlowSender {
    client: Client,
    info: Arc<FlowInfo>,
}

impl FlowSender {
    /// Takes over one counted reference to the session.
    pub(crate) fn new(client: Client, info: Arc<FlowInfo>) -> Self {
        Self { client, info }
    }

    /// Sends a message and waits for its outcomes.
    pub async fn send_and_wait(&self, payload: impl Into<Bytes>) -> MessageResult {
        self.send_tracked(payload)?.await
    }

    /// Sends a message without blocking, and returns a future of its outcomes.
    pub fn send_tracked(&self, payload: impl Into<Bytes>) -> Result<PendingMessage, Rejection> {
        self.send_aged(payload, Duration::ZERO)
    }

    /// Like [`Self::send_tracked`], for a message that has already used `age` of its bound.
    pub fn send_aged(
        &self,
        payload: impl Into<Bytes>,
        age: Duration,
    ) -> Result<PendingMessage, Rejection> {
        // The wait for the client's lock is part of the age.
        let origin_ns = read_unslewed_time_ns().saturating_sub(age.as_nanos() as u64);
        let payload = payload.into();
        if age >= Duration::from_nanos(self.info.bound_ns) {
            self.report_rejection(&payload, age, Rejection::Expired);
            return Err(Rejection::Expired);
        }
        self.client.get_shared().update_state(|state, now_ns| {
            let sequence = self.submit_message(state, now_ns, origin_ns, payload)?;
            let (collector, pending) =
                OutcomeCollector::new(sequence, self.info.spec.destinations.len());
            state.collectors.insert((self.info.flow, sequence), collector);
            Ok(pending)
        })
    }

    /// Sends a message without blocking, and returns its sequence number. The ingress's answer and
    /// the outcomes come from [`Client::next_event`], which the application must keep calling.
    pub fn send(&self, payload: impl Into<Bytes>) -> Result<u64, SendError> {
        let (origin_ns, payload) = (read_unslewed_time_ns(), payload.into());
        self.client.get_shared().update_state(|state, now_ns| {
            if state.events.len() >= EVENT_QUEUE_CAPACITY {
                return Err(SendError::EventQueueFull);
            }
            Ok(self.submit_message(state, now_ns, origin_ns, payload)?)
        })
    }

    /// Enters a trip of `age` that the application drops itself in the home relays' event logs.
    /// The sending methods do so for the trips that they reject.
    pub fn report_rejection(&self, payload: &Bytes, age: Duration, rejection: Rejection) {
        self.client.get_shared().update_state(|state, now_ns| {
            let origin_ns = now_ns.saturating_sub(age.as_nanos() as u64);
            state.core.report_rejection(self.info.flow, origin_ns, payload, rejection);
        });
    }

    /// Waits until the flow's burst and rate allow one more message, or the client is closed.
    pub async fn wait_for_capacity(&self) {
        let get_next_send_ns =
            || self.client.get_shared().lock_state().core.get_next_send_ns(self.info.flow);
        // A time daemon slews tokio's clock, so a sleep can end before the policer's time.
        while let Some(delay_ns) =
            get_next_send_ns().and_then(|next_ns| next_ns.checked_sub(read_unslewed_time_ns()))
        {
            let delay = tokio::time::sleep(Duration::from_nanos(delay_ns));
            if self.client.get_shared().closed.run_until_cancelled(delay).await.is_none() {
                return;
            }
        }
    }

    /// Returns the grant, with the routes as they were when the session started.
    pub fn get_info(&self) -> &FlowInfo {
        &self.info
    }

    /// Returns the flow's state and the failures that it survives now, or `None` once the flow is
    /// closed or fenced, or the client is closed.
    pub fn get_health(&self) -> Option<FlowHealth> {
        let state = self.client.get_shared().lock_state();
        state.core.get_flow_health(self.info.flow).filter(|_| !state.is_closed)
    }

    /// Returns the state in [`Self::get_health`].
    pub fn get_state(&self) -> Option<FlowState> {
        Some(self.get_health()?.state)
    }

    fn submit_message(
        &self,
        state: &mut State,
        now_ns: u64,
        origin_ns: u64,
        payload: Bytes,
    ) -> Result<u64, Rejection> {
        if state.is_closed {
            return Err(Rejection::Disconnected);
        }
        let flow = self.info.flow;
        let trip_payload = (self.info.spec.class == FlowClass::Trip).then(|| payload.clone());
        state.core.send_aged(now_ns, origin_ns, flow, payload).inspect_err(|&rejection| {
            if let Some(payload) = &trip_payload {
                state.core.report_rejection(flow, origin_ns, payload, rejection);
            }
        })
    }
}

impl Clone for FlowSender {
    fn clone(&self) -> Self {
        self.client
            .get_shared()
            .lock_state()
            .references
            .add_reference(&self.info.name, self.info.flow);
        Self::new(self.client.clone(), self.info.clone())
    }
}

impl Drop for FlowSender {
    fn drop(&mut self) {
        self.client.get_shared().update_state(|state, _| {
            state.references.remove_reference(&self.info.name, self.info.flow)
        });
    }
}
