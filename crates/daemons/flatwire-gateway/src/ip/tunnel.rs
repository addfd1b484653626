//! The task that owns the TUN device of one service, and checks the addresses of every packet.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::Bytes;
use flatwire_flow::MAX_HOME_COUNT;
use flatwire_flow::api::ClientRequest;
use flatwire_model::TokenBucket;
use flatwire_sys::clock::read_unslewed_time_ns;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedMappedMutexGuard, OwnedMutexGuard, mpsc};
use tokio::time::MissedTickBehavior;

use super::classifier::{Classifier, Connection};
use super::device::TunDevice;
use super::drops::{DropCause, Drops};
use super::homes::{HomeSelector, KEEPALIVE_INTERVAL_NS};
use super::padding::BulkConnections;
use super::{BookedPacket, LocalPacket, Subnets};
use crate::flow::compute_interval_ns;
use crate::lan::LanStatus;
use crate::uplink::Uplink;

/// A service sends at most 100 Mbit/s into the padding, so that its relay reads no flood only to drop it.
const PADDING_BYTE_INTERVAL_NS: u64 = 80;
const PADDING_BURST_BYTES: u32 = 256 << 10;
const LINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How often the device's backlog is sampled within the deadline. A packet counts as up to one interval too old.
const SAMPLES_PER_DEADLINE: u32 = 16;
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(2);

/// A tunnel's ends of the channels to the forwarding thread.
pub(super) struct TunnelChannels {
    /// The packets of sparse connections for the booked share.
    pub sparse: mpsc::Sender<LocalPacket>,
    /// Those of busy connections, while no padding reaches the peer.
    pub busy: mpsc::Sender<LocalPacket>,
    pub incoming: mpsc::UnboundedReceiver<BookedPacket>,
    pub drops: Arc<Drops>,
}

pub(super) struct Tunnel {
    device: OwnedMappedMutexGuard<Option<TunDevice>, TunDevice>,
    mtu: usize,
    sample_interval: Duration,
    lan: LanStatus,
    subnets: Subnets,
    uplink: Arc<Uplink>,
    flow_name: String,
    channels: TunnelChannels,
    connections: Arc<BulkConnections>,
    inbox: mpsc::Receiver<Bytes>,
    homes: HomeSelector,
    classifier: Classifier,
    /// Has a token while a packet would not wait for the booked share.
    booked_bucket: TokenBucket,
    /// Has a token for each byte.
    padding_bucket: TokenBucket,
    /// The packets that were sent to the padding, and received from it.
    packet_counts: [Counter; 2],
    /// The packets outside the booked share that were dropped.
    dropped_count: Counter,
}

impl Tunnel {
    pub(super) fn open(
        endpoint: &str,
        subnets: Subnets,
        uplink: Arc<Uplink>,
        lan: LanStatus,
        channels: TunnelChannels,
        mut slot: OwnedMutexGuard<Option<TunDevice>>,
    ) -> anyhow::Result<Self> {
        let (service, alarms) = (&uplink.service, uplink.get_alarms());
        let options = service.flow.as_ref().context("an IP service has a flow")?;
        let mtu = options.max_message_bytes.try_into()?;
        let mut device =
            slot.take().map_or_else(|| TunDevice::create(&subnets.interface, mtu), Ok)?;
        device.set_mtu(mtu)?;
        let device = OwnedMutexGuard::map(slot, |slot| slot.insert(device));
        let connections = BulkConnections::get_shared(endpoint, &subnets.relays, alarms)?;
        Ok(Self {
            device,
            mtu: options.max_message_bytes as usize,
            sample_interval: (options.deadline / SAMPLES_PER_DEADLINE).max(MIN_SAMPLE_INTERVAL),
            lan,
            subnets,
            flow_name: uplink.flow.get_group().name.clone(),
            channels,
            inbox: connections.open_inbox(&service.peers[0], service.id),
            connections,
            homes: HomeSelector::default(),
            classifier: Classifier::new(options.burst_messages, compute_interval_ns(options)),
            booked_bucket: super::create_booked_bucket(&uplink)?,
            padding_bucket: TokenBucket::new(PADDING_BURST_BYTES, PADDING_BYTE_INTERVAL_NS, 0),
            packet_counts: ["sent_in_padding", "received_in_padding"]
                .map(|direction| alarms.get_message_counter(&service.name, direction)),
            dropped_count: super::get_dropped_counter(&uplink),
            uplink,
        })
    }

