//! Divides the packets that both gateways of a pair receive during a handover, so that each is sent once.
//!
//! The gateways share no clock, and a packet reaches them at slightly different times. The predecessor
//! therefore lists the packets that it has read, and the successor skips its own copies of those.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use aws_lc_rs::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::message::ServiceId;

/// Most time between a packet's arrivals at the two gateways.
pub(super) const MAX_ARRIVAL_SKEW: Duration = Duration::from_millis(50);
/// Limits the memory and the transfer time in a flood.
const MAX_RECORD_COUNT: usize = 4_096;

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

/// The predecessor's packets in the order of their arrival, each with its age at the export in microseconds.
pub(crate) type PacketList = Vec<(PacketIdentity, u32)>;
type Arrivals = VecDeque<(PacketIdentity, Instant)>;

#[derive(Default)]
enum Mode {
    #[default]
    Open,
    Recording(Arrivals),
    /// The predecessor has sent all packets that arrived before `start`, and none after `end`.
    Filtering {
        arrivals: Arrivals,
        start: Instant,
        end: Instant,
    },
}

impl Mode {
    /// Returns whether this gateway must send the packet.
    fn admit_packet(
        &mut self,
        identify_packet: impl FnOnce() -> PacketIdentity,
        arrival: Instant,
    ) -> bool {
        match self {
            Self::Open => true,
            Self::Recording(arrivals) => {
                if arrivals.len() == MAX_RECORD_COUNT {
                    arrivals.pop_front();
                }
                arrivals.push_back((identify_packet(), arrival));
                true
            }
            Self::Filtering { end, .. } if arrival > *end => true,
            Self::Filtering { arrivals, start, .. } => {
                !remove_packet(arrivals, identify_packet(), arrival) && arrival >= *start
            }
        }
    }
}

/// Removes the predecessor's copy of `packet` from `arrivals`, with its sender's earlier packets. Returns
/// whether the predecessor has sent that copy, or a later packet which `packet` must not follow.
fn remove_packet(arrivals: &mut Arrivals, packet: PacketIdentity, arrival: Instant) -> bool {
    let get_skew = |time: Instant| time.max(arrival) - time.min(arrival);
    let copies = arrivals.iter().enumerate().filter(|(_, (other, time))| {
        other.content_hash == packet.content_hash && get_skew(*time) <= MAX_ARRIVAL_SKEW
    });
    // A device may repeat the same bytes.
    let Some((copy_index, &(copy, _))) = copies.min_by_key(|(_, (_, time))| get_skew(*time)) else {
        return arrivals
            .iter()
            .any(|(other, time)| other.source_hash == packet.source_hash && *time > arrival);
    };
    let mut indices = 0..;
    arrivals.retain(|(other, _)| {
        indices.next() > Some(copy_index) || other.source_hash != copy.source_hash
    });
    true
}

/// Precedes the flow of one group.
#[derive(Default)]
pub(crate) struct PacketGate {
    /// While it is true, packets stay in their sockets.
    is_closed: watch::Sender<bool>,
    mode: Mutex<Mode>,
}

