//! Records: a 2-byte prefix (kind, hop count, body length), a fixed header, a path and a body.

use std::ops::Range;

use arrayvec::ArrayVec;
use flatwire_model::timing::{MAX_BOUND_NS, SLACK_QUANTUM_NS};
use flatwire_model::{
    AgeExcess, ControlPriority, HOP_ENTRY_BYTES, MAX_HOP_COUNT, MAX_RECORD_BODY_BYTES,
    MAX_RECORD_BYTES, NS_PER_US, RECORD_HEADER_BYTES,
};

use super::copy_route::{CopyRoute, FIXED_BYTES, MAX_ROUTE_BYTES};
use super::{Malformed, read_array};

const PREFIX_BYTES: usize = 2;
const TIMING_BYTES: usize = RECORD_HEADER_BYTES - PREFIX_BYTES;
const KIND_GUARANTEED: usize = 0;
const KIND_CONTROL: usize = 1;
/// With a hop count, this is a bulk record whose path is one hop shorter.
const KIND_LINK: usize = 2;
const KIND_COPY: usize = 3;
/// In the hop count of a guaranteed record: its route comes from a stored circuit table.
const STORED_FLAG: usize = 16;
const TIME_FIELD_BITS: u32 = 20;
const MAX_TIME_QUANTA: i64 = (1 << (TIME_FIELD_BITS - 1)) - 1;
const MIN_TIME_QUANTA: i64 = -MAX_TIME_QUANTA - 1;
/// The values of the age field below this one hold an imprecise age, counted from [`MIN_TIME_QUANTA`].
const MIN_AGE_QUANTA: i64 = -(1 << 14);
const IMPRECISE_QUANTUM_NS: i64 = 2 * QUANTUM_NS;
/// The first of those values are ages with an unknown excess. An age is negative in a late slot.
const UNKNOWN_EXCESS_AGES: Range<i64> = -(1 << 13)..(1 << 18) - (1 << 13);
/// The others are one such range of ages for each step of the excess.
const KNOWN_EXCESS_AGES: Range<i64> = -(1 << 11)..(1 << 13) - (1 << 11);
const EXCESS_STEP_NS: u64 = 500 * NS_PER_US;
const UNKNOWN_EXCESS_CODE_COUNT: i64 = UNKNOWN_EXCESS_AGES.end - UNKNOWN_EXCESS_AGES.start;
const KNOWN_EXCESS_CODE_COUNT: i64 = KNOWN_EXCESS_AGES.end - KNOWN_EXCESS_AGES.start;
const QUANTUM_NS: i64 = SLACK_QUANTUM_NS as i64;
/// Marks a record of a stored route as outdated. No hop deadline is that far ahead.
pub(crate) const OUTDATED_SLACK_NS: i64 = MAX_TIME_QUANTA * QUANTUM_NS;

const _: () = assert!(MAX_HOP_COUNT <= STORED_FLAG);
const _: () = assert!(MAX_RECORD_BYTES <= RECORD_CAPACITY_BYTES);
const _: () = assert!(UNKNOWN_EXCESS_AGES.end * IMPRECISE_QUANTUM_NS > MAX_BOUND_NS as i64);

/// The size of the largest spare copy, which exceeds that of a guaranteed record.
pub(crate) const RECORD_CAPACITY_BYTES: usize =
    RECORD_HEADER_BYTES + MAX_ROUTE_BYTES + MAX_RECORD_BODY_BYTES;

/// An encoded record.
pub(crate) type RecordBytes = ArrayVec<u8, RECORD_CAPACITY_BYTES>;

/// The times of a guaranteed record, relative to the slot that carries its first byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Timing {
    /// The hop deadline less the slot time. In a spare copy, the age at which it is dropped.
    pub slack_ns: i64,
    /// An upper bound of the message's age, or `None` if it is unknown or above every bound.
    pub age_ns: Option<i64>,
    pub age_excess: AgeExcess,
}

impl Timing {
    /// Overwrites the times of an encoded guaranteed record or spare copy. Both are rounded up.
    pub(crate) fn write_into(self, record: &mut [u8]) {
        record[PREFIX_BYTES..RECORD_HEADER_BYTES].copy_from_slice(&self.encode());
    }

