//! The few fields of a GOOSE frame that identify its control block and state.

use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::time::Duration;

use flatwire_flow::goose::{
    CONTROL_BLOCK_REFERENCE_TAG, DATA_TAG, STATE_NUMBER_TAG, STATE_TIME_TAG, decode_unsigned,
    find_pdu_fields, split_header, take_element,
};
use macaddr::MacAddr6;

const TIME_TO_LIVE_TAG: u8 = 0x81;

/// The origin of a sequence of states. It displays as the addresses that identify the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct ControlBlock {
    pub group: [u8; 6],
    pub publisher: [u8; 6],
    application_id: u16,
    reference_hash: Option<u64>,
}

impl fmt::Display for ControlBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (publisher, group) = (format_address(self.publisher), format_address(self.group));
        write!(formatter, "{publisher} (group {group}, APPID {:#06x})", self.application_id)
    }
}

pub(super) fn format_address(address: [u8; 6]) -> String {
    MacAddr6::from(address).to_string().to_lowercase()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FrameSummary {
    pub control_block: ControlBlock,
    /// Equal for the repeats of one state. Covers all bytes of a malformed or encrypted PDU.
    pub state_hash: u64,
}

/// Returns `None` unless the EtherType after any VLAN and HSR tags is that of GOOSE.
pub(super) fn parse_frame(frame: &[u8]) -> Option<FrameSummary> {
    let [group, publisher, ..] = *frame.as_chunks().0 else { return None };
    let (application_id, rest) = split_header(frame)?;
    let (reference_hash, state_hash) = find_pdu_fields(rest).and_then(hash_pdu).unzip();
    let state_hash =
        state_hash.unwrap_or_else(|| BuildHasherDefault::<DefaultHasher>::new().hash_one(rest));
    let control_block = ControlBlock { group, publisher, application_id, reference_hash };
    Some(FrameSummary { control_block, state_hash })
}

/// Returns `gocbRef`, unless the PDU of `frame` is malformed or encrypted.
pub(super) fn parse_reference(frame: &[u8]) -> Option<&[u8]> {
    find_field(frame, CONTROL_BLOCK_REFERENCE_TAG)
}

fn find_field(frame: &[u8], expected_tag: u8) -> Option<&[u8]> {
    let mut fields = find_pdu_fields(split_header(frame)?.1)?;
    std::iter::from_fn(|| take_element(&mut fields))
        .find_map(|(tag, value)| (tag == expected_tag).then_some(value))
}

/// Returns `timeAllowedToLive`, within which the publisher of `frame` sends its next one.
pub(super) fn parse_time_to_live(frame: &[u8]) -> Option<Duration> {
    let value = find_field(frame, TIME_TO_LIVE_TAG)?;
    Some(Duration::from_millis(decode_unsigned(value)?.into()))
}

/// Returns the hashes of the control block's reference and of its state.
fn hash_pdu(mut fields: &[u8]) -> Option<(u64, u64)> {
    let (mut reference, mut state) = (DefaultHasher::new(), DefaultHasher::new());
    let mut has_state_number = false;
    while !fields.is_empty() {
        let (tag, value) = take_element(&mut fields)?;
        has_state_number |= tag == STATE_NUMBER_TAG;
        match tag {
            CONTROL_BLOCK_REFERENCE_TAG => value.hash(&mut reference),
            STATE_TIME_TAG | STATE_NUMBER_TAG | DATA_TAG => value.hash(&mut state),
            _ => {}
        }
    }
    has_state_number.then(|| (reference.finish(), state.finish()))
}

/// The fuzz target: a VLAN tag changes nothing that is parsed from `frame`.
#[cfg(any(test, fuzzing))]
pub fn fuzz_goose_frame(frame: &[u8]) {
    let (addresses, body) = frame.split_at(frame.len().min(super::ADDRESS_BYTES));
    let tagged_frame = [addresses, &[0x81, 0, 0, 7], body].concat();
    assert_eq!(parse_frame(frame), parse_frame(&tagged_frame));
    assert_eq!(parse_time_to_live(frame), parse_time_to_live(&tagged_frame));
    let parse_identity = flatwire_flow::goose::FrameIdentity::parse;
    assert_eq!(parse_identity(frame), parse_identity(&tagged_frame));
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub(crate) fn build_frame(publisher: u8, reference: u8, state: u8, repeat: u8) -> Vec<u8> {
        let header =
            [1, 0x0c, 0xcd, 1, 0, 1, 2, 0, 0, 0, 0, publisher, 0x88, 0xb8, 0, 3, 0, 23, 0, 0, 0, 0];
        let pdu =
            [0x61, 0x81, 12, 0x80, 1, reference, 0x81, 1, repeat, 0x85, 1, state, 0x86, 1, repeat];
        [&header[..], &pdu].concat()
    }

    #[test]
    fn repeats_share_a_state_and_references_separate_control_blocks() {
        let parse = |reference, state, repeat| {
            parse_frame(&build_frame(1, reference, state, repeat)).unwrap()
        };
        assert_eq!(parse(1, 1, 0), parse(1, 1, 1));
        assert_eq!(parse(1, 1, 0).control_block, parse(1, 2, 0).control_block);
        assert_ne!(parse(1, 1, 0).state_hash, parse(1, 2, 0).state_hash);
        assert_ne!(parse(1, 1, 0).control_block, parse(2, 1, 0).control_block);
        let expected = "02:00:00:00:00:01 (group 01:0c:cd:01:00:01, APPID 0x0003)";
        assert_eq!(parse(1, 1, 0).control_block.to_string(), expected);
    }

    #[test]
    fn truncated_pdu_is_goose_without_a_reference() {
        let frame = build_frame(1, 1, 1, 0);
        for length in 0..frame.len() {
            fuzz_goose_frame(&frame[..length]);
            let summary = parse_frame(&frame[..length]);
            let reference_hash = summary.map(|summary| summary.control_block.reference_hash);
            assert_eq!(reference_hash, (length >= 16).then_some(None));
        }
    }
}
