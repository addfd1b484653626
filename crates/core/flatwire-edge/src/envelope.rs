//! The clear header of a sealed fragment. `docs/message-format.md` has the layout.

use flatwire_crypto::TAG_BYTES;
use flatwire_model::envelope::ENVELOPE_BYTES;
use flatwire_model::{FlowId, NS_PER_MS, NS_PER_US, RelayId};

pub(crate) const HEADER_BYTES: usize = 19;
const _: () = assert!(HEADER_BYTES + TAG_BYTES == ENVELOPE_BYTES);
const _: () = assert!(
    flatwire_model::MAX_RELAY_COUNT <= 1 << 12 && flatwire_model::MAX_DESTINATION_COUNT <= 1 << 4
);

/// The bit of the nonce field that holds [`Fragment::is_exclusive`]. No nonce has it.
pub(crate) const EXCLUSIVE_FLAG: u32 = 1 << 30;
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

/// The low 20 bits of a [`FlowId`]. The whole identifier is authenticated, which distinguishes the
/// flows that share a hint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FlowHint(u32);

impl FlowHint {
    pub(crate) fn to_index(self) -> usize {
        self.0 as usize
    }

    /// Reads the hint from the header of a record's `body`.
    pub(crate) fn read(body: &[u8]) -> Option<Self> {
        Some(FlowId(u64::from_be_bytes(*body.first_chunk()?) >> 24).into())
    }
}

impl From<FlowId> for FlowHint {
    fn from(flow: FlowId) -> Self {
        Self(flow.0 as u32 & 0xf_ffff)
    }
}

/// The position of a fragment within its flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub leg_index: u8,
    pub sequence: u64,
    pub predecessor: PredecessorCode,
    pub index: u8,
    pub is_last: bool,
    /// Whether no ingress sends the message to the destination's other home.
    pub is_exclusive: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub ingress: RelayId,
    pub key_id: u8,
    pub nonce: u32,
    pub flow_hint: FlowHint,
    pub fragment: Fragment,
}

impl Header {
    pub(crate) fn encode(&self) -> [u8; HEADER_BYTES] {
        let fragment = &self.fragment;
        let fields = u64::from(self.ingress.0) << 44
            | u64::from(self.key_id) << 36
            | u64::from(self.flow_hint.0) << 16
            | u64::from(fragment.leg_index) << 12
            | u64::from(fragment.predecessor.0) << 7
            | u64::from(fragment.index) << 1
            | u64::from(fragment.is_last);
        let mut bytes = [0; HEADER_BYTES];
        bytes[..7].copy_from_slice(&fields.to_be_bytes()[1..]);
        let nonce_field = self.nonce | if fragment.is_exclusive { EXCLUSIVE_FLAG } else { 0 };
        bytes[7..11].copy_from_slice(&nonce_field.to_be_bytes());
        bytes[11..].copy_from_slice(&fragment.sequence.to_be_bytes());
        bytes
    }

    pub(crate) fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let read_word =
            |offset: usize| u64::from_be_bytes(std::array::from_fn(|index| bytes[offset + index]));
        let fields = read_word(0) >> 8;
        Self {
            ingress: RelayId((fields >> 44) as u16),
            key_id: (fields >> 36) as u8,
            nonce: read_word(3) as u32 & !EXCLUSIVE_FLAG,
            flow_hint: FlowId(fields >> 16).into(),
            fragment: Fragment {
                leg_index: (fields >> 12) as u8 & 0xf,
                sequence: read_word(11),
                predecessor: PredecessorCode((fields >> 7) as u8 & MAX_PREDECESSOR_CODE),
                index: (fields >> 1) as u8 & 0x3f,
                is_last: fields & 1 == 1,
                is_exclusive: read_word(3) as u32 & EXCLUSIVE_FLAG != 0,
            },
        }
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
        fn every_header_has_one_encoding(bytes: [u8; HEADER_BYTES]) {
            prop_assert_eq!(Header::decode(&bytes).encode(), bytes);
            prop_assert_eq!(FlowHint::read(&bytes), Some(Header::decode(&bytes).flow_hint));
        }

        #[test]
        fn a_predecessor_code_overstates_nothing(distance: u8, gap_ns: u64, shift in 0..64) {
            let code = PredecessorCode::new(distance, gap_ns >> shift);
            prop_assert!(code.0 <= MAX_PREDECESSOR_CODE && code.get_gap_ns() <= gap_ns >> shift);
            prop_assert!((distance.min(1)..=distance).contains(&code.get_distance()));
        }

        #[test]
        fn the_fragment_key_covers_the_fields_that_all_routes_share(bytes: [u8; HEADER_BYTES]) {
            let describe = |bytes: &[u8; HEADER_BYTES]| {
                let Header { flow_hint, fragment, .. } = Header::decode(bytes);
                let predecessor = PredecessorCode::default();
                (flow_hint, Fragment { predecessor, is_exclusive: false, ..fragment })
            };
            for bit_index in 0..HEADER_BYTES * 8 {
                let mut other = bytes;
                other[bit_index / 8] ^= 1 << (bit_index % 8);
                let is_same_key = compute_fragment_key(&bytes) == compute_fragment_key(&other);
                prop_assert_eq!(is_same_key, describe(&bytes) == describe(&other));
            }
        }
    }
}
