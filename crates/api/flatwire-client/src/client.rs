//! The application's handle on one endpoint.

use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, UNIX_EPOCH};

use flatwire_flow::api::{FlowInfo, RequestId};
use flatwire_flow::probe::CircuitReport;
use flatwire_flow::{Delivery, EndpointCore, EndpointEvent, MAX_HOME_COUNT, OperationError};
use flatwire_model::FlowSpec;
use tokio::sync::oneshot;
use tokio_util::task::TaskTracker;

use crate::error::ConnectError;
use crate::options::{ConnectOptions, FlowOptions};
use crate::sender::FlowSender;
use crate::state::{Shared, State};
use crate::tasks::{maintain_connection, run_timer};

/// One start of an endpoint. It reconnects to its home relays by itself. Clones share the session,
/// which ends with [`Client::close`] or when the last clone and [`FlowSender`] are dropped.
#[derive(Clone)]
pub struct Client(Arc<Session>);

struct Session {
    endpoint: String,
    shared: Arc<Shared>,
    tasks: TaskTracker,
}

impl Drop for Session {
    fn drop(&mut self) {
        self.shared.close();
    }
}

impl Client {
    /// Attaches to the home relays. Fails if none of them accepts the endpoint; an unreachable
    /// second home is retried in the background.
    pub async fn connect(options: ConnectOptions) -> Result<Self, ConnectError> {
        let timeout = Duration::from_nanos(options.config.operation_timeout_ns);
        let client = Self::start(options)?;
        let shared = client.get_shared();
        let result =
            tokio::time::timeout(timeout, shared.wait_until(|state, _| get_connect_result(state)))
                .await;
        result.ok().flatten().unwrap_or_else(|| {
            let address = shared.lock_state().homes[0].address.clone();
            Err(ConnectError::Unreachable {
                address,
                cause: format!("not attached within {timeout:?}"),
            })
        })?;
        Ok(client)
    }

    /// Returns at once and attaches in the background, for a service that may start before its
    /// relays. Must be called inside a tokio runtime.
    pub fn start(options: ConnectOptions) -> Result<Self, ConnectError> {
        let ConnectOptions { mut config, channels } = options;
        config.start_unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        if !(1..=MAX_HOME_COUNT).contains(&channels.len()) {
            let cause =
                format!("expected 1 or {MAX_HOME_COUNT} home relays, got {}", channels.len());
            return Err(ConnectError::InvalidOptions(cause));
        }
        let endpoint = config.endpoint.clone();
        let addresses = channels.iter().map(|channel| channel.get_address().to_owned());
        let shared = Arc::new(Shared::new(config, addresses));
        let tasks = TaskTracker::new();
        tasks.spawn(run_timer(shared.clone()));
        for (home_index, channel) in channels.into_iter().enumerate() {
            tasks.spawn(maintain_connection(shared.clone(), home_index, channel));
        }
        tasks.close();
        Ok(Self(Arc::new(Session { endpoint, shared, tasks })))
    }

    /// Opens the flow `name` unless it is open, and becomes its sender, which fences the previous one.
    /// Dropping the future does not withdraw the request, but leaves no sender session behind.
    /// The planners' answer to this client's next open or close of `name` cancels a dropped one.
    pub async fn open_flow(
        &self,
        name: &str,
        options: FlowOptions,
    ) -> Result<FlowSender, OperationError> {
        let spec = self.create_spec(options)?;
        self.start_sender(name, |core, now_ns| core.open_flow(now_ns, name.to_owned(), spec)).await
    }

    /// Like [`Self::open_flow`], but an open flow `name` with other options closes in the commit that
    /// admits the new one. That must fit beside the old one, which stays open after a refusal.
    pub async fn replace_flow(
        &self,
        name: &str,
        options: FlowOptions,
    ) -> Result<FlowSender, OperationError> {
        let spec = self.create_spec(options)?;
        self.start_sender(name, |core, now_ns| core.replace_flow(now_ns, name.to_owned(), spec))
            .await
    }

    /// Opens the flow `name` unless it is open, without becoming its sender.
    pub async fn reserve_flow(
        &self,
        name: &str,
        options: FlowOptions,
    ) -> Result<Arc<FlowInfo>, OperationError> {
        let spec = self.create_spec(options)?;
        let reserve =
            |core: &mut EndpointCore, now_ns| core.reserve_flow(now_ns, name.to_owned(), spec);
        extract_open_result(self.run_operation(reserve).await?)
    }

    /// Becomes the sender of a flow that is already open. Needs no planner.
    pub async fn attach_flow(&self, name: &str) -> Result<FlowSender, OperationError> {
        self.start_sender(name, |core, now_ns| core.attach_flow(now_ns, name.to_owned())).await
    }

