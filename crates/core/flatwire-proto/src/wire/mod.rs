//! Encoding and decoding of everything that crosses a link.

pub(crate) mod cell;
pub(crate) mod copy_route;
pub(crate) mod link_message;
pub(crate) mod record;
pub(crate) mod timeline;

/// Limit of every time, offset and cell index from a neighbor, so that their sums cannot overflow.
pub(crate) const MAX_WIRE_VALUE: u64 = 1 << 60;

/// Authenticated bytes violate the wire format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

/// Removes the first `N` bytes from `input`.
fn read_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], Malformed> {
    let (head, tail) = input.split_first_chunk().ok_or(Malformed)?;
    *input = tail;
    Ok(*head)
}

/// Removes a big-endian integer of at most [`MAX_WIRE_VALUE`] from `input`.
fn read_bounded_u64(input: &mut &[u8]) -> Result<u64, Malformed> {
    let value = u64::from_be_bytes(read_array(input)?);
    if value <= MAX_WIRE_VALUE { Ok(value) } else { Err(Malformed) }
}
