//! Reliable, batched delivery of advertisements to one neighbor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_model::{MAX_RECORD_BODY_BYTES, NS_PER_MS, RelayId};

use super::wire::{Advertisement, FloodPacket, LinkDigest, UPDATE_HEADER_BYTES};

const WINDOW_PACKETS: usize = 8;
/// After a transmission that empties the queues, further changes accumulate for this long.
const BATCH_INTERVAL_NS: u64 = 3 * NS_PER_MS;
const MIN_RETRANSMIT_TIMEOUT_NS: u64 = 50 * NS_PER_MS;
const MAX_RETRANSMIT_TIMEOUT_NS: u64 = 1_600 * NS_PER_MS;
const MAX_PENDING_ACK_COUNT: usize = 32;

struct SentUpdate {
    packet_id: u32,
    deadline_ns: u64,
    is_sync_requested: bool,
    origins: Vec<RelayId>,
}

/// Why a link that is in service is advertised as up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Confirmation {
    /// It is advertised as down.
    Pending,
    /// The neighbor has an earlier network version whose digest shows no relevant change. It is compared
    /// again after each change of that digest, the network or the link state.
    ByDigest,
    /// The neighbor has had this relay's version. Later ones change the link only once both ends have them.
    ByVersion,
}

/// Queues hold origins, not advertisements, so their size is bounded by the relay count and a
/// superseded advertisement is never sent.
pub(crate) struct Adjacency {
    pub unsent_origins: BTreeSet<RelayId>,
    pub confirmation: Confirmation,
    /// The neighbor's network version, or 0 before its first packet.
    pub network_version: u64,
    /// That of the neighbor's latest packet, once its database has arrived.
    pub link_digest: Option<LinkDigest>,
    in_flight: VecDeque<SentUpdate>,
    pending_acks: Vec<u32>,
    pub is_sync_due: bool,
    next_packet_id: u32,
    next_send_ns: u64,
    round_trip_ns: u64,
    /// Doubles when an acknowledgement comes too late, because retransmissions would keep a slow
    /// neighbor overloaded. Loss alone does not raise it.
    retransmit_timeout_ns: u64,
}

impl Adjacency {
    pub(crate) fn new(
        unsent_origins: BTreeSet<RelayId>,
        first_packet_id: u32,
        round_trip_ns: u64,
    ) -> Self {
        Self {
            unsent_origins,
            confirmation: Confirmation::Pending,
            network_version: 0,
            link_digest: None,
            in_flight: VecDeque::new(),
            pending_acks: Vec::new(),
            next_packet_id: first_packet_id,
            next_send_ns: 0,
            is_sync_due: true,
            round_trip_ns,
            retransmit_timeout_ns: MIN_RETRANSMIT_TIMEOUT_NS,
        }
    }

    pub(crate) fn queue_ack(&mut self, packet_id: u32) {
        if self.pending_acks.len() < MAX_PENDING_ACK_COUNT {
            self.pending_acks.push(packet_id);
        }
    }

    pub(crate) fn handle_acks(&mut self, packet_ids: &[u32]) {
        let previous_count = self.in_flight.len();
        self.in_flight.retain(|update| !packet_ids.contains(&update.packet_id));
        let has_late_ack = previous_count - self.in_flight.len() < packet_ids.len();
        let timeout_ns = self.retransmit_timeout_ns;
        self.retransmit_timeout_ns =
            if has_late_ack { 2 * timeout_ns } else { timeout_ns - timeout_ns / 8 }
                .clamp(MIN_RETRANSMIT_TIMEOUT_NS, MAX_RETRANSMIT_TIMEOUT_NS);
    }

    fn may_send_update(&self) -> bool {
        (self.is_sync_due || !self.unsent_origins.is_empty())
            && self.in_flight.len() < WINDOW_PACKETS
    }

    fn has_packet(&self) -> bool {
        self.may_send_update() || !self.pending_acks.is_empty()
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        crate::find_earliest([
            self.in_flight.front().map(|update| update.deadline_ns),
            self.has_packet().then_some(self.next_send_ns),
        ])
    }

    pub(crate) fn poll_packet(
        &mut self,
        now_ns: u64,
        database: &BTreeMap<RelayId, Advertisement>,
    ) -> Option<FloodPacket> {
        while let Some(update) = self.in_flight.pop_front_if(|update| update.deadline_ns <= now_ns)
        {
            self.unsent_origins.extend(update.origins);
            self.is_sync_due |= update.is_sync_requested;
        }
        if !self.has_packet() || now_ns < self.next_send_ns {
            return None;
        }
        let packet = if self.may_send_update() {
            self.build_update(now_ns, database)
        } else {
            FloodPacket::Ack { packet_ids: std::mem::take(&mut self.pending_acks) }
        };
        if !self.has_packet() {
            self.next_send_ns = now_ns + BATCH_INTERVAL_NS;
        }
        Some(packet)
    }

    fn build_update(
        &mut self,
        now_ns: u64,
        database: &BTreeMap<RelayId, Advertisement>,
    ) -> FloodPacket {
        let mut advertisements = Vec::new();
        let mut packet_bytes = UPDATE_HEADER_BYTES;
        while let Some(&origin) = self.unsent_origins.first() {
            let entry = (origin, database[&origin]);
            packet_bytes += postcard::serialized_size(&entry).expect("integers are serializable");
            if packet_bytes > MAX_RECORD_BODY_BYTES {
                break;
            }
            self.unsent_origins.pop_first();
            advertisements.push(entry);
        }
        let packet_id = self.next_packet_id;
        self.next_packet_id = packet_id.wrapping_add(1);
        let is_sync_requested = std::mem::take(&mut self.is_sync_due);
        self.in_flight.push_back(SentUpdate {
            is_sync_requested,
            packet_id,
            deadline_ns: now_ns + self.round_trip_ns + self.retransmit_timeout_ns,
            origins: advertisements.iter().map(|&(origin, _)| origin).collect(),
        });
        FloodPacket::Update { packet_id, is_sync_requested, advertisements }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retransmissions_end_if_every_acknowledgement_takes_300_ms() {
        let mut adjacency = Adjacency::new(BTreeSet::new(), 0, 0);
        let mut acks = VecDeque::new();
        for now_ns in (0..2_000).map(|time_ms| time_ms * NS_PER_MS) {
            if let Some((_, packet_id)) = acks.pop_front_if(|(due_ns, _)| *due_ns <= now_ns) {
                adjacency.handle_acks(&[packet_id]);
            }
            if let Some(FloodPacket::Update { packet_id, .. }) =
                adjacency.poll_packet(now_ns, &BTreeMap::new())
            {
                acks.push_back((now_ns + 300 * NS_PER_MS, packet_id));
            }
        }
        assert_eq!(adjacency.poll_timeout(), None);
    }
}