    /// Keeps this client's later messages on the flow `name` from all but `destinations`, as while the
    /// replacement that removes the others is refused. Their outcome is `not_delivered`. Needs no planner.
    pub fn restrict_destinations(&self, name: &str, destinations: Vec<String>) {
        self.get_shared().lock_state().core.restrict_destinations(name.to_owned(), destinations);
    }

    /// Enters the state of a gateway's flow in the history that the home relays keep.
    pub fn report_circuit(&self, report: &CircuitReport) {
        self.get_shared().update_state(|state, now_ns| state.core.report_circuit(now_ns, report));
    }

    /// Closes the flow `name` and frees its reservation. Returns whether it was open.
    pub async fn close_flow(&self, name: &str) -> Result<bool, OperationError> {
        match self.run_operation(|core, now_ns| core.close_flow(now_ns, name.to_owned())).await? {
            EndpointEvent::Closed { result, .. } => result,
            event => unreachable!("close_flow completed with {event:?}"),
        }
    }

    /// Lists the endpoint's outgoing flows.
    pub async fn list_flows(&self) -> Result<Vec<FlowInfo>, OperationError> {
        match self.run_operation(EndpointCore::list_flows).await? {
            EndpointEvent::Listed { result, .. } => result,
            event => unreachable!("list_flows completed with {event:?}"),
        }
    }

    /// Waits for the next message. Its age is checked against its bound, and its sender gets the
    /// confirmation, at the moment when this returns. Returns `None` if the client is closed or is
    /// not, or no longer, the endpoint's receiver. Cancel-safe.
    pub async fn receive(&self) -> Option<Delivery> {
        match self.get_shared().poll_queued_delivery() {
            Poll::Ready(Some(delivery)) => return Some(delivery),
            Poll::Ready(None) => {}
            Poll::Pending => tokio::task::yield_now().await,
        }
        let take_delivery = |state: &mut State, now_ns| {
            state.turn_end_ns = None;
            match state.is_receiving {
                true => state.core.take_delivery(now_ns).map(Some),
                false => Some(None),
            }
        };
        self.get_shared().wait_until(take_delivery).await.flatten()
    }

    /// Waits until [`Self::receive`] may return at once. Takes and confirms nothing.
    pub async fn wait_for_message(&self) {
        let is_ready = |state: &mut State, now_ns| {
            (!state.is_receiving || state.core.can_take_delivery(now_ns)).then_some(())
        };
        self.get_shared().wait_until(is_ready).await;
    }

    /// Like [`Self::receive`], for an application that passes messages on. The sender gets
    /// `confirmed` only after `forward` has returned true, and `not_delivered` if it returns false.
    /// With `None` it gets `unconfirmed`.
    /// `forward` must not block, because the message's age was checked before the call.
    pub async fn forward_message<R: Into<Option<bool>>>(
        &self,
        forward: impl FnOnce(&Delivery) -> R,
    ) -> Option<()> {
        tokio::task::consume_budget().await;
        let take_delivery = |state: &mut State, now_ns| match state.is_receiving {
            true => state.core.take_unacknowledged_delivery(now_ns).map(Some),
            false => Some(None),
        };
        let delivery = self.get_shared().wait_until(take_delivery).await.flatten()?;
        if let Some(is_delivered) = forward(&delivery).into() {
            self.acknowledge_delivery(&delivery, is_delivered);
        }
        Some(())
    }

    /// Gives the outcome later for a `delivery` whose callback in [`Self::forward_message`] returned
    /// `None`. The sender reports `unconfirmed` if that reaches it over 850 ms after the bound.
    pub fn acknowledge_delivery(&self, delivery: &Delivery, is_delivered: bool) {
        self.get_shared().update_state(|state, now_ns| {
            state.core.acknowledge_delivery(now_ns, delivery, is_delivered)
        });
    }

    /// Waits for the next change of a flow's state, or the next answer to [`FlowSender::send`].
    /// Returns `None` once the client is closed. Cancel-safe.
    pub async fn next_event(&self) -> Option<EndpointEvent> {
        self.get_shared().wait_until(|state, _| state.events.pop_front()).await
    }

    /// Returns whether at least one home relay is attached.
    pub fn is_attached(&self) -> bool {
        self.get_shared().lock_state().core.is_attached()
    }

    /// Returns whether at least one home relay is attached, and has not been silent for 0.4 s.
    pub fn is_responsive(&self) -> bool {
        self.get_shared().lock_state().core.is_responsive()
    }

