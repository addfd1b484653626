//! The plaintext of a cell: a send delay, then segments of five byte streams, then padding.

use flatwire_crypto::TAG_BYTES;
use flatwire_model::{CELL_OVERHEAD_BYTES, MAX_CELL_BYTES, NS_PER_US};

use super::record::RECORD_CAPACITY_BYTES;
use super::timeline::Timeline;
use super::{Malformed, read_array};

/// Size of the cleartext cell index.
pub(crate) const INDEX_BYTES: usize = 8;
/// Size of a segment header.
pub(crate) const SEGMENT_HEADER_BYTES: usize = 3;
/// The first send delay codes are fine steps, for a timely slot. The others are coarse steps up to
/// the catch-up limit, so that a neighbor does not take a stalled sender for a slow link.
const FINE_CODE_COUNT: u64 = 128;
const FINE_STEP_NS: u64 = 8 * NS_PER_US;
const COARSE_STEP_NS: u64 = 400 * NS_PER_US;
/// A segment header is `(length * 4 + kind) * CONTINUATION_RADIX + continuation_length`. Bit fields
/// for a jumbo cell would need a fourth byte.
const CONTINUATION_RADIX: usize = 464;
/// The continuation length that marks a timeline. No record is that long.
const TIMELINE_MARKER: usize = CONTINUATION_RADIX - 1;
/// The values of `kind`, which are the first streams.
const KIND_COUNT: usize = 4;
/// With this `kind`, [`TIMELINE_MARKER`] marks a bulk segment, whose data starts with its continuation length.
const BULK_KIND: usize = 1;
const BULK_PREFIX_BYTES: usize = size_of::<u16>();

const _: () = assert!(RECORD_CAPACITY_BYTES < TIMELINE_MARKER);
const _: () = assert!(MAX_CELL_BYTES as usize * KIND_COUNT * CONTINUATION_RADIX < 1 << 24);
// The overhead includes the guaranteed segment's header. The other segments pay for their own.
const _: () = assert!(CELL_OVERHEAD_BYTES == INDEX_BYTES + 1 + SEGMENT_HEADER_BYTES + TAG_BYTES);

/// A sequence of records that continues from cell to cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stream {
    Control,
    Guaranteed,
    /// Overdue and retransmitted guaranteed records.
    Spare,
    /// Spare copies.
    Copy,
    /// Bulk records. In a stream of their own, one in progress delays no other record.
    Bulk,
}

impl Stream {
    pub(crate) const ALL: [Self; 5] =
        [Self::Control, Self::Guaranteed, Self::Spare, Self::Copy, Self::Bulk];

    /// Returns the bytes of a segment that precede its records.
    fn get_header_bytes(self) -> usize {
        SEGMENT_HEADER_BYTES + if self == Self::Bulk { BULK_PREFIX_BYTES } else { 0 }
    }
}

/// A contiguous part of a cell.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Segment<'a> {
    /// `None` for a timeline announcement.
    pub stream: Option<Stream>,
    /// Bytes of a record that started in an earlier segment.
    pub continuation: &'a [u8],
    /// Bytes from the first record boundary on.
    pub content: &'a [u8],
}

/// Removes the send delay from `plaintext`: a lower bound of send time less slot time.
pub(crate) fn read_send_delay_ns(plaintext: &mut &[u8]) -> Result<u64, Malformed> {
    let [code] = read_array(plaintext)?.map(u64::from);
    let fine_count = code.min(FINE_CODE_COUNT);
    Ok(fine_count * FINE_STEP_NS + (code - fine_count) * COARSE_STEP_NS)
}

fn encode_send_delay(send_delay_ns: u64) -> u8 {
    let fine_count = (send_delay_ns / FINE_STEP_NS).min(FINE_CODE_COUNT);
    let coarse_count = (send_delay_ns - fine_count * FINE_STEP_NS) / COARSE_STEP_NS;
    u8::try_from(fine_count + coarse_count).unwrap_or(u8::MAX)
}

