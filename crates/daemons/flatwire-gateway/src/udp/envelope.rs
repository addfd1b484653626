//! The header that tells the clients of one UDP service apart. A service with one client needs none.

use aws_lc_rs::digest::{SHA256, digest};
use flatwire_client::Bytes;

/// A datagram that begins with these bytes always gets a header.
const MAGIC: [u8; 4] = [0xf1, 0xa7, 0xc1, 0x1e];
/// The length of `MAGIC`, a tag and a [`ClientId`].
pub(crate) const HEADER_BYTES: u32 = 13;
const PLAIN_TAG: u8 = 0;
const REQUEST_TAG: u8 = 1;
const REPLY_TAG: u8 = 2;

/// A client of some gateway. Both parts are hashes, so they outlast a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ClientId {
    pub endpoint: u32,
    /// [`PRIMARY_CLIENT`], or the hash of the client's address.
    pub client: u32,
}

/// The client whose datagrams have no header.
pub(super) const PRIMARY_CLIENT: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Envelope {
    /// From and for a primary client.
    Plain,
    /// From this client of the sending gateway.
    Request(u32),
    /// Only for this client.
    Reply(ClientId),
}

impl Envelope {
    pub(super) fn encode(self, datagram: &[u8]) -> Bytes {
        let (tag, ClientId { endpoint, client }) = match self {
            Self::Plain if !datagram.starts_with(&MAGIC) => {
                return Bytes::copy_from_slice(datagram);
            }
            Self::Plain => (PLAIN_TAG, ClientId::default()),
            Self::Request(client) => (REQUEST_TAG, ClientId { endpoint: 0, client }),
            Self::Reply(id) => (REPLY_TAG, id),
        };
        [&MAGIC[..], &[tag], &endpoint.to_be_bytes(), &client.to_be_bytes(), datagram]
            .concat()
            .into()
    }

    /// Returns the envelope and the datagram.
    pub(super) fn decode(message: &[u8]) -> (Self, &[u8]) {
        let split_header = || {
            let (&tag, rest) = message.strip_prefix(&MAGIC)?.split_first()?;
            let (&endpoint, rest) = rest.split_first_chunk()?;
            let (&client, datagram) = rest.split_first_chunk()?;
            let [endpoint, client] = [endpoint, client].map(u32::from_be_bytes);
            let envelope = match tag {
                PLAIN_TAG => Self::Plain,
                REQUEST_TAG => Self::Request(client),
                REPLY_TAG => Self::Reply(ClientId { endpoint, client }),
                _ => return None,
            };
            Some((envelope, datagram))
        };
        split_header().unwrap_or((Self::Plain, message))
    }
}

/// Returns a nonzero hash that is the same on every host and in every release.
pub(super) fn hash_text(text: &str) -> u32 {
    let bytes = *digest(&SHA256, text.as_bytes()).as_ref().first_chunk().expect("it has 32 bytes");
    u32::from_be_bytes(bytes).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_datagram_survives_every_envelope() {
        let reply = Envelope::Reply(ClientId { endpoint: 7, client: 9 });
        let nested = reply.encode(b"value");
        assert_eq!(reply.encode(&[]).len(), HEADER_BYTES as usize);
        for envelope in [Envelope::Plain, Envelope::Request(9), reply] {
            for datagram in (0..=nested.len()).map(|length| &nested[..length]) {
                assert_eq!(Envelope::decode(&envelope.encode(datagram)), (envelope, datagram));
            }
        }
        assert_eq!(Envelope::Plain.encode(b"value"), b"value"[..]);
    }
}
