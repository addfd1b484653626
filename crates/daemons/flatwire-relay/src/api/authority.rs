//! Makes the `:authority` header of gRPC's C library acceptable to the HTTP/2 server.
//!
//! On a Unix socket that library sends the percent-encoded path, and the server resets a stream whose
//! host has a `%`. The API ignores the header. Its length stays the same, which keeps the HPACK
//! tables of both ends in step.

const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_FRAME_TYPE: u8 = 1;
/// The header's name as an HPACK string without Huffman coding.
const LITERAL_NAME: &[u8] = b"\x0a:authority";
/// In the first byte of a string's length, this value announces further bytes.
const LENGTH_ESCAPE: u8 = 0x7f;

/// The position within a header block.
#[derive(Clone, Copy)]
enum Field {
    Name { matched_bytes: usize },
    Length,
    SecondLengthByte,
    Value { remaining_bytes: usize },
}

impl Field {
    const START: Self = Self::Name { matched_bytes: 0 };

    fn rewrite_byte(self, byte: &mut u8) -> Self {
        match self {
            Self::Name { matched_bytes } if *byte == LITERAL_NAME[matched_bytes] => {
                match matched_bytes + 1 {
                    matched_bytes if matched_bytes == LITERAL_NAME.len() => Self::Length,
                    matched_bytes => Self::Name { matched_bytes },
                }
            }
            Self::Name { .. } => Self::Name { matched_bytes: (*byte == LITERAL_NAME[0]).into() },
            Self::Length if *byte == LENGTH_ESCAPE => Self::SecondLengthByte,
            Self::Length if (1..LENGTH_ESCAPE).contains(byte) => {
                Self::Value { remaining_bytes: (*byte).into() }
            }
            Self::SecondLengthByte if *byte <= LENGTH_ESCAPE => {
                Self::Value { remaining_bytes: (LENGTH_ESCAPE + *byte).into() }
            }
            Self::Length | Self::SecondLengthByte => Self::START,
            Self::Value { remaining_bytes } => {
                if *byte == b'%' {
                    *byte = b'-';
                }
                match remaining_bytes - 1 {
                    0 => Self::START,
                    remaining_bytes => Self::Value { remaining_bytes },
                }
            }
        }
    }
}

/// Follows the frames that a client sends on one connection.
pub(super) struct AuthorityRewriter {
    frame_header: Vec<u8>,
    /// The bytes until the next frame header.
    remaining_bytes: usize,
    /// Set within a `HEADERS` frame.
    field: Option<Field>,
}

impl AuthorityRewriter {
    pub(crate) fn new() -> Self {
        Self { frame_header: Vec::new(), remaining_bytes: PREFACE_BYTES, field: None }
    }

    /// Takes the next `bytes` of the connection.
    pub(crate) fn rewrite_bytes(&mut self, mut bytes: &mut [u8]) {
        loop {
            let (payload, rest) = bytes.split_at_mut(self.remaining_bytes.min(bytes.len()));
            self.remaining_bytes -= payload.len();
            self.field =
                self.field.map(|field| payload.iter_mut().fold(field, Field::rewrite_byte));
            let header_bytes = (FRAME_HEADER_BYTES - self.frame_header.len()).min(rest.len());
            self.frame_header.extend(&rest[..header_bytes]);
            bytes = &mut rest[header_bytes..];
            let [high, middle, low, frame_type, _, _, _, _, _] = self.frame_header[..] else {
                return;
            };
            self.remaining_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
            self.field = (frame_type == HEADERS_FRAME_TYPE).then_some(Field::START);
            self.frame_header.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(frame_type: u8, authority: &str) -> Vec<u8> {
        let length = match authority.len() as u8 {
            length @ ..LENGTH_ESCAPE => vec![length],
            length => vec![LENGTH_ESCAPE, length - LENGTH_ESCAPE],
        };
        let block = [b"\x40", LITERAL_NAME, &length, authority.as_bytes(), b"%"].concat();
        [&[0, 0, block.len() as u8, frame_type, 4, 0, 0, 0, 1], &block[..]].concat()
    }

    #[test]
    fn only_the_authority_changes_for_every_read_size() {
        for path in ["run%2Fapi.sock".to_owned(), "a%2F".repeat(41)] {
            let encode_connection = |authority: &str| {
                let frames = [encode_frame(0, &path), encode_frame(HEADERS_FRAME_TYPE, authority)];
                [vec![b'P'; PREFACE_BYTES], frames.concat(), frames.concat()].concat()
            };
            for read_bytes in 1..300 {
                let (mut bytes, mut rewriter) =
                    (encode_connection(&path), AuthorityRewriter::new());
                bytes.chunks_mut(read_bytes).for_each(|chunk| rewriter.rewrite_bytes(chunk));
                assert_eq!(bytes, encode_connection(&path.replace('%', "-")));
            }
        }
    }
}
