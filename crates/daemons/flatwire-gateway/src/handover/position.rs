//! Finds the successor's position in the packets that the predecessor has forwarded.
//!
//! A source's packets reach both gateways in one order, so the successor aligns its own sequence with the
//! predecessor's list by content, and continues after the last listed packet. Equal packets allow several
//! alignments. It then takes the one that needs the least skew between the two gateways' arrival times.
//! Each time is an interval that contains the true one, so a stall can cause a tie, but no wrong choice.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use aws_lc_rs::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::message::ServiceId;

/// Most time between a packet's arrivals at the two gateways.
pub(super) const MAX_ARRIVAL_SKEW: Duration = Duration::from_millis(50);
/// Limits the memory and the transfer time in a flood. A full list lacks the oldest packets.
pub(super) const MAX_RECORD_COUNT: usize = 4_096;
/// The cost of an alignment in which the predecessor has missed a packet. It exceeds that of any skew.
const MISSED_PACKET_COST: Duration = MAX_ARRIVAL_SKEW.saturating_mul(4);
/// An alignment that costs this much more than the best one is dropped, which limits the work for each packet.
const MAX_EXCESS_COST: Duration = MAX_ARRIVAL_SKEW.saturating_mul(8);

/// A packet that a service has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PacketIdentity {
    /// Covers the service and the sender, whose packets reach both gateways in one order.
    source_hash: u64,
    /// Covers the service and the bytes.
    content_hash: u64,
}

impl PacketIdentity {
    pub(crate) fn new(service: ServiceId, source: &[u8], content: &[u8]) -> Self {
        let compute_hash = |bytes| {
            let mut context = Context::new(&SHA256);
            context.update(&service.to_be_bytes());
            context.update(bytes);
            u64::from_be_bytes(*context.finish().as_ref().first_chunk().expect("it has 32 bytes"))
        };
        Self { source_hash: compute_hash(source), content_hash: compute_hash(content) }
    }
}

/// The predecessor's packets in the order in which it read them, each with its age at the export in microseconds.
pub(crate) type PacketList = Vec<(PacketIdentity, u32)>;

/// The limits of an instant that is not known exactly.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeRange {
    pub earliest: Instant,
    pub latest: Instant,
}

impl TimeRange {
    /// Returns the least time between the two instants.
    fn compute_distance(self, other: Self) -> Duration {
        (self.earliest - other.latest).max(other.earliest - self.latest)
    }
}

/// The steps of a handover, on the successor's clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeline {
    /// The predecessor has started its list before this time.
    pub offer: Instant,
    /// The successor holds every packet that has arrived since.
    pub overlap_start: Instant,
    /// The predecessor has emptied its sockets after this time.
    pub ready: Instant,
    pub export: TimeRange,
    /// Whether the successor runs a later table, whose rows the predecessor may have listed under other names.
    pub has_later_table: bool,
}

/// What the successor does with a packet. Of alignments with equal costs, any two that differ give `Uncertain`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It follows the predecessor's last packet.
    Forward,
    /// The predecessor has forwarded it.
    Skip,
    /// It may be lost, but forwarding it could duplicate or reorder. That requires an alarm.
    Uncertain,
}

/// One way to explain the successor's packets so far.
#[derive(Clone, Copy)]
struct Alignment {
    /// The listed packets that the successor has passed.
    index: usize,
    /// The sum of the skews that it needs.
    cost: Duration,
    /// For the successor's latest packet.
    verdict: Verdict,
}

/// The listed packets of one source.
struct Stream {
    packets: Vec<(u64, TimeRange)>,
    /// The sum of the costs of the successor's missing each packet before an index.
    skip_costs: Vec<Duration>,
    /// The indices of the packets with each content hash, in ascending order.
    indices: HashMap<u64, Vec<usize>>,
    /// Empty before the successor's first packet.
    alignments: Vec<Alignment>,
    /// Whether the successor has read a packet that equals the last listed one.
    has_read_last: bool,
}