/// Removes the next segment from `plaintext`. Returns `None` at the padding.
pub(crate) fn read_segment<'a>(plaintext: &mut &'a [u8]) -> Result<Option<Segment<'a>>, Malformed> {
    let Ok([high, middle, low]) = read_array(plaintext) else { return Ok(None) };
    let header = u32::from_be_bytes([0, high, middle, low]) as usize;
    if header == 0 {
        return Ok(None);
    }
    let (quotient, continuation_length) =
        (header / CONTINUATION_RADIX, header % CONTINUATION_RADIX);
    let mut bytes = plaintext.split_off(..quotient / KIND_COUNT).ok_or(Malformed)?;
    let (stream, continuation_length) = match (quotient % KIND_COUNT, continuation_length) {
        (BULK_KIND, TIMELINE_MARKER) => {
            (Some(Stream::Bulk), u16::from_be_bytes(read_array(&mut bytes)?).into())
        }
        (_, TIMELINE_MARKER) => (None, 0),
        (kind, _) => (Some(Stream::ALL[kind]), continuation_length),
    };
    let (continuation, content) = bytes.split_at_checked(continuation_length).ok_or(Malformed)?;
    Ok(Some(Segment { stream, continuation, content }))
}

/// Appends segments to a cell's plaintext.
pub(crate) struct CellWriter<'a> {
    remaining: &'a mut [u8],
}

impl<'a> CellWriter<'a> {
    /// Pads `plaintext` and writes the send delay, rounded down.
    pub(crate) fn new(plaintext: &'a mut [u8], send_delay_ns: u64) -> Self {
        plaintext.fill(0);
        plaintext[0] = encode_send_delay(send_delay_ns);
        Self { remaining: &mut plaintext[1..] }
    }

    /// Writes a timeline segment and returns its size with the header.
    pub(crate) fn write_timeline(&mut self, timeline: &Timeline) -> usize {
        let bytes = timeline.encode();
        self.get_segment_buffer(usize::MAX)[..bytes.len()].copy_from_slice(&bytes);
        self.commit_segment(Stream::Control, bytes.len(), TIMELINE_MARKER)
    }

    /// Ends the padding with `salt`, if there is room after the zeros that end the segments. Only
    /// equal plaintexts give equal ciphertexts when a restored memory snapshot repeats a cell index,
    /// so without a salt an observer would recognize the cells that were idle both times.
    pub(crate) fn write_salt(self, salt: u64) {
        let padding = self.remaining.get_mut(SEGMENT_HEADER_BYTES..).unwrap_or_default();
        if let Some(bytes) = padding.last_chunk_mut() {
            *bytes = salt.to_be_bytes();
        }
    }

    /// Returns the space for the next segment's bytes, if the segment and its header may take at
    /// most `limit_bytes`.
    pub(crate) fn get_segment_buffer(&mut self, limit_bytes: usize) -> &mut [u8] {
        self.get_stream_buffer(Stream::Control, limit_bytes)
    }

    /// Like [`Self::get_segment_buffer`], for a `stream` whose header may be longer.
    pub(crate) fn get_stream_buffer(&mut self, stream: Stream, limit_bytes: usize) -> &mut [u8] {
        let end = self.remaining.len().min(limit_bytes);
        self.remaining.get_mut(stream.get_header_bytes()..end).unwrap_or_default()
    }

    /// Completes a segment of `length` bytes, of which the first `continuation_length` continue a
    /// record, and returns its size with the header. An empty segment takes no space.
    pub(crate) fn commit_segment(
        &mut self,
        stream: Stream,
        length: usize,
        continuation_length: usize,
    ) -> usize {
        if length == 0 {
            return 0;
        }
        let total_bytes = stream.get_header_bytes() + length;
        let (segment, remaining) = std::mem::take(&mut self.remaining).split_at_mut(total_bytes);
        let (kind, continuation_length) = if stream == Stream::Bulk {
            segment[SEGMENT_HEADER_BYTES..][..BULK_PREFIX_BYTES]
                .copy_from_slice(&(continuation_length as u16).to_be_bytes());
            (BULK_KIND, TIMELINE_MARKER)
        } else {
            (stream as usize, continuation_length)
        };
        let quotient = (total_bytes - SEGMENT_HEADER_BYTES) * KIND_COUNT + kind;
        let header = (quotient * CONTINUATION_RADIX + continuation_length) as u32;
        segment[..SEGMENT_HEADER_BYTES].copy_from_slice(&header.to_be_bytes()[1..]);
        self.remaining = remaining;
        total_bytes
    }
}
