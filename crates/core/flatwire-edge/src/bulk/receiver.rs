//! Reassembles bulk packets, and passes each to the subscriber of its destination.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use flatwire_flow::Bytes;
use flatwire_flow::api::{Priority, RelayEvent};
use flatwire_model::bulk::{FRAGMENT_BYTES, MAX_PACKET_BYTES};
use flatwire_model::{EndpointId, RecordBody};
use rustc_hash::FxHashMap;

use crate::context::{Client, Context};
use crate::describe::get_endpoint_name;
use crate::egress::{Egress, PacketKey};
use crate::envelope::Fragment;
use crate::{ConnectionId, EdgeOutput};

/// Most records that wait to be opened. Further ones are dropped.
const MAX_RECORD_COUNT: usize = 1_024;
/// An incomplete packet is dropped once this many later ones have begun.
const MAX_PARTIAL_COUNT: usize = 1_024;
const MAX_FRAGMENT_COUNT: usize = MAX_PACKET_BYTES.div_ceil(FRAGMENT_BYTES);

struct PartialPacket {
    bytes: Vec<u8>,
    /// The fragments that have arrived, and those from the last one's index on.
    fragment_mask: u32,
}

#[derive(Default)]
pub(crate) struct BulkReceiver {
    subscribers: BTreeSet<(EndpointId, ConnectionId)>,
    records: VecDeque<RecordBody>,
    partial_packets: FxHashMap<PacketKey, PartialPacket>,
    /// The latest packets with several fragments, complete ones included.
    recent_keys: VecDeque<PacketKey>,
}

impl BulkReceiver {
    pub(crate) fn add_subscriber(&mut self, client: Client) {
        self.subscribers.insert((client.endpoint, client.connection));
    }

    pub(crate) fn remove_subscriber(&mut self, client: Client) {
        self.subscribers.remove(&(client.endpoint, client.connection));
    }

    pub(crate) fn push_record(&mut self, body: RecordBody) {
        if self.records.len() < MAX_RECORD_COUNT && !self.subscribers.is_empty() {
            self.records.push_back(body);
        }
    }

    pub(crate) fn has_record(&self) -> bool {
        !self.records.is_empty()
    }

    /// Opens as many records as the largest packet has.
    pub(crate) fn open_records(&mut self, context: &mut Context, egress: &mut Egress, now_ns: u64) {
        for _ in 0..MAX_FRAGMENT_COUNT {
            let Some(body) = self.records.pop_front() else { return };
            let Some((key, fragment, part)) = egress.open_bulk_record(context, now_ns, &body)
            else {
                context.counters.invalid_fragment_count += 1;
                continue;
            };
            if let Some(packet) = self.add_fragment(key, fragment, &part) {
                self.deliver_packet(context, key.source, key.destination, packet.into());
            }
        }
    }

    /// Returns the packet that `fragment` completes.
    fn add_fragment(&mut self, key: PacketKey, fragment: Fragment, part: &[u8]) -> Option<Vec<u8>> {
        let (index, offset) = (fragment.index, usize::from(fragment.index) * FRAGMENT_BYTES);
        if index == 0 && fragment.is_last {
            return Some(part.to_vec());
        } else if offset + part.len() > MAX_PACKET_BYTES {
            return None;
        }
        if self.recent_keys.len() >= MAX_PARTIAL_COUNT {
            self.partial_packets.remove(&self.recent_keys.pop_front()?);
        }
        let mut entry = match self.partial_packets.entry(key) {
            Entry::Occupied(entry) => entry,
            Entry::Vacant(entry) => {
                self.recent_keys.push_back(key);
                entry.insert_entry(PartialPacket {
                    bytes: vec![0; MAX_PACKET_BYTES],
                    fragment_mask: 0,
                })
            }
        };
        let packet = entry.get_mut();
        packet.bytes.get_mut(offset..offset + part.len())?.copy_from_slice(part);
        packet.fragment_mask |= if fragment.is_last { u32::MAX << index } else { 1 << index };
        if fragment.is_last {
            packet.bytes.truncate(offset + part.len());
        }
        (packet.fragment_mask == u32::MAX).then(|| entry.remove().bytes)
    }

    pub(crate) fn deliver_packet(
        &self,
        context: &mut Context,
        source: EndpointId,
        destination: EndpointId,
        payload: Bytes,
    ) {
        let keys = (destination, ConnectionId(0))..=(destination, ConnectionId(u64::MAX));
        if let Some(&(_, connection)) = self.subscribers.range(keys).next_back() {
            let source = get_endpoint_name(&context.network, source);
            let event = RelayEvent::DeliverBulk { source, payload };
            context.outputs.push_back(EdgeOutput::Event {
                connection,
                event,
                priority: Priority::Bulk,
            });
        }
    }
}