impl Stream {
    fn new() -> Self {
        Self {
            packets: Vec::new(),
            skip_costs: vec![Duration::ZERO],
            indices: HashMap::new(),
            alignments: Vec::new(),
            has_read_last: false,
        }
    }

    fn add_packet(&mut self, content_hash: u64, arrival: TimeRange, overlap_start: Instant) {
        let skip_cost = (arrival.earliest - overlap_start).min(2 * MAX_ARRIVAL_SKEW);
        self.skip_costs.push(self.skip_costs[self.packets.len()] + skip_cost);
        self.indices.entry(content_hash).or_default().push(self.packets.len());
        self.packets.push((content_hash, arrival));
    }

    /// Extends each alignment by a packet. The list is complete since `list_start`.
    fn align_packet(
        &mut self,
        content_hash: u64,
        arrival: TimeRange,
        list_start: Instant,
        Timeline { overlap_start, ready, .. }: Timeline,
    ) -> Verdict {
        if self.alignments.is_empty() {
            let first = Alignment { index: 0, cost: Duration::ZERO, verdict: Verdict::Skip };
            self.alignments.push(first);
        }
        let (count, copies) =
            (self.packets.len(), self.indices.get(&content_hash).map_or(&[][..], Vec::as_slice));
        let may_precede = |index: usize| {
            let listed = self.packets.get(index);
            listed.is_some_and(|(_, time)| arrival.earliest <= time.latest + MAX_ARRIVAL_SKEW)
        };
        let may_be_new = self.has_read_last || !count.checked_sub(1).is_some_and(may_precede);
        // The successor has not read the last listed packet, although it may hold a copy of this one.
        let may_be_copy = !self.has_read_last
            && copies.last().is_some_and(|&copy| self.packets[copy].1.latest >= overlap_start);
        let mut extensions = Vec::new();
        for &Alignment { index, cost, .. } in &self.alignments {
            let mut extend = |index, extra_cost: Duration, verdict| {
                extensions.push(Alignment { index, cost: cost + extra_cost, verdict })
            };
            let compute_skip_cost = |end: usize| self.skip_costs[end] - self.skip_costs[index];
            let copies = &copies[copies.partition_point(|&copy| copy < index)..];
            // The successor may have missed any number of packets before its first one.
            for &copy in copies.iter().take(if index == 0 { usize::MAX } else { 2 }) {
                let skew = arrival.compute_distance(self.packets[copy].1);
                extend(copy + 1, compute_skip_cost(copy) + skew, Verdict::Skip);
            }
            let skew = arrival.latest - list_start;
            if index == 0 && (copies.is_empty() && skew <= MAX_ARRIVAL_SKEW || skew.is_zero()) {
                // The predecessor has read it before it started the list, as a later listed packet shows.
                let is_passed = skew.is_zero()
                    || self
                        .packets
                        .first()
                        .is_some_and(|(_, time)| arrival.earliest <= time.latest);
                extend(0, skew, if is_passed { Verdict::Skip } else { Verdict::Uncertain });
            }
            if index < count && may_precede(count - 1) {
                extend(index, MISSED_PACKET_COST, Verdict::Uncertain);
            }
            if may_be_new {
                // Its content alone shows that a packet follows the listed ones, unless it repeats one.
                let is_distinct = count > 0 && !self.indices.contains_key(&content_hash);
                let skew = if is_distinct { Duration::ZERO } else { ready - arrival.latest };
                let verdict = if may_be_copy { Verdict::Uncertain } else { Verdict::Forward };
                extend(count, compute_skip_cost(count) + skew, verdict);
            }
        }
        self.has_read_last |= copies.last().is_some_and(|&copy| copy + 1 == count);
        let best = extensions.iter().min_by_key(|alignment| alignment.cost);
        let Some(&best) = best else { return Verdict::Uncertain };
        let is_certain =
            extensions.iter().all(|other| other.cost > best.cost || other.verdict == best.verdict);
        extensions.retain(|alignment| alignment.cost <= best.cost + MAX_EXCESS_COST);
        extensions.sort_unstable_by_key(|alignment| (alignment.index, alignment.cost));
        extensions.dedup_by_key(|alignment| alignment.index);
        self.alignments = extensions;
        if is_certain { best.verdict } else { Verdict::Uncertain }
    }
}

