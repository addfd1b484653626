//! The header that names the client at each end of a datagram.

use flatwire_client::Bytes;

const FURTHER_CLIENT_TAG: u8 = 0;
const FIRST_CLIENT_TAG: u8 = 1;
const ADDRESSED_TAG: u8 = 2;
const RESTART_TAG: u8 = 3;
const SHARED_RESTART_TAG: u8 = 4;
const ADDRESSED_RESTART_TAG: u8 = 5;

/// The `client` of a gateway's `connect` device. Any other is the hash of the client's address.
pub(super) const CONFIGURED_DEVICE: u32 = 0;

/// A client of some gateway. Both parts are hashes, so they outlast a restart of either gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientId {
    pub endpoint: u32,
    pub client: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Destination {
    /// The `connect` device or the first client of every peer. `is_first` is whether the source is
    /// that of its own gateway.
    AllPeers { is_first: bool },
    /// Like `AllPeers` from the first client, but it may answer a request from before its gateway started.
    AfterRestart { has_several_peers: bool },
    /// Only this client.
    Client(ClientId),
    /// Like `Client`, but it may instead answer a request from before its gateway started. From cluster version 3 on.
    ClientAfterRestart(ClientId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Envelope {
    /// The client of the sending gateway.
    pub source: u32,
    pub destination: Destination,
}

impl Envelope {
    pub(crate) fn encode(self, datagram: &[u8]) -> Bytes {
        let (tag, addressee) = match self.destination {
            Destination::AllPeers { is_first: false } => (FURTHER_CLIENT_TAG, None),
            Destination::AllPeers { is_first: true } => (FIRST_CLIENT_TAG, None),
            Destination::AfterRestart { has_several_peers: false } => (RESTART_TAG, None),
            Destination::AfterRestart { has_several_peers: true } => (SHARED_RESTART_TAG, None),
            Destination::Client(id) => (ADDRESSED_TAG, Some(id)),
            Destination::ClientAfterRestart(id) => (ADDRESSED_RESTART_TAG, Some(id)),
        };
        let addressee = addressee.map(|id| [id.endpoint, id.client].map(u32::to_be_bytes));
        let addressee = addressee.as_slice().as_flattened().as_flattened();
        [&[tag][..], &self.source.to_be_bytes(), addressee, datagram].concat().into()
    }

    /// Returns the envelope and the datagram.
    pub(crate) fn decode(body: &[u8]) -> Option<(Self, &[u8])> {
        let (&tag, mut rest) = body.split_first()?;
        let mut take_word = || {
            let word;
            (word, rest) = rest.split_first_chunk()?;
            Some(u32::from_be_bytes(*word))
        };
        let source = take_word()?;
        let destination = match tag {
            FURTHER_CLIENT_TAG => Destination::AllPeers { is_first: false },
            FIRST_CLIENT_TAG => Destination::AllPeers { is_first: true },
            RESTART_TAG => Destination::AfterRestart { has_several_peers: false },
            SHARED_RESTART_TAG => Destination::AfterRestart { has_several_peers: true },
            ADDRESSED_TAG => {
                Destination::Client(ClientId { endpoint: take_word()?, client: take_word()? })
            }
            ADDRESSED_RESTART_TAG => Destination::ClientAfterRestart(ClientId {
                endpoint: take_word()?,
                client: take_word()?,
            }),
            _ => return None,
        };
        Some((Self { source, destination }, rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_envelope_has_its_documented_bytes_and_fits_the_booking() {
        let id = ClientId { endpoint: 7, client: 9 };
        let addressee = Destination::Client(id);
        for (destination, expected) in [
            (Destination::AllPeers { is_first: false }, &b"\0\0\0\0\x05value"[..]),
            (Destination::AllPeers { is_first: true }, b"\x01\0\0\0\x05value"),
            (Destination::AfterRestart { has_several_peers: false }, b"\x03\0\0\0\x05value"),
            (Destination::AfterRestart { has_several_peers: true }, b"\x04\0\0\0\x05value"),
            (addressee, b"\x02\0\0\0\x05\0\0\0\x07\0\0\0\x09value"),
            (Destination::ClientAfterRestart(id), b"\x05\0\0\0\x05\0\0\0\x07\0\0\0\x09value"),
        ] {
            let envelope = Envelope { source: 5, destination };
            assert_eq!(envelope.encode(b"value"), expected);
            assert_eq!(Envelope::decode(expected), Some((envelope, &b"value"[..])));
        }
        let envelope_bytes = Envelope { source: 5, destination: addressee }.encode(&[]).len();
        let header_bytes = crate::message::HEADER_BYTES + envelope_bytes;
        assert_eq!(header_bytes, flatwire_model::DATAGRAM_HEADER_BYTES as usize);
    }
}
