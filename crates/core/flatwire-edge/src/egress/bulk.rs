//! Opens the fragments of bulk packets.

use flatwire_model::RecordBody;

use super::Egress;
use crate::bulk::PacketKey;
use crate::context::Context;
use crate::envelope::{Fragment, RecordKind};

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