    #[inline]
    fn encode(self) -> [u8; TIMING_BYTES] {
        let quantize = |time_ns: i64| (time_ns + QUANTUM_NS - 1).div_euclid(QUANTUM_NS);
        let to_field = |quanta: i64| {
            quanta.clamp(MIN_TIME_QUANTA, MAX_TIME_QUANTA) & ((1 << TIME_FIELD_BITS) - 1)
        };
        let age = match self.age_ns {
            Some(age_ns) if self.age_excess.is_none() => quantize(age_ns).max(MIN_AGE_QUANTA),
            Some(age_ns) => encode_imprecise_age(age_ns, self.age_excess),
            None => MAX_TIME_QUANTA,
        };
        let [_, _, _, bytes @ ..] =
            (to_field(quantize(self.slack_ns)) << TIME_FIELD_BITS | to_field(age)).to_be_bytes();
        bytes
    }

    fn decode([a, b, c, d, e]: [u8; TIMING_BYTES]) -> Self {
        let fields = i64::from_be_bytes([a, b, c, d, e, 0, 0, 0]);
        let slack = fields >> (64 - TIME_FIELD_BITS);
        let age = fields << TIME_FIELD_BITS >> (64 - TIME_FIELD_BITS);
        let (age_ns, age_excess) = match age {
            MAX_TIME_QUANTA => (None, AgeExcess::UNKNOWN),
            MIN_AGE_QUANTA.. => (Some(age * QUANTUM_NS), AgeExcess::NONE),
            _ => decode_imprecise_age(age),
        };
        Self { slack_ns: slack * QUANTUM_NS, age_ns, age_excess }
    }
}

/// Returns the age field. Both values are rounded up, the excess to unknown if need be.
fn encode_imprecise_age(age_ns: i64, excess: AgeExcess) -> i64 {
    let age = (age_ns + IMPRECISE_QUANTUM_NS - 1).div_euclid(IMPRECISE_QUANTUM_NS);
    let step_index = excess.to_ns().map(|excess_ns| (excess_ns - 1) / EXCESS_STEP_NS);
    let known_field = step_index.filter(|_| KNOWN_EXCESS_AGES.contains(&age)).map(|index| {
        let start = UNKNOWN_EXCESS_CODE_COUNT + index as i64 * KNOWN_EXCESS_CODE_COUNT;
        MIN_TIME_QUANTA + start + age - KNOWN_EXCESS_AGES.start
    });
    match known_field {
        Some(field) if field < MIN_AGE_QUANTA => field,
        _ if age >= UNKNOWN_EXCESS_AGES.end => MAX_TIME_QUANTA,
        _ => MIN_TIME_QUANTA + (age - UNKNOWN_EXCESS_AGES.start).max(0),
    }
}

fn decode_imprecise_age(field: i64) -> (Option<i64>, AgeExcess) {
    let code = field - MIN_TIME_QUANTA - UNKNOWN_EXCESS_CODE_COUNT;
    let (age, excess) = if code < 0 {
        (UNKNOWN_EXCESS_AGES.end + code, AgeExcess::UNKNOWN)
    } else {
        let step_count = (code / KNOWN_EXCESS_CODE_COUNT + 1) as u64;
        let age = KNOWN_EXCESS_AGES.start + code % KNOWN_EXCESS_CODE_COUNT;
        (age, AgeExcess::from_ns(step_count * EXCESS_STEP_NS))
    };
    (Some(age * IMPRECISE_QUANTUM_NS), excess)
}

/// A view of a record. `path` holds the hops after the link that carries the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Record<'a> {
    /// `path` is a sequence of (port, budget index) pairs. `is_stored` is set if the ingress has
    /// the route from its stored circuit table.
    Guaranteed { timing: Timing, is_stored: bool, path: &'a [u8], body: &'a [u8] },
    /// A spare copy.
    Copy { timing: Timing, route: CopyRoute<'a>, body: &'a [u8] },
    /// `path` is a sequence of ports.
    Control { priority: ControlPriority, path: &'a [u8], body: &'a [u8] },
    /// An encoded [`LinkMessage`](super::link_message::LinkMessage).
    Link { body: &'a [u8] },
    /// A fragment of a bulk packet. `path` is a sequence of ports.
    Bulk { path: &'a [u8], body: &'a [u8] },
}

