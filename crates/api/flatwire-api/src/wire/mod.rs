//! The generated protobuf types, and their conversion to and from [`flatwire_flow::api`].

mod batch;
mod codec;
mod event;
mod flow;
mod queue;
mod request;

pub(crate) use batch::mark_batch_priority;
pub use batch::{BatchItem, add_proxy_limits, decode_batch, read_batch_priority, split_batch};
pub use queue::{BatchSender, BatchStream, QueueError, QueueSize, create_queue};

/// Code generated from `relay.proto`.
#[allow(clippy::all, missing_docs, unreachable_pub, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("flatwire.v1");
}

/// The client and server of `relay.proto` with encoded batches, for [`create_queue`] and
/// [`decode_batch`].
#[allow(clippy::all, missing_docs, unreachable_pub, reason = "generated code")]
pub mod service {
    tonic::include_proto!("service/flatwire.v1");
}

/// Largest HTTP/2 frame that either side accepts. Each frame takes a system call to write.
pub const MAX_FRAME_BYTES: u32 = 64 << 10;
/// The HTTP/2 window of a connection, which is the largest possible. The window of each stream limits
/// the memory. With a smaller value, streams that are not being read would block all others.
pub const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Most requests or events in one batch.
pub const MAX_BATCH_ITEM_COUNT: usize = 64;
/// Largest gRPC message that a relay accepts. A full batch of full messages fits.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;

/// The reason why a gRPC message is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The named field is missing or out of range.
    #[error("field {0} is missing or out of range")]
    Field(&'static str),
    /// The batch exceeds [`MAX_BATCH_ITEM_COUNT`].
    #[error("a batch holds at most {MAX_BATCH_ITEM_COUNT} items")]
    TooManyItems,
    /// The bytes are not a protobuf message of the expected type.
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
}

impl From<DecodeError> for tonic::Status {
    fn from(error: DecodeError) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

/// Converts each element of a repeated field.
fn decode_all<P, T: TryFrom<P>>(messages: Vec<P>) -> Result<Vec<T>, T::Error> {
    messages.into_iter().map(T::try_from).collect()
}

fn encode_all<T, P: From<T>>(values: Vec<T>) -> Vec<P> {
    values.into_iter().map(P::from).collect()
}

fn require_field<T>(value: Option<T>, field: &'static str) -> Result<T, DecodeError> {
    value.ok_or(DecodeError::Field(field))
}

fn convert_field<P, T: TryFrom<P>>(value: P, field: &'static str) -> Result<T, DecodeError> {
    T::try_from(value).map_err(|_| DecodeError::Field(field))
}

/// An enumeration that protobuf carries as an integer.
trait WireEnum: Sized {
    fn to_wire(self) -> i32;
    fn from_wire(value: i32) -> Result<Self, DecodeError>;
}

macro_rules! map_enum {
    ($native:ty, $wire:ident, [$($variant:ident),+]) => {
        impl WireEnum for $native {
            fn to_wire(self) -> i32 {
                match self {
                    $(Self::$variant => proto::$wire::$variant.into(),)+
                }
            }

            fn from_wire(value: i32) -> Result<Self, DecodeError> {
                Ok(match convert_field(value, stringify!($wire))? {
                    $(proto::$wire::$variant => Self::$variant),+
                })
            }
        }
    };
}

map_enum!(flatwire_model::FlowClass, FlowClass, [Trip, Alarm, Control, Telemetry, Other]);
map_enum!(flatwire_model::FlowState, FlowState, [Protected, Degraded, Down]);
map_enum!(
    flatwire_flow::probe::CircuitState,
    CircuitState,
    [Healthy, Degraded, Down, Faulted, NoGateway, Closed, Unknown]
);
map_enum!(flatwire_model::Protection, Protection, [None, Relay, Full]);
map_enum!(flatwire_flow::api::Verdict, Verdict, [Delivered, NotDelivered, Discarded]);
map_enum!(
    flatwire_flow::api::Rejection,
    Rejection,
    [
        NotOpen,
        TooLarge,
        RateExceeded,
        Fenced,
        Disconnected,
        AwaitingPlanner,
        Draining,
        NoRoute,
        Expired,
        OutOfSequence
    ]
);
