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
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;
use tun_rs::AsyncDevice;

use super::classifier::{Classifier, Connection};
use super::homes::{HomeSelector, KEEPALIVE_INTERVAL_NS};
use super::padding::BulkConnections;
use super::subnets::Routes;
use super::{BookedPacket, SharedRefusals, Subnets};
use crate::flow::compute_interval_ns;
use crate::uplink::Uplink;

/// A service sends at most 100 Mbit/s into the padding, so that its relay reads no flood only to drop it.
const PADDING_BYTE_INTERVAL_NS: u64 = 80;
const PADDING_BURST_BYTES: u32 = 256 << 10;
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A tunnel's ends of the channels to the forwarding thread.
pub(super) struct TunnelChannels {
    /// The packets of sparse connections for the booked share.
    pub sparse: mpsc::Sender<Bytes>,
    /// Those of busy connections, while no padding reaches the peer.
    pub busy: mpsc::Sender<Bytes>,
    pub incoming: mpsc::UnboundedReceiver<BookedPacket>,
    pub refusals: SharedRefusals,
}

pub(super) struct Tunnel {
    device: AsyncDevice,
    mtu: usize,
    routes: Routes,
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
}

impl Tunnel {
    pub(super) fn open(
        endpoint: &str,
        subnets: Subnets,
        uplink: Arc<Uplink>,
        channels: TunnelChannels,
    ) -> anyhow::Result<Self> {
        let (service, alarms) = (&uplink.service, uplink.get_alarms());
        let options = service.flow.as_ref().context("an IP service has a flow")?;
        let (device, routes) = subnets.create_device(options.max_message_bytes.try_into()?)?;
        let connections = BulkConnections::get_shared(endpoint, &subnets.relays, alarms)?;
        Ok(Self {
            device,
            mtu: options.max_message_bytes as usize,
            routes,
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
            uplink,
        })
    }

    /// Returns once the device or its routes cannot be used.
    pub(super) async fn forward_packets(mut self) {
        let mut buffer = vec![0; self.mtu];
        let [mut keepalives, mut route_checks] =
            [Duration::from_nanos(KEEPALIVE_INTERVAL_NS), ROUTE_CHECK_INTERVAL].map(|period| {
                let mut interval = tokio::time::interval(period);
                interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
                interval
            });
        loop {
            // A flood on one device must not starve the other services.
            tokio::task::consume_budget().await;
            tokio::select! {
                result = self.device.recv(&mut buffer) => match result {
                    Ok(length) => self.send_packet(&buffer[..length]),
                    Err(_) => return,
                },
                Some(bytes) = self.inbox.recv() => self.handle_bulk_packet(&bytes),
                Some(BookedPacket { bytes, expiry, confirmation }) = self.channels.incoming.recv() => {
                    if Instant::now() < expiry && self.write_packet(&bytes) {
                        let _ = confirmation.send(());
                    }
                }
                _ = keepalives.tick() => self.send_keepalives(),
                _ = route_checks.tick() => if !self.routes.restore_routes() {
                    return;
                },
            }
        }
    }

    /// Sends a packet of this site to the peer.
    fn send_packet(&mut self, packet: &[u8]) {
        // The kernel also sends its neighbor discovery and group reports to the device.
        let is_for_peer =
            |connection: &Connection| self.subnets.is_at_peer(connection.addresses[1]);
        let Some(connection) = Connection::parse(packet).filter(is_for_peer) else { return };
        if !self.subnets.is_local(connection.addresses[0]) {
            return self.record_refusal(false, Some(connection));
        }
        let now_ns = read_unslewed_time_ns();
        let is_sparse = self.classifier.record_packet(now_ns, connection);
        let is_booked = is_sparse && self.booked_bucket.try_take_token(now_ns);
        let is_connected = |home_index| self.connections.is_connected(home_index);
        match self.homes.select_home(now_ns, is_connected).filter(|_| !is_booked) {
            Some(home_index) if self.padding_bucket.has_tokens(now_ns, packet.len() as u64) => {
                self.padding_bucket.take_tokens(now_ns, packet.len() as u64);
                self.packet_counts[0].inc();
                self.send_bulk_packet(now_ns, home_index, packet);
            }
            Some(_) => {}
            None => {
                let queue = if is_sparse { &self.channels.sparse } else { &self.channels.busy };
                if let Ok(permit) = queue.try_reserve() {
                    permit.send(Bytes::copy_from_slice(packet));
                }
            }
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
            self.write_packet(packet);
        }
    }

    /// Passes a packet of the peer to the kernel, and returns whether that has taken it.
    fn write_packet(&self, packet: &[u8]) -> bool {
        match Connection::parse(packet) {
            Some(Connection { addresses: [source, destination], .. })
                if self.subnets.is_at_peer(source) && self.subnets.is_local(destination) =>
            {
                self.device.try_send(packet).is_ok()
            }
            connection => {
                self.record_refusal(true, connection);
                false
            }
        }
    }

    fn record_refusal(&self, is_from_peer: bool, connection: Option<Connection>) {
        let mut refusals = self.channels.refusals.lock().expect("no holder of the lock panics");
        let refusals = &mut refusals[usize::from(is_from_peer)];
        refusals.count += 1;
        refusals.addresses = connection.map(|connection| connection.addresses);
    }
}
