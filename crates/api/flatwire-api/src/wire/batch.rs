//! The encoding of `RequestBatch` and `EventBatch`, one item at a time.

use flatwire_flow::api::{ClientRequest, Priority, RelayEvent};
use flatwire_flow::{Bytes, OffsetLimits};
use prost::Message;
use prost::bytes::Buf;
use prost::encoding::{decode_key, skip_field};

use super::{DecodeError, MAX_BATCH_ITEM_COUNT, proto};

/// Precedes each item: field 1, length-delimited.
const ITEM_KEY: u8 = 0x0a;
/// Starts an `Event` that is a pong: field 3, length-delimited.
const PONG_KEY: u8 = 0x1a;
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
    #[prost(bool, tag = "3")]
    has_alarm: bool,
    #[prost(bool, tag = "4")]
    is_bulk: bool,
}

/// Returns the encoded `RequestBatch` with the flag of `priority`, if that has one.
pub(crate) fn mark_batch_priority(batch: Bytes, priority: Priority) -> Bytes {
    let (is_urgent, is_bulk) = (priority == Priority::Urgent, priority == Priority::Bulk);
    let has_alarm = priority == Priority::Alarm;
    if !is_urgent && !has_alarm && !is_bulk {
        return batch;
    }
    let mut bytes = Vec::from(batch);
    BatchFlags { is_urgent, has_alarm, is_bulk }.encode(&mut bytes).expect("a Vec grows as needed");
    bytes.into()
}

/// Returns the priority that the flags of the encoded `RequestBatch` state.
pub fn read_batch_priority(batch: &Bytes) -> Priority {
    match BatchFlags::decode(&batch[..]) {
        Ok(BatchFlags { is_urgent: true, .. }) => Priority::Urgent,
        Ok(BatchFlags { has_alarm: true, .. }) => Priority::Alarm,
        Ok(BatchFlags { is_bulk: true, .. }) => Priority::Bulk,
        _ => Priority::Normal,
    }
}

/// Returns the encoded `EventBatch` with the result of `get_limits` in each pong. A batch without a pong
/// is returned as it is, and so is a malformed one, which its client then reports.
pub fn add_proxy_limits(batch: Bytes, get_limits: impl FnOnce() -> Option<OffsetLimits>) -> Bytes {
    let is_pong = |item: &Bytes| item.first() == Some(&PONG_KEY);
    let decoded = EncodedBatch::decode(batch.clone()).ok();
    let Some(mut decoded) = decoded.filter(|decoded| decoded.items.iter().any(is_pong)) else {
        return batch;
    };
    // A decoder merges a repeated message field, so the limits can follow the pong's own fields.
    let pong =
        proto::event::Pong { proxy_limits: get_limits().map(Into::into), ..Default::default() };
    let suffix = proto::Event { kind: Some(proto::event::Kind::Pong(pong)) }.encode_to_vec();
    for item in decoded.items.iter_mut().filter(|item| is_pong(item)) {
        *item = [item, &suffix[..]].concat().into();
    }
    decoded.encode_to_vec().into()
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
    // Bytes remain only from the first flag or unknown field on.
    for item in EncodedBatch::decode(batch)?.items {
        push_item(T::Proto::decode(item)?)?;
    }
    Ok(items)
}

/// Divides a batch into batches of one item, each with that item decoded. Flags and unknown fields are omitted.
pub fn split_batch<P: Message + Default>(batch: &Bytes) -> Result<Vec<(Bytes, P)>, DecodeError> {
    let (mut rest, mut entries) = (batch.clone(), Vec::new());
    while rest.has_remaining() {
        let start_index = batch.len() - rest.len();
        let (tag, wire_type) = decode_key(&mut rest)?;
        if batch[start_index] != ITEM_KEY {
            (tag != 1).then_some(()).ok_or(DecodeError::Field("items"))?;
            skip_field(wire_type, tag, &mut rest, Default::default())?;
        } else if entries.len() == MAX_BATCH_ITEM_COUNT {
            return Err(DecodeError::TooManyItems);
        } else {
            let item = P::decode_length_delimited(&mut rest)?;
            entries.push((batch.slice(start_index..batch.len() - rest.len()), item));
        }
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_limits_are_added_to_each_pong_and_change_nothing_else() {
        let limits = OffsetLimits { client_ns: 5, lower_ns: -7, upper_ns: 9 };
        let pong = proto::event::Pong { client_ns: 1, relay_ns: 2, ..Default::default() };
        let create_batch = |proxy_limits: Option<OffsetLimits>| {
            let pong = proto::event::Pong { proxy_limits: proxy_limits.map(Into::into), ..pong };
            let kinds = [proto::event::Kind::ClockPaused(3), proto::event::Kind::Pong(pong)];
            proto::EventBatch { events: kinds.map(|kind| proto::Event { kind: Some(kind) }).into() }
        };
        let batch = add_proxy_limits(create_batch(None).encode_to_vec().into(), || Some(limits));
        assert_eq!(proto::EventBatch::decode(batch).unwrap(), create_batch(Some(limits)));
    }

    #[test]
    fn flags_state_the_priority_and_leave_the_items() {
        let (ping, mut bytes) = (ClientRequest::Ping { client_ns: 300 }, Vec::new());
        append_item(&mut bytes, ping.clone());
        for priority in [Priority::Urgent, Priority::Alarm, Priority::Normal, Priority::Bulk] {
            let batch = mark_batch_priority(bytes.clone().into(), priority);
            let has_alarm = proto::RequestBatch::decode(batch.clone()).unwrap().has_alarm;
            assert_eq!(
                (read_batch_priority(&batch), has_alarm),
                (priority, priority == Priority::Alarm)
            );
            assert_eq!(decode_batch(batch), Ok(vec![ping.clone()]));
        }
    }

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