    /// Returns once the device cannot be used.
    pub(super) async fn forward_packets(mut self) {
        let mut buffer = vec![0; self.mtu];
        let [mut keepalives, mut link_checks, mut samples] = [
            Duration::from_nanos(KEEPALIVE_INTERVAL_NS),
            LINK_CHECK_INTERVAL,
            self.sample_interval,
        ]
        .map(|period| {
            let mut interval = tokio::time::interval(period);
            interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
            interval
        });
        loop {
            // A flood on one device must not starve the other services.
            tokio::task::consume_budget().await;
            tokio::select! {
                result = self.device.receive_packet(&mut buffer) => match result {
                    Ok((length, arrival)) => self.send_packet(&buffer[..length], arrival),
                    Err(_) => return,
                },
                Some(bytes) = self.inbox.recv() => self.handle_bulk_packet(&bytes),
                Some(BookedPacket { bytes, expiry, confirmation }) = self.channels.incoming.recv() => {
                    if self.write_packet(&bytes, Some(expiry)) {
                        let _ = confirmation.send(());
                    }
                }
                _ = keepalives.tick() => self.send_keepalives(),
                _ = samples.tick() => self.device.sample_backlog(),
                _ = link_checks.tick() => {
                    let Some(count) = self.device.check_link() else { return };
                    self.channels.drops.record_packets(DropCause::DeviceQueueFull, count, None);
                    self.classifier.remove_idle_connections(read_unslewed_time_ns());
                }
            }
        }
    }

    /// Sends a packet of this site to the peer.
    fn send_packet(&mut self, packet: &[u8], arrival: Instant) {
        let connection = match Connection::parse(packet) {
            Some(connection @ Connection { addresses: [source, destination], .. })
                if self.subnets.is_local(source) && self.subnets.is_at_peer(destination) =>
            {
                connection
            }
            // The kernel also sends its neighbor discovery and group reports to the device.
            Some(connection) if connection.addresses[1].is_multicast() => return,
            connection => return self.record_drop(DropCause::InvalidFromSite, connection),
        };
        let now_ns = read_unslewed_time_ns();
        let is_sparse = self.classifier.record_packet(now_ns, connection);
        let is_booked = is_sparse && self.booked_bucket.try_take_token(now_ns);
        let is_connected = |home_index| self.connections.is_connected(home_index);
        let Some(home_index) = self.homes.select_home(now_ns, is_connected).filter(|_| !is_booked)
        else {
            let queue = if is_sparse { &self.channels.sparse } else { &self.channels.busy };
            return match queue.try_reserve() {
                Ok(permit) => permit.send(LocalPacket {
                    bytes: Bytes::copy_from_slice(packet),
                    source: connection.addresses[0],
                    arrival,
                }),
                Err(_) if is_sparse => {
                    self.record_drop(DropCause::SparseQueueFull, Some(connection))
                }
                Err(_) => drop(self.dropped_count.inc()),
            };
        };
        if is_sparse {
            self.record_drop(DropCause::SparseInPadding, Some(connection));
        }
        if self.padding_bucket.has_tokens(now_ns, packet.len() as u64) {
            self.padding_bucket.take_tokens(now_ns, packet.len() as u64);
            self.packet_counts[0].inc();
            self.send_bulk_packet(now_ns, home_index, packet);
        } else {
            self.dropped_count.inc();
        }
    }

    fn send_keepalives(&self) {
        (0..MAX_HOME_COUNT)
            .for_each(|index| self.send_bulk_packet(read_unslewed_time_ns(), index, &[]));
    }

    fn send_bulk_packet(&self, now_ns: u64, home_index: usize, packet: &[u8]) {
        let (service, flags) = (&self.uplink.service, self.homes.encode_flags(now_ns, home_index));
        let request = ClientRequest::SendBulk {
            flow_name: self.flow_name.clone(),
            destination: service.peers[0].clone(),
            payload: [&service.id.to_be_bytes()[..], &[flags], packet].concat().into(),
        };
        self.connections.send_request(home_index, request);
    }

    fn handle_bulk_packet(&mut self, bytes: &[u8]) {
        let Some((&flags, packet)) = bytes.split_first() else { return };
        if self.homes.record_flags(read_unslewed_time_ns(), flags) {
            self.send_keepalives();
        }
        if !packet.is_empty() {
            self.packet_counts[1].inc();
            self.write_packet(packet, None);
        }
    }

    /// Passes a packet of the peer to the kernel, and returns whether that has taken it. A booked one has an `expiry`.
    fn write_packet(&self, packet: &[u8], expiry: Option<Instant>) -> bool {
        let connection = Connection::parse(packet);
        let cause = match connection.map(|connection| connection.addresses) {
            Some([source, destination])
                if self.subnets.is_at_peer(source) && self.subnets.is_local(destination) =>
            {
                // The kernel would send the packet of a lost subnet by the default route, in the clear.
                if self.lan.is_subnet_down(destination) {
                    DropCause::LanDown
                } else if expiry.is_some_and(|expiry| expiry <= Instant::now())
                    || self.device.send_packet(packet).is_err()
                {
                    DropCause::NotWritten
                } else {
                    return true;
                }
            }
            _ => DropCause::InvalidFromPeer,
        };
        self.record_drop(cause, connection);
        false
    }

    fn record_drop(&self, cause: DropCause, connection: Option<Connection>) {
        let addresses = connection.map(|connection| connection.addresses);
        self.channels.drops.record_packets(cause, 1, addresses);
    }
}
