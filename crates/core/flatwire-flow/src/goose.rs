//! The layout of a GOOSE frame, as far as gateways and the event log read it.

use std::fmt;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHasher;

/// The BER tag of `gocbRef`.
pub const CONTROL_BLOCK_REFERENCE_TAG: u8 = 0x80;
/// The BER tag of `stNum`.
pub const STATE_NUMBER_TAG: u8 = 0x85;
const SEQUENCE_NUMBER_TAG: u8 = 0x86;
/// The BER tag of `t`, the time of the latest change of state.
pub const STATE_TIME_TAG: u8 = 0x84;
/// The BER tag of `allData`.
pub const DATA_TAG: u8 = 0xab;
/// The BER tag of `simulation`, which edition 1 calls `test`.
const SIMULATION_TAG: u8 = 0x87;
/// The S bit in the first byte of the reserved fields, which edition 2 sets along with it.
const SIMULATION_BIT: u8 = 0x80;
const PDU_TAG: u8 = 0x61;
/// The size of the destination and source addresses.
pub const ADDRESS_BYTES: usize = 12;
/// The size of the length and the two reserved fields that follow the APPID.
const HEADER_REST_BYTES: usize = 6;
/// The limit of IEC 61850-8-1 on `gocbRef`.
const MAX_REFERENCE_BYTES: usize = 129;

/// Returns the APPID and the bytes after it, if the EtherType after any VLAN and HSR tags is GOOSE.
pub fn split_header(frame: &[u8]) -> Option<(u16, &[u8])> {
    let mut rest = frame.get(ADDRESS_BYTES..)?;
    loop {
        rest = match rest {
            [0x88, 0xb8, high, low, rest @ ..] => {
                return Some((u16::from_be_bytes([*high, *low]), rest));
            }
            [0x81 | 0x91, 0x00, _, _, rest @ ..] | [0x88, 0xa8, _, _, rest @ ..] => rest,
            [0x89, 0x2f, _, _, _, _, rest @ ..] => rest,
            _ => return None,
        };
    }
}

/// Returns the BER elements of the PDU in `body`, which are the bytes after the APPID.
pub fn find_pdu_fields(body: &[u8]) -> Option<&[u8]> {
    let (tag, fields) = take_element(&mut body.get(HEADER_REST_BYTES..)?)?;
    (tag == PDU_TAG).then_some(fields)
}

/// Removes one BER element from `input`, and returns its tag and value.
pub fn take_element<'a>(input: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (tag, length, rest) = match **input {
        [tag, length @ ..=0x7f, ref rest @ ..] | [tag, 0x81, length, ref rest @ ..] => {
            (tag, length.into(), rest)
        }
        [tag, 0x82, high, low, ref rest @ ..] => (tag, u16::from_be_bytes([high, low]), rest),
        _ => return None,
    };
    let (value, rest) = rest.split_at_checked(length.into())?;
    *input = rest;
    Some((tag, value))
}

/// The fields that identify one frame in a capture or in a device's own log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FrameIdentity {
    /// `gocbRef`.
    pub control_block: String,
    /// `stNum`.
    pub state_number: u32,
    /// `sqNum`.
    pub sequence_number: u32,
    /// Whether a test set or an IED in simulation has marked the frame as its own.
    pub is_simulated: bool,
    /// Equal for the frames of one control block from one source, simulated or not.
    pub publisher_hash: u64,
    /// Equal for the frames that repeat one state.
    pub state_hash: u64,
}