/// The successor's position in each source of one group.
pub(super) struct PositionFilter {
    /// By the source hash. `None` once the successor has forwarded a packet of that source.
    streams: HashMap<u64, Option<Stream>>,
    /// A listed source of each content hash.
    sources: HashMap<u64, u64>,
    /// The list has every packet that the predecessor has forwarded since this time.
    list_start: Instant,
    timeline: Timeline,
}

impl PositionFilter {
    pub(super) fn new(packets: PacketList, timeline: Timeline) -> Self {
        let compute_arrival = |age_us: u32| {
            let [earliest, latest] = [timeline.export.earliest, timeline.export.latest]
                .map(|time| time.checked_sub(Duration::from_micros(age_us.into())).unwrap_or(time));
            TimeRange { earliest, latest }
        };
        let first = packets.first().filter(|_| packets.len() >= MAX_RECORD_COUNT);
        let list_start = first.map_or(timeline.offer, |&(_, age_us)| {
            timeline.offer.max(compute_arrival(age_us).latest)
        });
        let (mut streams, mut sources) = (HashMap::<_, Option<Stream>>::new(), HashMap::new());
        for (PacketIdentity { source_hash, content_hash }, age_us) in packets {
            let stream = streams.entry(source_hash).or_default().get_or_insert_with(Stream::new);
            stream.add_packet(content_hash, compute_arrival(age_us), timeline.overlap_start);
            sources.insert(content_hash, source_hash);
        }
        Self { streams, sources, list_start, timeline }
    }

