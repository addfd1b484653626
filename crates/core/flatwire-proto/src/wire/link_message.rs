//! Messages between neighbors. They travel as records at the head of the control stream.

use std::ops::Range;

use arrayvec::ArrayVec;

use super::{MAX_WIRE_VALUE, Malformed, read_array, read_bounded_u64};
use crate::clock_filter::CorrectionSums;
use crate::key_exchange::{HANDSHAKE_MESSAGE_BYTES, HandshakeMessage};
use crate::route_source::KnownRevision;

const TYPE_STATUS: u8 = 0;
const TYPE_RETRANSMIT: u8 = 1;
const TYPE_HANDSHAKE: u8 = 2;
const TYPE_REKEY_REQUEST: u8 = 3;
const FLAG_RECEIVING: u8 = 1;
const FLAG_DELAYED: u8 = 2;
const FLAG_INTERRUPTED: u8 = 4;
/// The bits of the flags from this one up hold the hop count of the known revision.
const HOP_COUNT_SHIFT: u32 = 3;

/// A relay's feedback on the cells that it receives from the neighbor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Status {
    /// Cells arrive, and a status has arrived, so that ages can be computed.
    pub is_receiving: bool,
    /// The cells exceed the latency limit.
    pub is_delayed: bool,
    /// The next cell is overdue.
    pub is_interrupted: bool,
    /// The filtered minimum of arrival time less send time, each on its own relay's clock.
    pub offset_ns: i64,
    pub corrections: CorrectionSums,
    /// No cell below this index will be requested again.
    pub acknowledged_cell_index: u64,
    /// The highest revision of the circuit table that the relay knows of.
    pub known_revision: KnownRevision,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum LinkMessage {
    Status(Status),
    /// Requests the records that these cell indices touched.
    Retransmit(Range<u64>),
    Handshake(HandshakeMessage),
    /// The responder's network version has replaced the static key that the initiator used.
    RekeyRequest,
}

impl LinkMessage {
    pub(crate) fn encode(&self) -> ArrayVec<u8, { 1 + HANDSHAKE_MESSAGE_BYTES }> {
        let mut output = ArrayVec::new();
        match self {
            Self::Status(status) => {
                let flags = (u8::from(status.is_receiving) * FLAG_RECEIVING)
                    | (u8::from(status.is_delayed) * FLAG_DELAYED)
                    | (u8::from(status.is_interrupted) * FLAG_INTERRUPTED)
                    | (status.known_revision.hop_count << HOP_COUNT_SHIFT);
                output.extend([TYPE_STATUS, flags]);
                output.extend(status.offset_ns.to_be_bytes());
                output.extend(status.acknowledged_cell_index.to_be_bytes());
                output.extend(status.known_revision.number.to_be_bytes());
                output.extend(status.corrections.stated_us.to_be_bytes());
                output.extend(status.corrections.echoed_us.to_be_bytes());
            }
            Self::Retransmit(cells) => {
                // Only the newest cells of a longer range can still be in the neighbor's history.
                let cell_count = u16::try_from(cells.end - cells.start).unwrap_or(u16::MAX);
                output.push(TYPE_RETRANSMIT);
                output.extend(cells.end.to_be_bytes());
                output.extend(cell_count.to_be_bytes());
            }
            Self::Handshake(message) => {
                output.push(TYPE_HANDSHAKE);
                output.extend(*message);
            }
            Self::RekeyRequest => output.push(TYPE_REKEY_REQUEST),
        }
        output
    }

    pub(crate) fn decode(mut input: &[u8]) -> Result<Self, Malformed> {
        let input = &mut input;
        let message = match read_array(input)? {
            [TYPE_STATUS] => {
                let [flags] = read_array(input)?;
                let offset_ns = i64::from_be_bytes(read_array(input)?);
                let hop_count = flags >> HOP_COUNT_SHIFT;
                if usize::from(hop_count) > flatwire_model::MAX_HOP_COUNT
                    || offset_ns.unsigned_abs() > MAX_WIRE_VALUE
                {
                    return Err(Malformed);
                }
                let acknowledged_cell_index = read_bounded_u64(input)?;
                Self::Status(Status {
                    is_receiving: flags & FLAG_RECEIVING != 0,
                    is_delayed: flags & FLAG_DELAYED != 0,
                    is_interrupted: flags & FLAG_INTERRUPTED != 0,
                    offset_ns,
                    acknowledged_cell_index,
                    known_revision: KnownRevision {
                        number: u32::from_be_bytes(read_array(input)?),
                        hop_count,
                    },
                    corrections: CorrectionSums {
                        stated_us: u32::from_be_bytes(read_array(input)?),
                        echoed_us: u32::from_be_bytes(read_array(input)?),
                    },
                })
            }
            [TYPE_RETRANSMIT] => {
                let end = read_bounded_u64(input)?;
                let cell_count = u16::from_be_bytes(read_array(input)?);
                Self::Retransmit(end.checked_sub(cell_count.into()).ok_or(Malformed)?..end)
            }
            [TYPE_HANDSHAKE] => Self::Handshake(read_array(input)?),
            [TYPE_REKEY_REQUEST] => Self::RekeyRequest,
            _ => return Err(Malformed),
        };
        if input.is_empty() { Ok(message) } else { Err(Malformed) }
    }
}
