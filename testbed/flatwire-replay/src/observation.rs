//! What the clients of a replay saw, in a compact form.

use flatwire_flow::api::Rejection;
use flatwire_model::{EndpointId, FlowState};
use flatwire_scenario::output::AdmissionRow;
use serde::{Deserialize, Serialize};

/// One event on the driver's clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    /// The time of the observation, on the driver's clock.
    pub time_ns: u64,
    /// What the driver observed.
    pub kind: ObservationKind,
}

impl Observation {
    /// Creates the observation of an injected fault.
    pub fn from_fault(time_ns: u64, detail: String) -> Self {
        Self { time_ns, kind: ObservationKind::Fault(detail.into()) }
    }

    /// Returns whether the lab, and not a client, made the observation.
    pub fn is_fault(&self) -> bool {
        matches!(self.kind, ObservationKind::Fault(_))
    }
}

/// The content of an [`Observation`]. It holds no instant, so only `time_ns` depends on the clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum ObservationKind {
    /// The first request to open the flow.
    Requested { flow_index: u32 },
    /// The final answer to that request. The times in `row` are zero.
    Decided { flow_index: u32, row: Box<AdmissionRow> },
    /// `delay_ns` counts from the scheduled time. `sequence` is absent if the library rejected the
    /// message.
    Offered { message_index: u32, crc32: u32, delay_ns: u64, sequence: Option<u64> },
    /// An ingress put the message on its routes.
    Accepted { message_index: u32 },
    /// The message was certainly not sent.
    Rejected { message_index: u32, rejection: Rejection },
    /// The receiver has only the sequence number; `Offered` maps it to the message. `age_ns` is the
    /// age that the client library stated.
    Delivered { flow_index: u32, sequence: u64, endpoint: EndpointId, crc32: u32, age_ns: u64 },
    /// The sender learned that `endpoint` took the message.
    Confirmed { message_index: u32, endpoint: EndpointId },
    /// `is_certain` distinguishes `not_delivered` from `unconfirmed`.
    Failed { message_index: u32, endpoint: EndpointId, is_certain: bool },
    /// The sender learned a new state of its flow.
    FlowState { flow_index: u32, state: FlowState },
    /// The description of an injected fault.
    Fault(Box<str>),
    /// The paths in the admission row no longer apply.
    Rerouted { flow_index: u32, state: FlowState },
}
