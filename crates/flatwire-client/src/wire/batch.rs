//! The encoding of `RequestBatch` and `EventBatch`, one item at a time.

use flatwire_flow::Bytes;
use flatwire_flow::api::{ClientRequest, RelayEvent};
use prost::encoding::{DecodeContext, decode_key, message, skip_field};

use super::{DecodeError, MAX_BATCH_ITEM_COUNT, proto};

/// The number of the repeated field of both kinds of batch.
const ITEM_TAG: u32 = 1;
/// Few items have a shorter encoding.
const SHORT_ITEM_BYTES: usize = 16;

/// A request or an event.
pub trait BatchItem: TryFrom<Self::Proto, Error = DecodeError> {
    /// The generated type.
    type Proto: prost::Message + Default + From<Self>;
}

impl BatchItem for ClientRequest {
    type Proto = proto::Request;
}

impl BatchItem for RelayEvent {
    type Proto = proto::Event;
}

pub(super) fn append_item<T: BatchItem>(batch: &mut Vec<u8>, item: T) {
    message::encode(ITEM_TAG, &T::Proto::from(item), batch);
}

/// Decodes a batch. The payloads share its memory.
pub fn decode_batch<T: BatchItem>(mut batch: Bytes) -> Result<Vec<T>, DecodeError> {
    let mut items =
        Vec::with_capacity(batch.len().div_ceil(SHORT_ITEM_BYTES).min(MAX_BATCH_ITEM_COUNT));
    while !batch.is_empty() {
        let (tag, wire_type) = decode_key(&mut batch)?;
        if tag != ITEM_TAG {
            skip_field(wire_type, tag, &mut batch, DecodeContext::default())?;
        } else if items.len() == MAX_BATCH_ITEM_COUNT {
            return Err(DecodeError::TooManyItems);
        } else {
            let mut item = T::Proto::default();
            message::merge(wire_type, &mut item, &mut batch, DecodeContext::default())?;
            items.push(T::try_from(item)?);
        }
    }
    Ok(items)
}
