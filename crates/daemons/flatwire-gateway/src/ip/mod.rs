//! Routed IP packets, through one TUN device for each service.
//!
//! A thread of normal priority reads and writes the devices, and has its own connections to the relays for the
//! packets that use idle padding. The forwarding thread sees only those of the booked share, through channels,
//! so a transfer neither takes its time or its locks, nor costs it its real-time priority.

mod classifier;
mod homes;
mod padding;
mod subnets;
mod tunnel;

use std::net::IpAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::Bytes;
use flatwire_model::TokenBucket;
use flatwire_sys::clock::read_unslewed_time_ns;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

pub(crate) use self::subnets::Subnets;
use self::tunnel::{Tunnel, TunnelChannels};
use crate::alarm::AlarmKind;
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

/// The packets that a tunnel has refused since the last alarm, with the addresses of the latest.
#[derive(Default)]
struct Refusals {
    count: u64,
    addresses: Option<[IpAddr; 2]>,
}

/// Those from this site, and those from the peer.
type SharedRefusals = Arc<Mutex<[Refusals; 2]>>;

pub(crate) struct IpAdapter {
    incoming: mpsc::UnboundedSender<BookedPacket>,
    refusals: SharedRefusals,
    uplink: Arc<Uplink>,
}

impl IpAdapter {
    /// Creates the device and its routes, which last as long as the tasks that this adds to `tasks`.
    pub(crate) async fn start(
        endpoint: &str,
        subnets: &Subnets,
        uplink: Arc<Uplink>,
        tasks: &mut JoinSet<()>,
    ) -> anyhow::Result<Arc<Self>> {
        let [(sparse, sparse_packets), (busy, busy_packets)] =
            [(); 2].map(|()| mpsc::channel(BOOKED_QUEUE_CAPACITY));
        // The rate of the peer's flow limits their number.
        let (incoming, incoming_packets) = mpsc::unbounded_channel();
        let (refusals, (started, result)) = (SharedRefusals::default(), oneshot::channel());
        let channels =
            TunnelChannels { sparse, busy, incoming: incoming_packets, refusals: refusals.clone() };
        let (endpoint, subnets, tunnel_uplink) =
            (endpoint.to_owned(), subnets.clone(), uplink.clone());
        // Creating a device blocks for milliseconds, and so does deleting it.
        let run_tunnel = async move {
            match Tunnel::open(&endpoint, subnets, tunnel_uplink, channels) {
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
        Ok(Arc::new(Self { incoming, refusals, uplink }))
    }
}

/// Returns the bucket of the service's own contract, which leaves the other tokens of its flow to the probes.
fn create_booked_bucket(uplink: &Uplink) -> anyhow::Result<TokenBucket> {
    let options = uplink.service.flow.as_ref().context("an IP service has a flow")?;
    Ok(TokenBucket::new(options.burst_messages, compute_interval_ns(options), 0))
}

/// Sends the packets within the service's contract, those of sparse connections first.
async fn send_booked_packets(
    uplink: Arc<Uplink>,
    mut sparse: mpsc::Receiver<Bytes>,
    mut busy: mpsc::Receiver<Bytes>,
) {
    let Ok(mut bucket) = create_booked_bucket(&uplink) else { return };
    loop {
        while let Some(delay_ns) = bucket.get_conforming_ns().checked_sub(read_unslewed_time_ns()) {
            tokio::time::sleep(Duration::from_nanos(delay_ns)).await;
        }
        let packet = tokio::select! {
            biased;
            Some(packet) = sparse.recv() => packet,
            Some(packet) = busy.recv() => packet,
            else => return,
        };
        let message = Message::Packet(uplink.service.id, packet).encode();
        let _ = uplink.send_message(message, Duration::ZERO, uplink.get_device());
        bucket.take_token(read_unslewed_time_ns());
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
        // The other thread may have been preempted while it holds the lock.
        let refusals = self.refusals.try_lock().map(|mut refusals| std::mem::take(&mut *refusals));
        let causes =
            [(AlarmKind::MessageRejected, "a"), (AlarmKind::MessageUnexpected, "the peer's")];
        for (Refusals { count, addresses }, (kind, article)) in
            refusals.into_iter().flatten().zip(causes)
        {
            let (device, detail) = match addresses {
                _ if count == 0 => continue,
                Some([source, destination]) => (
                    source.to_string(),
                    format!(
                        "{article} packet from {source} to {destination} is outside the service's prefixes"
                    ),
                ),
                None => (String::new(), format!("{article} packet has no valid IP header")),
            };
            self.uplink.get_alarms().raise_with_count(
                &self.uplink.service.name,
                kind,
                count,
                device,
                detail,
            );
        }
        !self.incoming.is_closed()
    }
}