    /// Returns whether the endpoint had a live receiver, this client or another, at the latest
    /// pings. Returns `None` if the home relays that answer cannot tell.
    pub fn has_receiver(&self) -> Option<bool> {
        self.get_shared().lock_state().core.has_receiver()
    }

    /// Returns whether this client is not the receiver because it yields to a protected one.
    pub fn has_receiver_yielded(&self) -> bool {
        self.get_shared().lock_state().core.has_receiver_yielded()
    }

    /// For a receiver, returns whether another client was polling the endpoint's key at the latest pings.
    /// Returns `None` if the home relays that answer cannot tell.
    pub fn has_other_client(&self) -> Option<bool> {
        self.get_shared().lock_state().core.has_other_client()
    }

    /// Returns the secret that each attached home last gave to the endpoint's clients, and asks
    /// again at most four times a second. The homes differ only while their keys change.
    pub fn poll_endpoint_keys(&self) -> Vec<[u8; 32]> {
        self.get_shared().update_state(|state, now_ns| state.core.poll_endpoint_keys(now_ns))
    }

    /// Returns the endpoint's name.
    pub fn get_endpoint(&self) -> &str {
        &self.0.endpoint
    }

    /// Ends the session, and waits up to 1 s for the relays to read the last acknowledgements.
    pub async fn close(&self) {
        self.get_shared().close();
        self.0.tasks.wait().await;
    }

    pub(crate) fn get_shared(&self) -> &Shared {
        &self.0.shared
    }

    fn create_spec(&self, options: FlowOptions) -> Result<FlowSpec<String>, OperationError> {
        options.into_spec(self.get_endpoint()).map_err(OperationError::Refused)
    }

    async fn start_sender(
        &self,
        name: &str,
        start: impl FnOnce(&mut EndpointCore, u64) -> RequestId,
    ) -> Result<FlowSender, OperationError> {
        let (guard, receiver) = self.start_operation(|state, now_ns| {
            let request = start(&mut state.core, now_ns);
            state.references.start_open(request, name);
            request
        });
        let mut pending = PendingSender { client: self, receiver };
        // Dropped before `pending`, so that no later grant starts a session.
        let _guard = guard;
        let event = (&mut pending.receiver).await.map_err(|_| OperationError::Disconnected)?;
        Ok(FlowSender::new(self.clone(), extract_open_result(event)?))
    }

    async fn run_operation(
        &self,
        start: impl FnOnce(&mut EndpointCore, u64) -> RequestId,
    ) -> Result<EndpointEvent, OperationError> {
        let (_guard, receiver) =
            self.start_operation(|state, now_ns| start(&mut state.core, now_ns));
        receiver.await.map_err(|_| OperationError::Disconnected)
    }

    fn start_operation(
        &self,
        start: impl FnOnce(&mut State, u64) -> RequestId,
    ) -> (CancelGuard<'_>, oneshot::Receiver<EndpointEvent>) {
        let (sender, receiver) = oneshot::channel();
        let request = self.get_shared().update_state(|state, now_ns| {
            let request = (!state.is_closed).then(|| start(state, now_ns))?;
            state.operations.insert(request, sender);
            Some(request)
        });
        (CancelGuard { client: self, request }, receiver)
    }
}

/// On drop, cancels `request` unless it has completed.
struct CancelGuard<'a> {
    client: &'a Client,
    request: Option<RequestId>,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        if let Some(request) = self.request {
            self.client.get_shared().lock_state().core.cancel_operation(request);
        }
    }
}

/// On drop, releases the session reference in a result that arrived but was never taken.
struct PendingSender<'a> {
    client: &'a Client,
    receiver: oneshot::Receiver<EndpointEvent>,
}

impl Drop for PendingSender<'_> {
    fn drop(&mut self) {
        self.receiver.close();
        if let Ok(Ok(info)) = self.receiver.try_recv().map(extract_open_result) {
            drop(FlowSender::new(self.client.clone(), info));
        }
    }
}

fn extract_open_result(event: EndpointEvent) -> Result<Arc<FlowInfo>, OperationError> {
    match event {
        EndpointEvent::Opened { result, .. } => result,
        event => unreachable!("a flow request completed with {event:?}"),
    }
}

/// Returns `None` while a home relay is still being tried. A refusal is the more informative error.
fn get_connect_result(state: &State) -> Option<Result<(), ConnectError>> {
    if state.is_ready {
        return Some(Ok(()));
    }
    let errors: Vec<_> =
        state.homes.iter().map(|home| home.error.clone()).collect::<Option<_>>()?;
    errors.into_iter().min_by_key(|error| !matches!(error, ConnectError::Refused { .. })).map(Err)
}
