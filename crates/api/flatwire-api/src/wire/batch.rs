//! The encoding of `RequestBatch` and `EventBatch`, one item at a time.

use flatwire_flow::Bytes;
use flatwire_flow::api::{ClientRequest, RelayEvent};
use prost::Message;
use prost::bytes::Buf;

use super::{DecodeError, MAX_BATCH_ITEM_COUNT, proto};

/// Precedes each item: field 1, length-delimited.
const ITEM_KEY: u8 = 0x0a;
/// Ends an urgent `RequestBatch`: field 2, true.
const URGENT_FIELD: [u8; 2] = [0x10, 1];
/// Few items have a shorter encoding.
const SHORT_ITEM_BYTES: usize = 16;

/// A request or an event.
pub trait BatchItem: TryFrom<Self::Proto, Error = DecodeError> {
    /// The generated type.
    type Proto: Message + Default + From<Self>;
}

impl BatchItem for ClientRequest {
    type Proto = proto::Request;
}

impl BatchItem for RelayEvent {
    type Proto = proto::Event;
}

/// Either kind of batch, with its items still encoded.
#[derive(Message)]
struct EncodedBatch {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    items: Vec<Bytes>,
}

/// A `RequestBatch` without its items.
#[derive(Message)]
struct BatchFlags {
    #[prost(bool, tag = "2")]
    is_urgent: bool,
}

/// Returns the encoded `RequestBatch` with `is_urgent` set.
pub(crate) fn mark_urgent_batch(batch: Bytes) -> Bytes {
    let mut bytes = Vec::from(batch);
    bytes.extend(URGENT_FIELD);
    bytes.into()
}

/// Returns whether the encoded `RequestBatch` may overtake earlier ones that are not urgent.
pub fn is_urgent_batch(batch: &Bytes) -> bool {
    BatchFlags::decode(&batch[..]).is_ok_and(|flags| flags.is_urgent)
}

pub(super) fn append_item<T: BatchItem>(batch: &mut Vec<u8>, item: T) {
    batch.push(ITEM_KEY);
    T::Proto::from(item).encode_length_delimited(batch).expect("a Vec grows as needed");
}

/// Decodes a batch. The payloads share its memory.
pub fn decode_batch<T: BatchItem>(mut batch: Bytes) -> Result<Vec<T>, DecodeError> {
    let mut items =
        Vec::with_capacity(batch.len().div_ceil(SHORT_ITEM_BYTES).min(MAX_BATCH_ITEM_COUNT));
    let mut push_item = |item: T::Proto| match items.len() {
        MAX_BATCH_ITEM_COUNT => Err(DecodeError::TooManyItems),
        _ => T::try_from(item).map(|item| items.push(item)),
    };
    while batch.first() == Some(&ITEM_KEY) {
        batch.advance(1);
        push_item(T::Proto::decode_length_delimited(&mut batch)?)?;
    }
    // Bytes remain only from the first unknown field on.
    for item in EncodedBatch::decode(batch)?.items {
        push_item(T::Proto::decode(item)?)?;
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_fields_are_skipped_and_truncation_is_an_error() {
        let ping = ClientRequest::Ping { client_ns: 300 };
        let mut batch = Vec::new();
        append_item(&mut batch, ping.clone());
        batch.extend([9 << 3, 7]);
        append_item(&mut batch, ping.clone());
        let batch = Bytes::from(batch);
        assert_eq!(decode_batch(batch.clone()), Ok(vec![ping; 2]));
        for length in [1, 3, batch.len() - 1] {
            assert!(decode_batch::<ClientRequest>(batch.slice(..length)).is_err());
        }
    }
}
