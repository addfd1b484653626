//! The clear header of a sealed fragment. `flatwire-edge/src/message_format.md` has the layout.

use arrayvec::ArrayVec;
use flatwire_crypto::TAG_BYTES;
use flatwire_model::envelope::{
    ENVELOPE_BYTES, EXTENSION_FLAG, FIELD_BYTES, FRAGMENT_INDEX_BYTES, MIN_HEADER_BYTES,
    SendTimestamp, TIMESTAMP_BYTES, TIMESTAMP_MARKER, read_fragment_sequence,
};
use flatwire_model::{FlowId, NS_PER_MS, NS_PER_US};

pub(crate) const MAX_HEADER_BYTES: usize = MIN_HEADER_BYTES + TIMESTAMP_BYTES;
const _: () = assert!(MIN_HEADER_BYTES + TAG_BYTES == ENVELOPE_BYTES);
const _: () = assert!(flatwire_model::MAX_DESTINATION_COUNT <= 1 << 4);

/// The number of nonces of each key and [`RecordKind`].
pub(crate) const NONCE_COUNT: u32 = 1 << 22;
const FLOW_HINT_SHIFT: u32 = 38;
const FLOW_HINT_MASK: u32 = (1 << 18) - 1;
const LEG_SHIFT: u32 = 34;
const EXCLUSIVE_FLAG: u64 = 1 << 32;
const PREDECESSOR_SHIFT: u32 = 27;
const KIND_SHIFT: u32 = 25;
const KEY_HINT_SHIFT: u32 = 22;
const KEY_HINT_MASK: u8 = 7;
/// The fragment index byte of a message's only fragment, which the header omits.
const SOLE_FRAGMENT_BYTE: u8 = 1;

/// The largest distance with a [`PredecessorCode`] of its own.
const MAX_PREDECESSOR_DISTANCE: u8 = 16;
/// The code above [`MAX_PREDECESSOR_DISTANCE`] has this gap, and each further one twice as much.
const MIN_PREDECESSOR_GAP_NS: u64 = 250 * NS_PER_US;
/// A predecessor that has had no outcome for this long is probably lost.
const LOST_PREDECESSOR_GAP_NS: u64 = 256 * NS_PER_MS;
const MAX_PREDECESSOR_CODE: u8 = 31;

/// Five bits with a message's predecessor distance, or with its predecessor gap and a distance of 1.
/// Smaller values than the true ones are safe: the receiver waits until the true predecessor has expired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PredecessorCode(u8);

impl PredecessorCode {
    pub(crate) fn new(distance: u8, gap_ns: u64) -> Self {
        let needs_distance =
            (2..=MAX_PREDECESSOR_DISTANCE).contains(&distance) && gap_ns < LOST_PREDECESSOR_GAP_NS;
        if distance == 0 || needs_distance {
            return Self(distance);
        }
        let exponent = (gap_ns / MIN_PREDECESSOR_GAP_NS).checked_ilog2();
        let code = exponent.map_or(1, |exponent| MAX_PREDECESSOR_DISTANCE + 1 + exponent as u8);
        Self(code.min(MAX_PREDECESSOR_CODE))
    }

    pub(crate) fn get_distance(self) -> u8 {
        if self.0 > MAX_PREDECESSOR_DISTANCE { 1 } else { self.0 }
    }

    pub(crate) fn get_gap_ns(self) -> u64 {
        let exponent = self.0.checked_sub(MAX_PREDECESSOR_DISTANCE + 1);
        exponent.map_or(0, |exponent| MIN_PREDECESSOR_GAP_NS << exponent)
    }
}

/// The low 18 bits of a [`FlowId`]. The whole identifier is authenticated, which distinguishes the
/// flows that share a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FlowHint(u32);

impl FlowHint {
    pub(crate) fn to_index(self) -> usize {
        self.0 as usize
    }

    /// Reads the hint from the header of a record's `body`.
    pub(crate) fn read(body: &[u8]) -> Option<Self> {
        Some(FlowId(u64::from_be_bytes(*body.first_chunk()?) >> (8 + FLOW_HINT_SHIFT)).into())
    }
}

impl From<FlowId> for FlowHint {
    fn from(flow: FlowId) -> Self {
        Self(flow.0 as u32 & FLOW_HINT_MASK)
    }
}

/// The low 3 bits of a key's identifier. The egress tries each key with this hint that it shares with
/// an ingress of the flow, so the header names neither the ingress nor the whole identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyHint(u8);

impl KeyHint {
    pub(crate) fn new(key_id: u8) -> Self {
        Self(key_id & KEY_HINT_MASK)
    }
}

/// How a fragment travels. Each kind has its own nonces, so a copy never uses up a booked record's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecordKind {
    Booked,
    Copy,
    /// A spare copy that two egresses can open.
    SharedCopy,
    /// A fragment of a bulk packet, which is never part of a message.
    Bulk,
}

impl RecordKind {
    /// In the order of the codes.
    pub(crate) const ALL: [Self; 4] = [Self::Booked, Self::Copy, Self::SharedCopy, Self::Bulk];
}

/// The position of a fragment within its flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub leg_index: u8,
    /// Has at most [`SEQUENCE_BITS`](flatwire_model::envelope::SEQUENCE_BITS).
    pub sequence: u64,
    pub predecessor: PredecessorCode,
    pub index: u8,
    pub is_last: bool,
    /// Whether no ingress sends the message to the destination's other home.
    pub is_exclusive: bool,
    /// Set only in the only fragment of a message.
    pub timestamp: Option<SendTimestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub kind: RecordKind,
    pub key_hint: KeyHint,
    /// Below [`NONCE_COUNT`].
    pub nonce: u32,
    pub flow_hint: FlowHint,
    pub fragment: Fragment,
}

