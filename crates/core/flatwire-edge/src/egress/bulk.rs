//! Opens the fragments of bulk packets.

use flatwire_model::{EndpointId, RecordBody};

use super::Egress;
use crate::context::Context;
use crate::envelope::{Fragment, RecordKind};
use crate::keys::ReceiveKeyId;

impl Egress {
    /// Returns the content of a bulk record's `body`, if that is authentic and new.
    pub(crate) fn open_bulk_record(
        &mut self,
        context: &mut Context,
        now_ns: u64,
        body: &[u8],
    ) -> Option<(PacketKey, Fragment, RecordBody)> {
        let (id, key_id, header, payload) = self.open_record(context, body)?;
        let spec = &self.flows.get_flow_mut(id)?.grant.spec;
        let destination = *spec.destinations.get(usize::from(header.fragment.leg_index))?;
        let key = PacketKey {
            key_id,
            sequence: header.fragment.sequence,
            source: spec.source,
            destination,
        };
        (header.kind == RecordKind::Bulk && context.keys.record_nonce(now_ns, key_id, &header))
            .then_some((key, header.fragment, payload))
    }
}

/// Identifies a packet. A restarted ingress repeats its sequence numbers, but with another key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct PacketKey {
    pub key_id: ReceiveKeyId,
    pub sequence: u64,
    pub source: EndpointId,
    pub destination: EndpointId,
}
