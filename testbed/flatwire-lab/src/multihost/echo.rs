//! UDP echo exchanges between hosts, outside the overlay. They relate the hosts' clocks, and show
//! the real network's delay and outages independently of the relays.

use std::collections::BTreeMap;
use std::net::{SocketAddrV4, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use flatwire_model::{NS_PER_MS, NS_PER_S};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::journal::{Journal, Record};
use super::round_trips::{MIN_OUTAGE_NS, RoundTripLog, RoundTrips};
use super::timebase::ClockSample;
use crate::clock::{get_time_until, read_clock_ns};
use crate::cores::{ThreadRole, configure_thread};
use crate::threads::{StopFlag, ThreadGroup};

/// The interval of requests to the hosts of neighbor relays. Both hosts of a pair send them.
const TICK_NS: u64 = 20 * NS_PER_MS;
/// A reference host answers every host, so each queries it only once in this many ticks.
const REFERENCE_TICK_COUNT: u64 = 16;

#[derive(Serialize, Deserialize)]
struct Packet {
    bundle_id: u64,
    /// The index of the answering host.
    peer: usize,
    sent_ns: u64,
    /// Absent in a request.
    remote_ns: Option<u64>,
}

pub(super) struct Peer {
    address: SocketAddrV4,
    pub is_reference: bool,
    /// Whether it runs a neighbor of a local relay, a home relay of a local client, or a client of a local relay.
    pub is_neighbor: bool,
    /// When the request of the latest successful exchange was sent.
    reached_ns: Option<u64>,
    /// The best sample of the current second.
    best_sample: Option<ClockSample>,
    round_trips: RoundTripLog,
}

impl Peer {
    pub(crate) fn new(address: SocketAddrV4, declared_round_trip_ns: u64) -> Self {
        Self {
            address,
            is_reference: false,
            is_neighbor: false,
            reached_ns: None,
            best_sample: None,
            round_trips: RoundTripLog::new(declared_round_trip_ns),
        }
    }
}

pub(super) struct EchoService {
    threads: ThreadGroup<anyhow::Result<RoundTrips>>,
    /// For each reference host, the sample that gives its clock's current offset best.
    pub best_samples: watch::Receiver<BTreeMap<usize, ClockSample>>,
}

impl EchoService {
    pub(crate) fn start(
        bundle_id: u64,
        address: SocketAddrV4,
        peers: BTreeMap<usize, Peer>,
        journal: &Arc<Journal>,
        start_ns: u64,
    ) -> anyhow::Result<Self> {
        let socket = UdpSocket::bind(address)
            .with_context(|| format!("cannot bind the echo service to {address}"))?;
        let (sender, best_samples) = watch::channel(BTreeMap::new());
        let echo = Echo {
            bundle_id,
            socket,
            peers,
            journal: journal.clone(),
            best_samples: sender,
            start_ns,
        };
        let cores = flatwire_sys::thread::get_affinity()?;
        let mut threads = ThreadGroup::new();
        threads.spawn_thread("echo", move |stop_flag| {
            configure_thread(ThreadRole::Emulator, &cores);
            echo.exchange_packets(&stop_flag)
        })?;
        Ok(Self { threads, best_samples })
    }

    pub(crate) fn finish(mut self) -> anyhow::Result<RoundTrips> {
        self.threads.stop_threads().swap_remove(0)
    }
}

struct Echo {
    bundle_id: u64,
    socket: UdpSocket,
    peers: BTreeMap<usize, Peer>,
    journal: Arc<Journal>,
    best_samples: watch::Sender<BTreeMap<usize, ClockSample>>,
    start_ns: u64,
}

impl Echo {
    fn exchange_packets(mut self, stop_flag: &StopFlag) -> anyhow::Result<RoundTrips> {
        let mut buffer = [0; 64];
        let first_request_ns = read_clock_ns().max(self.start_ns);
        for tick_index in (0..).take_while(|_| !stop_flag.is_set()) {
            let time_ns = read_clock_ns();
            self.journal.append_record(&Record::Heartbeat { time_ns })?;
            self.send_requests(tick_index % REFERENCE_TICK_COUNT == 0)?;
            while read_clock_ns() < time_ns + TICK_NS {
                self.socket.set_read_timeout(Some(
                    get_time_until(time_ns + TICK_NS) + Duration::from_micros(1),
                ))?;
                let Ok((length, source)) = self.socket.recv_from(&mut buffer) else { continue };
                let now_ns = read_clock_ns();
                match postcard::from_bytes_exact::<Packet>(&buffer[..length]) {
                    Ok(packet) if packet.bundle_id != self.bundle_id => {}
                    Ok(Packet { peer, sent_ns, remote_ns: Some(remote_ns), .. }) => {
                        self.handle_reply(peer, sent_ns, remote_ns, now_ns)?
                    }
                    Ok(request) => {
                        let reply =
                            postcard::to_vec(&Packet { remote_ns: Some(now_ns), ..request })?;
                        // A failed send shows at the peer as a lost packet.
                        self.socket.send_to(&reply, source).ok();
                    }
                    Err(_) => {}
                }
            }
        }
        for (&index, peer) in &mut self.peers {
            // A peer that never replied was unreachable throughout.
            peer.reached_ns.get_or_insert(first_request_ns);
            record_outage(&self.journal, index, peer, read_clock_ns())?;
            if let Some(record) = peer.round_trips.end_slow_interval(index) {
                self.journal.append_record(&record)?;
            }
            if let Some(sample) = peer.best_sample {
                self.journal.append_record(&Record::Clock { peer: index, sample })?;
            }
        }
        Ok(RoundTrips::new(self.peers.values().map(|peer| &peer.round_trips)))
    }

    fn send_requests(&self, includes_references: bool) -> anyhow::Result<()> {
        for (&index, peer) in
            self.peers.iter().filter(|(_, peer)| peer.is_neighbor || includes_references)
        {
            let request = Packet {
                bundle_id: self.bundle_id,
                peer: index,
                sent_ns: read_clock_ns(),
                remote_ns: None,
            };
            self.socket.send_to(&postcard::to_vec(&request)?, peer.address).ok();
        }
        Ok(())
    }

    fn handle_reply(
        &mut self,
        index: usize,
        sent_ns: u64,
        remote_ns: u64,
        now_ns: u64,
    ) -> anyhow::Result<()> {
        let round_trip_ns = now_ns.wrapping_sub(sent_ns);
        let Some(peer) = self.peers.get_mut(&index).filter(|_| round_trip_ns < MIN_OUTAGE_NS)
        else {
            return Ok(());
        };
        record_outage(&self.journal, index, peer, sent_ns)?;
        let is_first_reply = peer.reached_ns.is_none();
        peer.reached_ns = peer.reached_ns.max(Some(sent_ns));
        if peer.is_neighbor && sent_ns >= self.start_ns {
            for record in peer.round_trips.add_exchange(index, sent_ns..now_ns, remote_ns) {
                self.journal.append_record(&record)?;
            }
        }
        if !peer.is_reference {
            return Ok(());
        }
        if let Some(sample) =
            peer.best_sample.take_if(|best| best.local_ns / NS_PER_S < sent_ns / NS_PER_S)
        {
            self.journal.append_record(&Record::Clock { peer: index, sample })?;
        }
        let sample =
            ClockSample { local_ns: sent_ns + round_trip_ns / 2, remote_ns, round_trip_ns };
        if is_first_reply {
            self.journal.append_record(&Record::Clock { peer: index, sample })?;
        }
        let keep_better = |best: &mut ClockSample| *best = best.select_better(sample);
        keep_better(peer.best_sample.get_or_insert(sample));
        self.best_samples
            .send_modify(|samples| keep_better(samples.entry(index).or_insert(sample)));
        Ok(())
    }
}

fn record_outage(journal: &Journal, index: usize, peer: &Peer, end_ns: u64) -> anyhow::Result<()> {
    match peer.reached_ns {
        Some(start_ns) if peer.is_neighbor && start_ns + MIN_OUTAGE_NS <= end_ns => {
            journal.append_record(&Record::Outage { peer: index, time_ns: start_ns..end_ns })
        }
        _ => Ok(()),
    }
}