impl Header {
    pub(crate) fn encode(&self) -> ArrayVec<u8, MAX_HEADER_BYTES> {
        let fragment = &self.fragment;
        let index_byte = fragment.index << 1 | u8::from(fragment.is_last);
        let (extension, extension_bytes) = match fragment.timestamp {
            _ if index_byte != SOLE_FRAGMENT_BYTE => ([index_byte, 0, 0], FRAGMENT_INDEX_BYTES),
            Some(timestamp) => {
                let [_, high, middle, low] = timestamp.to_ticks().to_be_bytes();
                ([TIMESTAMP_MARKER | high, middle, low], TIMESTAMP_BYTES)
            }
            None => ([0; _], 0),
        };
        let fields = u64::from(self.flow_hint.0) << FLOW_HINT_SHIFT
            | u64::from(fragment.leg_index) << LEG_SHIFT
            | if extension_bytes > 0 { EXTENSION_FLAG } else { 0 }
            | if fragment.is_exclusive { EXCLUSIVE_FLAG } else { 0 }
            | u64::from(fragment.predecessor.0) << PREDECESSOR_SHIFT
            | (self.kind as u64) << KIND_SHIFT
            | u64::from(self.key_hint.0) << KEY_HINT_SHIFT
            | u64::from(self.nonce);
        let mut array = [0; MAX_HEADER_BYTES];
        array[..FIELD_BYTES].copy_from_slice(&fields.to_be_bytes()[1..]);
        array[FIELD_BYTES..MIN_HEADER_BYTES].copy_from_slice(&fragment.sequence.to_be_bytes()[1..]);
        array[MIN_HEADER_BYTES..].copy_from_slice(&extension);
        let mut bytes = ArrayVec::from(array);
        bytes.truncate(MIN_HEADER_BYTES + extension_bytes);
        bytes
    }

    /// Returns the header of a record's `body` and the bytes after it, unless it is malformed.
    pub(crate) fn decode(body: &[u8]) -> Option<(Self, &[u8])> {
        let fields = u64::from_be_bytes(*body.first_chunk()?) >> 8;
        let (index_byte, timestamp, remaining) = match body.get(MIN_HEADER_BYTES..)? {
            remaining if fields & EXTENSION_FLAG == 0 => (SOLE_FRAGMENT_BYTE, None, remaining),
            [SOLE_FRAGMENT_BYTE, ..] => return None,
            [index_byte @ ..TIMESTAMP_MARKER, remaining @ ..] => (*index_byte, None, remaining),
            [high, middle, low, remaining @ ..] => {
                let tick_count = u32::from_be_bytes([0, *high, *middle, *low]);
                (SOLE_FRAGMENT_BYTE, Some(SendTimestamp::from_ticks(tick_count)), remaining)
            }
            _ => return None,
        };
        let header = Self {
            kind: *RecordKind::ALL.get((fields >> KIND_SHIFT) as usize & 3)?,
            key_hint: KeyHint::new((fields >> KEY_HINT_SHIFT) as u8),
            nonce: fields as u32 % NONCE_COUNT,
            flow_hint: FlowId(fields >> FLOW_HINT_SHIFT).into(),
            fragment: Fragment {
                leg_index: (fields >> LEG_SHIFT) as u8 & 0xf,
                sequence: read_fragment_sequence(body)?,
                predecessor: PredecessorCode(
                    (fields >> PREDECESSOR_SHIFT) as u8 & MAX_PREDECESSOR_CODE,
                ),
                index: index_byte >> 1,
                is_last: index_byte & 1 == 1,
                is_exclusive: fields & EXCLUSIVE_FLAG != 0,
                timestamp,
            },
        };
        Some((header, remaining))
    }
}

#[cfg(test)]
mod tests {
    use flatwire_model::envelope::compute_fragment_key;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn every_header_has_one_encoding(bytes: [u8; MAX_HEADER_BYTES]) {
            let Some((header, remaining)) = Header::decode(&bytes) else { return Ok(()) };
            prop_assert_eq!([&header.encode(), remaining].concat(), bytes);
            prop_assert_eq!(FlowHint::read(&bytes), Some(header.flow_hint));
        }

        #[test]
        fn a_predecessor_code_overstates_nothing(distance: u8, gap_ns: u64, shift in 0..64) {
            let code = PredecessorCode::new(distance, gap_ns >> shift);
            prop_assert!(code.0 <= MAX_PREDECESSOR_CODE && code.get_gap_ns() <= gap_ns >> shift);
            prop_assert!((distance.min(1)..=distance).contains(&code.get_distance()));
        }

        #[test]
        fn the_fragment_key_covers_the_fields_that_all_routes_share(bytes: [u8; MAX_HEADER_BYTES]) {
            let describe = |bytes: &[u8; MAX_HEADER_BYTES]| {
                let (Header { flow_hint, fragment, .. }, _) = Header::decode(bytes)?;
                let predecessor = PredecessorCode::default();
                Some((flow_hint, Fragment { predecessor, is_exclusive: false, timestamp: None, ..fragment }))
            };
            for bit_index in 0..MAX_HEADER_BYTES * 8 {
                let mut other = bytes;
                other[bit_index / 8] ^= 1 << (bit_index % 8);
                let is_same_key = compute_fragment_key(&bytes) == compute_fragment_key(&other);
                if let Some((expected, actual)) = describe(&bytes).zip(describe(&other)) {
                    prop_assert_eq!(is_same_key, expected == actual);
                }
            }
        }
    }
}