impl<'a> Record<'a> {
    /// Removes one record from `input`. Returns `None`, and leaves `input` unchanged, if the record
    /// is incomplete.
    #[inline(always)]
    pub(crate) fn read_from(input: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        let mut remaining = *input;
        let Ok(prefix) = read_array(&mut remaining) else { return Ok(None) };
        let prefix = usize::from(u16::from_be_bytes(prefix));
        let (kind, hop_count, body_bytes) = (prefix >> 14, prefix >> 9 & 31, prefix & 511);
        let (header_bytes, path_bytes) = match kind {
            _ if body_bytes > MAX_RECORD_BODY_BYTES => return Err(Malformed),
            KIND_GUARANTEED if hop_count & !STORED_FLAG < MAX_HOP_COUNT => {
                (TIMING_BYTES, (hop_count & !STORED_FLAG) * HOP_ENTRY_BYTES)
            }
            KIND_CONTROL => (1, hop_count),
            KIND_COPY if hop_count < MAX_HOP_COUNT => {
                let Some(&flags) = remaining.get(TIMING_BYTES + FIXED_BYTES - 1) else {
                    return Ok(None);
                };
                (TIMING_BYTES + CopyRoute::count_field_bytes(flags)?, hop_count)
            }
            KIND_LINK if hop_count <= MAX_HOP_COUNT => (0, hop_count.saturating_sub(1)),
            _ => return Err(Malformed),
        };
        let Some(bytes) = remaining.split_off(..header_bytes + path_bytes + body_bytes) else {
            return Ok(None);
        };
        *input = remaining;
        let (mut header, bytes) = bytes.split_at(header_bytes);
        let (path, body) = bytes.split_at(path_bytes);
        Ok(Some(match kind {
            KIND_GUARANTEED => {
                let timing = Timing::decode(read_array(&mut header)?);
                Self::Guaranteed { timing, is_stored: hop_count & STORED_FLAG != 0, path, body }
            }
            KIND_CONTROL => {
                let priority = ControlPriority::ALL.get(usize::from(header[0])).ok_or(Malformed)?;
                Self::Control { priority: *priority, path, body }
            }
            KIND_COPY => {
                let timing = Timing::decode(read_array(&mut header)?);
                Self::Copy { timing, route: CopyRoute::decode(header, path)?, body }
            }
            _ if hop_count == 0 => Self::Link { body },
            _ => Self::Bulk { path, body },
        }))
    }

    /// Replaces the content of `output` with this record.
    #[inline(always)]
    pub(crate) fn encode_into(&self, output: &mut RecordBytes) {
        output.clear();
        match *self {
            Self::Guaranteed { timing, is_stored, path, body } => {
                let hop_count = path.len() / HOP_ENTRY_BYTES + usize::from(is_stored) * STORED_FLAG;
                append_parts(output, (KIND_GUARANTEED, hop_count), timing.encode(), path, body);
            }
            Self::Control { priority, path, body } => {
                append_parts(output, (KIND_CONTROL, path.len()), [priority as u8], path, body);
            }
            Self::Copy { timing, route, body } => {
                let fields = route.encode();
                append_parts(output, (KIND_COPY, route.path.len()), timing.encode(), &fields, body);
            }
            Self::Link { body } => append_parts(output, (KIND_LINK, 0), [], &[], body),
            Self::Bulk { path, body } => {
                append_parts(output, (KIND_LINK, path.len() + 1), [], path, body);
            }
        }
    }
}

/// Appends a record. The constant length of `header` saves a `memcpy` call.
fn append_parts<const HEADER_BYTES: usize>(
    output: &mut RecordBytes,
    (kind, hop_count): (usize, usize),
    header: [u8; HEADER_BYTES],
    path: &[u8],
    body: &[u8],
) {
    let prefix = ((kind << 14 | hop_count << 9 | body.len()) as u16).to_be_bytes();
    (output.try_extend_from_slice(&prefix))
        .and_then(|()| output.try_extend_from_slice(&header))
        .and_then(|()| output.try_extend_from_slice(path))
        .and_then(|()| output.try_extend_from_slice(body))
        .expect("path and body are within their limits");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_and_excess_are_rounded_up_by_less_than_a_step() {
        let ages_ns = (-100_000_000..MAX_BOUND_NS as i64).step_by(997_003);
        let excesses_ns = [0, 1, 500_000, 500_001, 15_000_000, 15_000_001, u64::MAX];
        for age_ns in ages_ns {
            for age_excess in excesses_ns.map(AgeExcess::from_ns) {
                let timing = Timing { slack_ns: 0, age_ns: Some(age_ns), age_excess };
                let decoded = Timing::decode(timing.encode());
                let error_ns = decoded.age_ns.unwrap() - age_ns;
                assert!((0..IMPRECISE_QUANTUM_NS).contains(&error_ns), "{timing:?}");
                let is_in_range = (-32_000_000..98_000_000).contains(&age_ns)
                    && age_excess <= AgeExcess::from_ns(15_000_000);
                assert!(decoded.age_excess >= age_excess, "{timing:?}");
                assert!(
                    !is_in_range || decoded.age_excess < age_excess.add_ns(EXCESS_STEP_NS),
                    "{timing:?}"
                );
            }
        }
    }
}
