//! The generated protobuf types, and their conversion to and from [`flatwire_flow::api`].

mod event;
mod flow;
mod request;

use futures_util::{Stream, StreamExt};

/// Code generated from `relay.proto`.
#[allow(clippy::all, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("flatwire.v1");
}

/// Most requests or events in one batch.
pub const MAX_BATCH_ITEM_COUNT: usize = 64;
/// Largest gRPC message that a relay accepts. A full batch of full messages fits.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;

/// A protobuf field that is absent or out of range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("field {0} is missing or out of range")]
pub struct DecodeError(&'static str);

impl From<DecodeError> for tonic::Status {
    fn from(error: DecodeError) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

/// Groups the items that are ready into batches of protobuf messages, without waiting for more.
pub fn encode_batches<T, P: From<T>>(items: impl Stream<Item = T>) -> impl Stream<Item = Vec<P>> {
    items.ready_chunks(MAX_BATCH_ITEM_COUNT).map(encode_all)
}

/// Converts each element of a repeated field.
pub fn decode_all<P, T: TryFrom<P>>(messages: Vec<P>) -> Result<Vec<T>, T::Error> {
    messages.into_iter().map(T::try_from).collect()
}

fn encode_all<T, P: From<T>>(values: Vec<T>) -> Vec<P> {
    values.into_iter().map(P::from).collect()
}

fn require_field<T>(value: Option<T>, field: &'static str) -> Result<T, DecodeError> {
    value.ok_or(DecodeError(field))
}

fn convert_field<P, T: TryFrom<P>>(value: P, field: &'static str) -> Result<T, DecodeError> {
    T::try_from(value).map_err(|_| DecodeError(field))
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
                match self { $(Self::$variant => proto::$wire::$variant.into()),+ }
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
