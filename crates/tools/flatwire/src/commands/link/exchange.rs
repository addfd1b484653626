//! The exchange of timestamped packets with the other end of a link.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_sys::clock::read_wall_time_ns;
use flatwire_sys::udp::{CellSocket, ReceiveBatch};
use serde::{Deserialize, Serialize};

use super::delays::{DirectionSummary, Measurement, Sample};

const PACKET_PREFIX: &[u8] = b"flatwire link measure 1";
/// Small, since the latencies exclude serialization. It takes 1.6 Mbit/s, so a 2 Mbit/s line holds it.
const PACKET_BYTES: usize = 128;
const PERIOD: Duration = Duration::from_millis(1);
/// The longest wait for the other end to start, and for its result.
const PEER_TIMEOUT: Duration = Duration::from_secs(120);
/// The longest silence of an end that has started.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// An end repeats its result for this long after it has both.
const LINGER: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
struct Packet {
    index: u64,
    sent_ns: i64,
    /// The send and receive times of the latest packet from the other end.
    echo_ns: Option<[i64; 2]>,
    summary: Option<DirectionSummary>,
}

/// What has arrived from the other end.
#[derive(Default)]
struct Inbound {
    samples: Vec<Sample>,
    indices: Option<[u64; 2]>,
    least_round_trip_ns: Option<u64>,
    peer_summary: Option<DirectionSummary>,
    /// The times of the first and the latest packet.
    arrivals: Option<[Instant; 2]>,
}

impl Inbound {
    fn add_packet(&mut self, packet: Packet, received_ns: i64) {
        self.samples.push(Sample { sent_ns: packet.sent_ns, received_ns });
        let [first, last] = self.indices.unwrap_or([packet.index; 2]);
        self.indices = Some([first.min(packet.index), last.max(packet.index)]);
        if let Some([own_sent_ns, peer_received_ns]) = packet.echo_ns {
            let held_ns = packet.sent_ns.saturating_sub(peer_received_ns);
            let round_trip_ns = received_ns.saturating_sub(own_sent_ns).saturating_sub(held_ns);
            let candidates =
                self.least_round_trip_ns.into_iter().chain(round_trip_ns.try_into().ok());
            self.least_round_trip_ns = candidates.min();
        }
        self.peer_summary = self.peer_summary.or(packet.summary);
        let now = Instant::now();
        self.arrivals = Some([self.arrivals.map_or(now, |[first, _]| first), now]);
    }

    fn read_packets(&mut self, socket: &CellSocket, batch: &mut ReceiveBatch) {
        let mut is_drained = false;
        while !is_drained {
            let datagrams = socket.receive_datagrams(batch);
            is_drained = datagrams.len() < ReceiveBatch::CAPACITY;
            for datagram in datagrams {
                let received_ns = datagram.wall_time_ns.unwrap_or_else(read_wall_time_ns) as i64;
                let bodies =
                    datagram.iter_cells().filter_map(|cell| cell.strip_prefix(PACKET_PREFIX));
                for (packet, _) in bodies.filter_map(|body| postcard::take_from_bytes(body).ok()) {
                    self.add_packet(packet, received_ns);
                }
            }
        }
    }

    fn summarize_samples(&self) -> Option<DirectionSummary> {
        let [first, last] = self.indices?;
        DirectionSummary::new(self.samples.clone(), last - first + 1, self.least_round_trip_ns?)
    }
}

/// Exchanges packets for `duration` from the first one of `peer`, and then the two ends' results.
pub(super) fn measure_link(
    local: SocketAddr,
    peer: SocketAddr,
    duration: Duration,
) -> anyhow::Result<Measurement> {
    let socket =
        CellSocket::bind(local, peer).with_context(|| format!("cannot bind --local {local}"))?;
    let (mut inbound, mut batch) = (Inbound::default(), ReceiveBatch::default());
    let (start, mut summary, mut completion) = (Instant::now(), None, None);
    for index in 0.. {
        std::thread::sleep(PERIOD);
        inbound.read_packets(&socket, &mut batch);
        if let Some((own, other)) = summary.zip(inbound.peer_summary) {
            if completion.get_or_insert_with(Instant::now).elapsed() >= LINGER {
                return Ok(Measurement([own, other]));
            }
        } else if let Some([first, latest]) = inbound.arrivals {
            if latest.elapsed() >= SILENCE_TIMEOUT {
                bail!("--peer {peer} has sent nothing for {SILENCE_TIMEOUT:?}");
            }
            if summary.is_none() && first.elapsed() >= duration {
                let cause = || format!("--peer {peer} sends, but receives nothing from {local}");
                summary = Some(inbound.summarize_samples().with_context(cause)?);
            }
        } else if start.elapsed() >= PEER_TIMEOUT {
            let cause = socket.take_send_error().map(|error| format!("; sending failed: {error}"));
            bail!(
                "nothing came from --peer {peer} in {PEER_TIMEOUT:?}{}",
                cause.unwrap_or_default()
            );
        }
        let echo_ns = inbound.samples.last().map(|sample| [sample.sent_ns, sample.received_ns]);
        let packet = Packet { index, sent_ns: read_wall_time_ns() as i64, echo_ns, summary };
        let mut bytes = [PACKET_PREFIX, &postcard::to_vec(&packet)?].concat();
        bytes.resize(PACKET_BYTES.max(bytes.len()), 0);
        // The other end counts a packet that could not be sent as lost.
        _ = socket.send_cells(&bytes, bytes.len());
    }
    unreachable!("the index does not overflow")
}