impl PacketGate {
    fn lock_mode(&self) -> MutexGuard<'_, Mode> {
        self.mode.lock().expect("no holder of the lock panics")
    }

    /// Waits while the gate is closed, and adds that time to `age`. Returns false if the predecessor has sent the packet.
    pub(crate) async fn admit_packet(
        &self,
        age: &mut Duration,
        identify_packet: impl FnOnce() -> PacketIdentity,
    ) -> bool {
        let now = Instant::now();
        let arrival = now.checked_sub(*age).unwrap_or(now);
        if *self.is_closed.borrow() {
            let start_ns = flatwire_sys::clock::read_unslewed_time_ns();
            let _ = self.is_closed.subscribe().wait_for(|is_closed| !is_closed).await;
            *age += Duration::from_nanos(flatwire_sys::clock::read_unslewed_time_ns() - start_ns);
        }
        self.lock_mode().admit_packet(identify_packet, arrival)
    }

    pub(crate) fn start_recording(&self) {
        *self.lock_mode() = Mode::Recording(Arrivals::new());
    }

    pub(crate) fn close(&self) {
        self.is_closed.send_replace(true);
    }

    /// Lists the recorded packets that arrived within `max_age` before `export_time`.
    pub(crate) fn list_packets(&self, export_time: Instant, max_age: Duration) -> PacketList {
        let Mode::Recording(arrivals) = &*self.lock_mode() else { return PacketList::new() };
        let ages = arrivals.iter().map(|&(packet, time)| (packet, export_time - time));
        ages.filter(|(_, age)| *age <= max_age)
            .map(|(packet, age)| (packet, age.as_micros() as u32))
            .collect()
    }

    /// Makes the gate skip the `packets` of an export at `export_time`, and those that arrived before `start`.
    pub(crate) fn skip_packets(&self, packets: PacketList, export_time: Instant, start: Instant) {
        let to_arrival = |(packet, age_us): (_, u32)| {
            Some((packet, export_time.checked_sub(Duration::from_micros(age_us.into()))?))
        };
        let arrivals = Arrivals::from_iter(packets.into_iter().filter_map(to_arrival));
        // A full list lacks the packets before its first one.
        let first_arrival = arrivals.front().filter(|_| arrivals.len() == MAX_RECORD_COUNT);
        let start = first_arrival.map_or(start, |(_, time)| start.max(*time + MAX_ARRIVAL_SKEW));
        *self.lock_mode() =
            Mode::Filtering { arrivals, start, end: export_time + MAX_ARRIVAL_SKEW };
    }

    pub(crate) fn open(&self) {
        self.is_closed.send_replace(false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sender, the bytes, and the arrival in milliseconds. The export is at 200, and the overlap has started at 100.
    type Packet = (u8, u8, u64);

    /// Returns the packets of `received` that the successor sends after the predecessor has sent `sent`.
    fn filter_packets(sent: &[Packet], received: &[Packet]) -> Vec<Packet> {
        let (origin, [predecessor, successor]) =
            (Instant::now(), [(); 2].map(|()| PacketGate::default()));
        let to_time = |time_ms| origin + Duration::from_millis(time_ms);
        let admit_packet = |gate: &PacketGate, &(source, content, time_ms): &Packet| {
            gate.lock_mode()
                .admit_packet(|| PacketIdentity::new(1, &[source], &[content]), to_time(time_ms))
        };
        predecessor.start_recording();
        assert!(sent.iter().all(|packet| admit_packet(&predecessor, packet)));
        let packets = predecessor.list_packets(to_time(200), Duration::from_millis(150));
        successor.skip_packets(packets, to_time(200), to_time(150));
        received.iter().filter(|packet| admit_packet(&successor, packet)).copied().collect()
    }

    #[test]
    fn each_packet_is_sent_once_whichever_gateway_gets_it_first() {
        let sent = [(1, 1, 120), (1, 2, 199), (2, 3, 200)];
        let received =
            [(1, 0, 101), (1, 1, 121), (3, 4, 198), (2, 3, 199), (1, 2, 230), (1, 5, 231)];
        assert_eq!(filter_packets(&sent, &received), [(3, 4, 198), (1, 5, 231)]);
    }

    #[test]
    fn repeats_of_the_same_bytes_keep_their_count() {
        let list_repeats = |times_ms: std::ops::Range<u64>| {
            Vec::from_iter(times_ms.step_by(10).map(|time_ms| (1, 7, time_ms)))
        };
        for skew_ms in 0..5 {
            let actual = filter_packets(&list_repeats(5..200), &list_repeats(103 + skew_ms..300));
            assert_eq!(actual, list_repeats(203 + skew_ms..300));
        }
    }

    #[test]
    fn packet_that_the_predecessor_missed_does_not_follow_a_later_one() {
        assert_eq!(
            filter_packets(&[(1, 2, 190)], &[(1, 1, 180), (1, 2, 190), (1, 3, 195)]),
            [(1, 3, 195)]
        );
    }
}
