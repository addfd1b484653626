//! The client library.
//!
//! ```no_run
//! use flatwire_client::{Client, ConnectOptions, FlowClass, FlowOptions};
//!
//! # async fn send_trip() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(ConnectOptions::new("scada", ["/run/flatwire/api.sock"])?).await?;
//! let flow = client.open_flow("trip-7", FlowOptions::new(FlowClass::Trip, ["breaker-7"])).await?;
//! let outcomes = flow.send_and_wait("OPEN").await?;
//! println!("{}", outcomes[0].as_str());
//! # Ok(())
//! # }
//! ```

#[cfg(doc)]
#[doc = include_str!("rules.md")]
pub mod rules {}

mod client;
mod error;
mod handover;
mod options;
mod outcome;
mod references;
mod sender;
mod state;
mod tasks;

pub use client::Client;
pub use error::{ConnectError, SendError};
pub use flatwire_api::{
    EventStream, REQUEST_QUEUE_CAPACITY, RelayAddress, RelayChannel, TLS_SERVER_NAME, TlsAddress,
    wire,
};
pub use flatwire_flow::api::{FlowInfo, IncomingFlow, Rejection, RouteInfo};
pub use flatwire_flow::{Bytes, Delivery, EndpointEvent, OperationError, Outcome, SessionSnapshot};
pub use flatwire_model::{
    FaultTolerance, FlowClass, FlowHealth, FlowId, FlowState, HealthLabel, Protection, Refusal,
};
pub use handover::ResumedSender;
pub use options::{ConnectOptions, FlowOptions};
pub use outcome::{MessageResult, PendingMessage};
pub use sender::FlowSender;
pub use state::EVENT_QUEUE_CAPACITY;
