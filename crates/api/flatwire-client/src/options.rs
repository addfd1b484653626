//! The parameters of a connection and of a flow.

use std::time::Duration;

use flatwire_flow::EndpointConfig;
use flatwire_flow::api::SessionKind;
use flatwire_model::{FlowClass, FlowSpec, NS_PER_S, Protection, Refusal};

use crate::error::ConnectError;
use crate::{RelayAddress, RelayChannel};

/// The parameters of [`Client::connect`](crate::Client::connect).
#[derive(Clone, Debug)]
#[must_use]
pub struct ConnectOptions {
    pub(crate) config: EndpointConfig,
    pub(crate) channels: Vec<RelayChannel>,
}

impl ConnectOptions {
    /// Attaches as `endpoint` through its one or two home relays. Must be called inside a tokio runtime.
    pub fn new(
        endpoint: impl Into<String>,
        relays: impl IntoIterator<Item = impl Into<RelayAddress>>,
    ) -> Result<Self, ConnectError> {
        let channels = relays.into_iter().map(RelayChannel::new).collect::<Result<_, _>>()?;
        Ok(Self::from_channels(endpoint, channels))
    }

    /// Attaches as `endpoint` through connections that other endpoints may share.
    pub fn from_channels(endpoint: impl Into<String>, channels: Vec<RelayChannel>) -> Self {
        Self { config: EndpointConfig::new(endpoint, channels.len(), false), channels }
    }

    /// Makes the client the endpoint's receiver, which fences the previous one.
    pub fn enable_receiving(mut self) -> Self {
        self.config.is_receiver = true;
        self
    }

    /// Keeps `flatwire send` from fencing this client's senders without `--force`. A receiver is
    /// always protected from `flatwire receive` in that way.
    pub fn protect_senders(mut self) -> Self {
        self.config.session_kind = SessionKind::Protected;
        self
    }

    /// States that the client uses the gateways' framing, so that the event log omits its probes.
    pub fn enable_probes(mut self) -> Self {
        self.config.is_gateway = true;
        self
    }

    /// Makes the relays refuse this client's sessions while a protected one is connected, as they do
    /// those of `flatwire send` and `flatwire receive`.
    pub fn yield_to_protected_sessions(mut self) -> Self {
        self.config.session_kind = SessionKind::Yielding;
        self
    }

    /// Sets how long connecting, opening, closing and listing may take. The default is 15 s.
    pub fn with_operation_timeout(mut self, timeout: Duration) -> Self {
        const MAX_TIMEOUT: Duration = Duration::from_secs(86_400);
        self.config.operation_timeout_ns = timeout.min(MAX_TIMEOUT).as_nanos() as u64;
        self
    }
}

/// The traffic contract and the guarantees of a flow.
#[derive(Clone, Debug, PartialEq)]
pub struct FlowOptions {
    /// The names of the receiving endpoints.
    pub destinations: Vec<String>,
    /// Sets the priority of admission and restoration.
    pub class: FlowClass,
    /// The request is refused unless the worst-case delay is at most this.
    pub deadline: Duration,
    /// Longer messages are rejected.
    pub max_message_bytes: u32,
    /// Most messages that may be sent at once.
    pub burst_messages: u32,
    /// The rate at which the burst allowance refills.
    pub peak_messages_per_second: f64,
    /// The failures that the flow must survive without a loss.
    pub protection: Protection,
}

impl FlowOptions {
    /// Requests 40 ms with full protection for messages of 250 bytes, 3 at once and 10 a second.
    pub fn new(
        class: FlowClass,
        destinations: impl IntoIterator<Item = impl Into<String>>,
    ) -> Self {
        Self {
            destinations: destinations.into_iter().map(Into::into).collect(),
            class,
            deadline: Duration::from_millis(40),
            max_message_bytes: 250,
            burst_messages: 3,
            peak_messages_per_second: 10.0,
            protection: Protection::Full,
        }
    }

    /// Returns the specification that the endpoint `source` requests with these options.
    pub fn into_spec(self, source: &str) -> Result<FlowSpec<String>, Refusal> {
        let rate = self.peak_messages_per_second;
        if !(rate.is_finite() && rate > 0.0) {
            return Err(Refusal::InvalidRequest(format!(
                "peak_messages_per_second must be positive, not {rate}"
            )));
        }
        Ok(FlowSpec {
            source: source.to_owned(),
            destinations: self.destinations,
            class: self.class,
            deadline_ns: self.deadline.as_nanos().try_into().unwrap_or(u64::MAX),
            max_message_bytes: self.max_message_bytes,
            burst_messages: self.burst_messages,
            message_interval_ns: (NS_PER_S as f64 / rate) as u64,
            protection: self.protection,
        })
    }
}