impl FrameIdentity {
    /// Returns `None` unless `frame` is GOOSE with an unencrypted PDU. It keeps no data values.
    pub fn parse(frame: &[u8]) -> Option<Self> {
        let (application_id, body) = split_header(frame)?;
        let mut fields = find_pdu_fields(body)?;
        let (mut reference, mut state_number, mut sequence_number) = (None, None, None);
        let mut state = FxHasher::default();
        while let Some((tag, value)) = take_element(&mut fields) {
            match tag {
                CONTROL_BLOCK_REFERENCE_TAG => reference = reference.or(Some(value)),
                STATE_NUMBER_TAG => state_number = state_number.or(Some(value)),
                SEQUENCE_NUMBER_TAG => sequence_number = sequence_number.or(Some(value)),
                STATE_TIME_TAG | DATA_TAG => value.hash(&mut state),
                _ => {}
            }
        }
        let (reference, state_number) = (reference?, decode_unsigned(state_number?)?);
        state_number.hash(&mut state);
        let (is_simulated, mut publisher) = (is_simulated(frame), FxHasher::default());
        (&frame[..ADDRESS_BYTES], application_id, reference, is_simulated).hash(&mut publisher);
        let reference = &reference[..reference.len().min(MAX_REFERENCE_BYTES)];
        Some(Self {
            state_number,
            sequence_number: decode_unsigned(sequence_number?)?,
            control_block: String::from_utf8_lossy(reference).into_owned(),
            is_simulated,
            publisher_hash: publisher.finish(),
            state_hash: state.finish(),
        })
    }
}

impl fmt::Display for FrameIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { control_block, state_number, sequence_number, .. } = self;
        let prefix = if self.is_simulated { "simulated, " } else { "" };
        write!(
            formatter,
            "{prefix}gocbRef {control_block}, stNum {state_number}, sqNum {sequence_number}"
        )
    }
}

/// Returns whether `frame` is GOOSE, and has the S bit or the `simulation` field set.
pub fn is_simulated(frame: &[u8]) -> bool {
    let Some((_, body @ [_, _, reserved, ..])) = split_header(frame) else { return false };
    let mut fields = find_pdu_fields(body).unwrap_or_default();
    reserved & SIMULATION_BIT != 0
        || std::iter::from_fn(|| take_element(&mut fields))
            .any(|(tag, value)| tag == SIMULATION_TAG && value.iter().any(|&byte| byte != 0))
}

/// Returns the value of a BER integer's `bytes`, if it fits.
pub fn decode_unsigned(bytes: &[u8]) -> Option<u32> {
    bytes.iter().try_fold(0u32, |value, &byte| Some(value.checked_mul(256)? | u32::from(byte)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identity_is_read_from_a_tagged_frame_and_from_no_prefix_of_it() {
        let header = [0x81, 0, 0, 7, 0x88, 0xb8, 0, 3, 0, 0, 0, 0, 0, 0];
        let pdu = b"\x61\x12\x80\x03gcb\x81\x01\x09\x85\x05\x00\xff\xff\xff\xff\x86\x01\x02";
        let frame = [&[1; ADDRESS_BYTES][..], &header, pdu].concat();
        let identity = FrameIdentity::parse(&frame).unwrap();
        assert_eq!(identity.to_string(), "gocbRef gcb, stNum 4294967295, sqNum 2");
        assert!((0..frame.len()).all(|length| FrameIdentity::parse(&frame[..length]).is_none()));
        assert_eq!(decode_unsigned(&[1, 0, 0, 0, 0]), None);
    }

    #[test]
    fn simulation_and_data_tell_frames_of_one_state_number_apart() {
        let parse = |reserved, simulation, repeat, data| {
            let header = [0x88, 0xb8, 0, 3, 0, 0, reserved, 0, 0, 0, 0x61, 15, 0x80, 1, b'G'];
            let fields = [0x85, 1, 1, 0x86, 1, repeat, 0x87, 1, simulation, 0xab, 1, data];
            FrameIdentity::parse(&[&[1; ADDRESS_BYTES][..], &header, &fields].concat()).unwrap()
        };
        let (first, repeat) = (parse(0, 0, 0, 0), parse(0, 0, 1, 0));
        assert_eq!(FrameIdentity { sequence_number: 0, ..repeat }, first);
        assert!(!first.is_simulated && parse(0, 0, 1, 1).state_hash != first.state_hash);
        for simulated in [parse(0x80, 0, 0, 0), parse(0, 0xff, 0, 0)] {
            assert_eq!(simulated.to_string(), "simulated, gocbRef G, stNum 1, sqNum 0");
            assert_ne!(simulated.publisher_hash, first.publisher_hash);
        }
    }
}