    /// Takes the successor's packets in the order of their sockets.
    pub(super) fn classify_packet(
        &mut self,
        identify_packet: impl FnOnce() -> PacketIdentity,
        arrival: TimeRange,
    ) -> Verdict {
        if arrival.earliest > self.timeline.export.latest + MAX_ARRIVAL_SKEW {
            return Verdict::Forward;
        }
        let PacketIdentity { source_hash, content_hash } = identify_packet();
        if !self.streams.contains_key(&source_hash) {
            // A device may send to the two gateways from different sockets.
            let is_unclaimed = |source: &&u64| matches!(self.streams.get(source), Some(Some(stream)) if stream.alignments.is_empty());
            let source = self.sources.get(&content_hash).filter(is_unclaimed).copied();
            let stream = source.and_then(|source| self.streams.remove(&source));
            self.streams.insert(source_hash, stream.unwrap_or_else(|| Some(Stream::new())));
        }
        let entry = self.streams.entry(source_hash).or_default();
        let Some(stream) = entry else { return Verdict::Forward };
        if self.timeline.has_later_table && stream.packets.is_empty() {
            return Verdict::Uncertain;
        }
        let verdict = stream.align_packet(content_hash, arrival, self.list_start, self.timeline);
        entry.take_if(|_| verdict == Verdict::Forward);
        verdict
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sender, the bytes, and the arrival in microseconds.
    type Packet = (u8, u8, u64);
    const MS: u64 = 1_000;

    /// Returns the packets of `received` that the successor forwards after the predecessor has sent `sent`, and
    /// the count of the uncertain ones. The overlap is from 100 to 200 ms. The export is at its end, but the
    /// successor knows only that it was not more than `error_us` earlier.
    fn filter_packets(sent: &[Packet], received: &[Packet], error_us: u64) -> (Vec<Packet>, usize) {
        let origin = Instant::now();
        let to_time = |time_us| origin + Duration::from_micros(time_us);
        let identify = |source, content| PacketIdentity::new(1, &[source], &[content]);
        let list = sent.iter().map(|&(source, content, time_us)| {
            (identify(source, content), (200 * MS - time_us) as u32)
        });
        let timeline = Timeline {
            has_later_table: false,
            offer: to_time(90 * MS),
            overlap_start: to_time(100 * MS),
            ready: to_time(200 * MS - error_us.min(MS)),
            export: TimeRange { earliest: to_time(200 * MS - error_us), latest: to_time(200 * MS) },
        };
        let mut filter = PositionFilter::new(list.collect(), timeline);
        let verdicts = Vec::from_iter(received.iter().map(|&(source, content, time_us)| {
            let arrival = TimeRange { earliest: to_time(time_us), latest: to_time(time_us) };
            filter.classify_packet(|| identify(source, content), arrival)
        }));
        let forwarded = received.iter().zip(&verdicts).filter(|pair| *pair.1 == Verdict::Forward);
        let uncertain = verdicts.iter().filter(|verdict| **verdict == Verdict::Uncertain);
        (forwarded.map(|(packet, _)| *packet).collect(), uncertain.count())
    }

    fn convert_to_us(packets: &[Packet]) -> Vec<Packet> {
        packets.iter().map(|&(source, content, time_ms)| (source, content, time_ms * MS)).collect()
    }

    fn check_packets(sent: &[Packet], received: &[Packet], expected: &[Packet], lost_count: usize) {
        let actual = filter_packets(&convert_to_us(sent), &convert_to_us(received), 0);
        assert_eq!(actual, (convert_to_us(expected), lost_count));
    }

    #[test]
    fn each_packet_is_sent_once_whichever_gateway_gets_it_first() {
        let sent = [(1, 1, 120), (1, 2, 199), (2, 3, 200)];
        let received =
            [(1, 0, 101), (1, 1, 121), (3, 4, 198), (2, 3, 199), (1, 2, 230), (1, 5, 231)];
        check_packets(&sent, &received, &[(3, 4, 198), (1, 5, 231)], 0);
    }

    #[test]
    fn repeats_of_the_same_bytes_keep_their_count() {
        let list_repeats = |times_ms: std::ops::Range<u64>| {
            Vec::from_iter(times_ms.step_by(10).map(|time_ms| (1, 7, time_ms)))
        };
        for skew_ms in 0..5 {
            let expected = list_repeats(203 + skew_ms..300);
            check_packets(&list_repeats(5..200), &list_repeats(103 + skew_ms..300), &expected, 0);
        }
    }

    #[test]
    fn copies_in_a_row_keep_their_count_although_the_clocks_are_not_aligned() {
        let list_bursts = |times_ms: std::ops::Range<u64>| {
            Vec::from_iter(times_ms.step_by(40).flat_map(|time_ms| {
                [0, 10, 20].map(|delay_us| (1, time_ms as u8, time_ms * MS + delay_us))
            }))
        };
        for error_us in [0, 300, 5 * MS, 150 * MS] {
            let actual = filter_packets(&list_bursts(70..200), &list_bursts(110..300), error_us);
            assert_eq!(actual, (list_bursts(230..300), 0), "{error_us}");
        }
    }

    #[test]
    fn packet_that_the_predecessor_missed_does_not_follow_a_later_one() {
        let received = [(1, 1, 180), (1, 2, 190), (1, 3, 195)];
        check_packets(&[(1, 2, 190)], &received, &[(1, 3, 195)], 1);
    }

    #[test]
    fn packets_that_the_predecessor_left_unread_are_forwarded_or_reported() {
        let received = [(1, 1, 102), (1, 2, 110), (2, 3, 110), (2, 4, 160)];
        check_packets(&[(1, 1, 102)], &received, &[(1, 2, 110), (2, 4, 160)], 1);
        check_packets(&[(1, 1, 95)], &[(1, 2, 120), (1, 3, 170)], &[(1, 3, 170)], 1);
    }

    #[test]
    fn nothing_older_is_forwarded_if_the_last_packet_is_missing() {
        let received = [(1, 1, 150), (1, 3, 205), (1, 4, 245)];
        check_packets(&[(1, 1, 150), (1, 2, 190)], &received, &[(1, 4, 245)], 1);
    }

    #[test]
    fn device_may_send_to_each_gateway_from_another_socket() {
        let received = [(2, 1, 151), (2, 2, 191), (2, 3, 201)];
        check_packets(&[(1, 1, 150), (1, 2, 190)], &received, &[(2, 3, 201)], 0);
    }
}
