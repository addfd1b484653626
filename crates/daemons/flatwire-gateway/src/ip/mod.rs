//! Routed IP packets, through one TUN device for each service.
//!
//! A thread of normal priority reads and writes the devices, and has its own connections to the relays for the
//! packets that use idle padding. The forwarding thread sees only those of the booked share, through channels,
//! so a transfer neither takes its time or its locks, nor costs it its real-time priority.

mod block_list;
mod classifier;
mod device;
mod drops;
mod homes;
mod local_subnets;
mod padding;
mod policy_rules;
mod routes;
mod subnets;
mod tunnel;

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::Bytes;
use flatwire_model::TokenBucket;
use flatwire_sys::clock::read_unslewed_time_ns;
use prometheus_client::metrics::counter::Counter;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

use self::device::TunDevice;
use self::drops::Drops;
pub(crate) use self::local_subnets::{LanRoute, LocalSubnets, list_lan_routes};
pub use self::routes::block_stored_prefixes;
pub(crate) use self::routes::{PeerRoutes, RouteErrors};
pub(crate) use self::subnets::Subnets;
use self::tunnel::{Tunnel, TunnelChannels};
use crate::device_socket::Listener;
use crate::flow::compute_interval_ns;
use crate::lan::LanStatus;
use crate::message::Message;
use crate::receipt::Injection;
use crate::service::Adapter;
use crate::uplink::Uplink;

/// Most packets that wait for the booked share, in each of its two queues.
const BOOKED_QUEUE_CAPACITY: usize = 16;
/// How long after its bound the outcome of a peer's packet waits for the other thread.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(500);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("flatwire-ip").enable_all();
    builder.on_thread_start(|| drop(flatwire_sys::thread::set_normal_priority()));
    builder.build().expect("the process can start a thread")
});

/// A peer's packet of the booked share, and where to report that the kernel has taken it before `expiry`.
struct BookedPacket {
    bytes: Bytes,
    expiry: Instant,
    confirmation: oneshot::Sender<()>,
}

/// A packet of this site for the booked share.
struct LocalPacket {
    bytes: Bytes,
    source: IpAddr,
    /// The earliest time at which it can have entered the device.
    arrival: Instant,
}

/// What the versions of one service share. Packets wait in the device between two of them.
#[derive(Default)]
pub(crate) struct SharedDevice {
    /// The tunnel that runs holds the lock.
    slot: Arc<tokio::sync::Mutex<Option<TunDevice>>>,
    drops: Arc<Drops>,
}

impl Drop for SharedDevice {
    fn drop(&mut self) {
        let slot = std::mem::take(&mut self.slot);
        RUNTIME.spawn(async move { drop(slot) });
    }
}

pub(crate) struct IpAdapter {
    incoming: mpsc::UnboundedSender<BookedPacket>,
    drops: Arc<Drops>,
    uplink: Arc<Uplink>,
}

impl IpAdapter {
    /// Creates the device, unless it inherits that of the previous version, and adds its tasks to `tasks`.
    pub(crate) async fn start(
        endpoint: &str,
        subnets: &Subnets,
        uplink: Arc<Uplink>,
        lan: LanStatus,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Self>> {
        let [(sparse, sparse_packets), (busy, busy_packets)] =
            [(); 2].map(|()| mpsc::channel(BOOKED_QUEUE_CAPACITY));
        // The rate of the peer's flow limits their number.
        let (incoming, incoming_packets) = mpsc::unbounded_channel();
        let shared = match uplink.get_listener() {
            Some(Listener::Packets(shared)) => shared,
            _ => Arc::default(),
        };
        let (drops, slot, (started, result)) =
            (shared.drops.clone(), shared.slot.clone(), oneshot::channel());
        uplink.replace_listener(Some(Listener::Packets(shared)));
        let channels =
            TunnelChannels { sparse, busy, incoming: incoming_packets, drops: drops.clone() };
        let (endpoint, subnets, tunnel_uplink) =
            (endpoint.to_owned(), subnets.clone(), uplink.clone());
        // Creating a device blocks for milliseconds, and so does deleting it.
        let run_tunnel = async move {
            match Tunnel::open(
                &endpoint,
                subnets,
                tunnel_uplink,
                lan,
                channels,
                slot.lock_owned().await,
            ) {
                Ok(tunnel) => {
                    let _ = started.send(Ok(()));
                    tunnel.forward_packets().await
                }
                Err(error) => drop(started.send(Err(error))),
            }
        };
        tasks.spawn_on(run_tunnel, RUNTIME.handle());
        result.await??;
        tasks.spawn(send_booked_packets(uplink.clone(), sparse_packets, busy_packets));
        Ok(Arc::new(Self { incoming, drops, uplink }))
    }
}

/// Returns the bucket of the service's own contract, which leaves the other tokens of its flow to the probes.
fn create_booked_bucket(uplink: &Uplink) -> anyhow::Result<TokenBucket> {
    let options = uplink.service.flow.as_ref().context("an IP service has a flow")?;
    Ok(TokenBucket::new(options.burst_messages, compute_interval_ns(options), 0))
}

fn get_dropped_counter(uplink: &Uplink) -> Counter {
    uplink.get_alarms().get_message_counter(&uplink.service.name, "dropped_unbooked")
}

/// Sends the packets within the service's contract, those of sparse connections first.
async fn send_booked_packets(
    uplink: Arc<Uplink>,
    mut sparse: mpsc::Receiver<LocalPacket>,
    mut busy: mpsc::Receiver<LocalPacket>,
) {
    let Ok(mut bucket) = create_booked_bucket(&uplink) else { return };
    let dropped_count = get_dropped_counter(&uplink);
    loop {
        while let Some(delay_ns) = bucket.get_conforming_ns().checked_sub(read_unslewed_time_ns()) {
            tokio::time::sleep(Duration::from_nanos(delay_ns)).await;
        }
        let (LocalPacket { bytes, source, arrival }, is_sparse) = tokio::select! {
            biased;
            Some(packet) = sparse.recv() => (packet, true),
            Some(packet) = busy.recv() => (packet, false),
            else => return,
        };
        // A busy connection has no promise, so its packet raises no alarm for having waited.
        let bound_ns = uplink.get_sender().map_or(u64::MAX, |sender| sender.get_info().bound_ns);
        if !is_sparse && arrival.elapsed() > Duration::from_nanos(bound_ns / 2) {
            dropped_count.inc();
            continue;
        }
        let message = Message::Packet(uplink.service.id, bytes).encode();
        if uplink.send_message(message, arrival.elapsed(), source).is_ok() {
            bucket.take_token(read_unslewed_time_ns());
        }
    }
}

impl Adapter for IpAdapter {
    fn inject_message(
        self: Arc<Self>,
        packet: &Bytes,
        _: &str,
        expiry: Instant,
        _: &LanStatus,
    ) -> Injection {
        let (confirmation, acknowledgement) = oneshot::channel();
        match self.incoming.send(BookedPacket { bytes: packet.clone(), expiry, confirmation }) {
            Ok(()) => {
                Injection::Pending { acknowledgement, deadline: (expiry + OUTCOME_TIMEOUT).into() }
            }
            Err(_) => Injection::Complete(false),
        }
    }

    /// The tunnel ends if its device was deleted or set down.
    fn check_socket(&self, _: &LanStatus) -> bool {
        self.drops.raise_alarms(&self.uplink);
        !self.incoming.is_closed()
    }
}
