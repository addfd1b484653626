//! The requests and replies of a relay's `Manage` call, and its typed client.

mod alarms;
mod changes;
mod client;
mod events;
mod health;
mod history;
mod logs;
mod ranges;
mod report;
mod request;
mod service_history;
mod services;
mod update;

pub use alarms::{GatewayAlarm, GatewayAlarms, MAX_ALARM_TEXT_BYTES, MAX_GATEWAY_ALARM_COUNT};
pub use changes::describe_changes;
pub use client::{ManagementClient, compute_upload_timeout};
pub use events::{
    EventCursor, EventKind, EventPage, EventQuery, EventRow, EventStream, FailureKind,
};
pub use flatwire_edge::FlowLatency;
pub use flatwire_flow::probe::CircuitState;
pub use flatwire_node::{HostFault, LinkStatus, RelayStatus};
pub use health::{
    CAUSE_SEPARATOR, CircuitHealth, HANDOVER_CAUSE, NO_HOME_CAUSE, NOT_OPEN_CAUSE,
    SERVICE_CAUSE_PREFIX, UNSUPERVISED_CAUSE,
};
pub use history::{
    CHECKPOINT_INTERVAL_NS, CircuitName, LOOKBACK_DURATION, RelayHistory, StateInterval, Timeline,
};
pub use logs::{LogCursor, LogPage};
pub use report::{
    CircuitStatus, FailedFlow, MAX_FAILED_FLOW_COUNT, MAX_REPORTED_CIRCUIT_COUNT,
    RECENT_FAILURE_WINDOW_NS, RelayReport, RouteSummary, TripCounters,
};
pub use request::{FlowPage, ManagementRequest};
pub use service_history::{EARLIER_FLOW_PREFIX, FlowPeriod, ServiceHistory};
pub use services::ServicePage;
pub use update::{NetworkArchive, NetworkId, UpdateProgress, create_refusal};
