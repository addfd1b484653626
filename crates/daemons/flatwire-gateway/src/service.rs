//! The device side of a service, which is opened again until it works.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::{Bytes, Delivery};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::alarm::{AlarmKind, Alarms};
use crate::config::{Device, Service};
use crate::flow::OutgoingFlow;
use crate::goose::GooseAdapter;
use crate::ip::IpAdapter;
use crate::lan::LanStatus;
use crate::presence::PresenceMonitor;
use crate::receipt::Injection;
use crate::recent::{HISTORY_DURATION, RecentMessages};
use crate::tcp::{Role, TcpAdapter, TcpInjector, open_listener};
use crate::udp::{MulticastAdapter, UdpAdapter};
use crate::uplink::Uplink;

/// Longest time between two checks of a socket, or two attempts to open it.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const SILENT_SENDER_CAUSE: &str = "a sender is silent";
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// The sockets of one service.
pub(crate) trait Adapter: Send + Sync {
    /// Passes a message of `peer`, whose bound ends at `expiry`, to the LAN, or raises an alarm.
    fn inject_message(
        self: Arc<Self>,
        message: &Bytes,
        peer: &str,
        expiry: Instant,
        lan: &LanStatus,
    ) -> Injection;
    /// Reports the losses that only the kernel has seen. Returns false if the socket must be replaced.
    fn check_socket(&self, lan: &LanStatus) -> bool;
    /// Returns the longest time until the next [`Self::check_socket`].
    fn get_check_interval(&self) -> Duration {
        CHECK_INTERVAL
    }
    /// Returns why the messages of a publisher or stream do not enter the flow.
    fn find_sender_fault(&self) -> Option<&'static str> {
        None
    }
    /// Returns whether a publisher or stream has not been heard since the start, and is not overdue yet.
    fn has_unheard_sender(&self) -> bool {
        false
    }
    /// Lists the UDP clients for which the peers must have a socket.
    fn list_clients(&self) -> Vec<u32> {
        Vec::new()
    }
    /// Opens the socket of a UDP `client` of `peer`, to which the device may have kept sending.
    fn restore_client(self: Arc<Self>, _peer: &str, _client: u32) {}
}

pub(crate) struct RunningService {
    pub uplink: Arc<Uplink>,
    lan: LanStatus,
    /// `None` while the socket cannot be opened.
    adapter: watch::Sender<Option<Arc<dyn Adapter>>>,
    /// Whether the latest attempt to open it has failed, and was not the first.
    has_open_failed: AtomicBool,
    received_count: Counter,
    /// The frames or datagrams that were sent last. A TCP connection detects its own losses.
    injected_messages: Mutex<RecentMessages>,
}

impl RunningService {
    pub(crate) fn new(
        service: Arc<Service>,
        flow: Arc<OutgoingFlow>,
        lan: LanStatus,
        alarms: &Arc<Alarms>,
    ) -> Arc<Self> {
        let received_count = alarms.get_message_counter(&service.name, "received");
        let uplink = Uplink::new(service, flow, alarms.clone());
        Arc::new(Self {
            uplink,
            lan,
            adapter: watch::Sender::new(None),
            has_open_failed: AtomicBool::new(false),
            received_count,
            injected_messages: Mutex::default(),
        })
    }

    pub(crate) fn get_adapter(&self) -> Option<Arc<dyn Adapter>> {
        self.adapter.borrow().clone()
    }

    pub(crate) fn can_deliver(&self) -> bool {
        (self.lan.is_wildcard || self.lan.get_fault().is_none())
            && !self.has_open_failed.load(Ordering::Relaxed)
    }

    /// Returns why the service's traffic may not pass between this gateway and its devices.
    pub(crate) fn find_fault(&self) -> Option<String> {
        self.lan.get_fault().or_else(|| match self.get_adapter() {
            Some(adapter) => adapter.find_sender_fault().map(str::to_owned),
            None => self
                .has_open_failed
                .load(Ordering::Relaxed)
                .then(|| "its socket is not open".into()),
        })
    }

    /// Returns what has yet to show that it does pass.
    pub(crate) fn find_missing_evidence(&self) -> Option<&'static str> {
        match self.get_adapter() {
            Some(adapter) => {
                adapter.has_unheard_sender().then_some("a sender has not been heard yet")
            }
            None => Some("its socket is not open yet"),
        }
    }

    /// Passes `message`, which is the body of `delivery`, to the LAN.
    pub(crate) fn inject_message(&self, delivery: &Delivery, message: &Bytes) -> Injection {
        let Delivery { flow, age_ns, .. } = delivery;
        let (now, age) = (Instant::now(), Duration::from_nanos(*age_ns));
        let expiry = now + Duration::from_nanos(flow.bound_ns).saturating_sub(age);
        self.received_count.inc();
        let Some(adapter) = self.get_adapter() else {
            let cause = self.lan.get_fault().unwrap_or("the socket is not open".into());
            let detail = format_args!("cannot send a peer's message: {cause}");
            self.uplink.raise_alarm(AlarmKind::DeviceError, detail);
            return Injection::Complete(false);
        };
        let injection = adapter.inject_message(message, &flow.source, expiry, &self.lan);
        if !matches!(injection, Injection::Complete(false))
            && matches!(
                self.uplink.service.device,
                Device::Goose { .. } | Device::Udp { .. } | Device::Multicast(_)
            )
        {
            self.lock_injected_messages().record_message(Instant::now(), message.clone());
        }
        injection
    }

    /// Names the messages that were confirmed just before each LAN fault. Never returns.
    pub(crate) async fn report_lan_losses(self: Arc<Self>) {
        let mut lan = self.lan.clone();
        loop {
            let fault_count = lan.get_fault_count();
            while lan.get_fault_count() == fault_count {
                lan.wait_for_change(Duration::MAX).await;
            }
            // The fault may end before the next regular check of the circuit.
            self.uplink.flow.change.notify_one();
            let ranges =
                self.lock_injected_messages().take_ranges(Instant::now(), HISTORY_DURATION);
            self.uplink.report_ranges(ranges, "the LAN fault");
        }
    }

    fn lock_injected_messages(&self) -> MutexGuard<'_, RecentMessages> {
        self.injected_messages.lock().expect("no holder of the lock panics")
    }

    /// Keeps the service's socket open. Never returns.
    pub(crate) async fn maintain_adapter(self: Arc<Self>, endpoint: Arc<str>) {
        let (mut lan, mut is_first_attempt) = (self.lan.clone(), true);
        loop {
            let (mut tasks, open_time) = (JoinSet::new(), Instant::now());
            match open_adapter(&endpoint, &self.uplink, &self.lan, &mut tasks).await {
                Ok(adapter) => {
                    self.adapter.send_replace(Some(adapter.clone()));
                    self.has_open_failed.store(false, Ordering::Relaxed);
                    while adapter.check_socket(&lan) && !lan.has_lost_group(open_time) {
                        lan.wait_for_change(adapter.get_check_interval()).await;
                    }
                    self.adapter.send_replace(None);
                    self.uplink.clear_alarms(AlarmKind::DeviceSilent);
                    // A socket that closed after its successor had opened would take that one's
                    // group membership with it.
                    tasks.shutdown().await;
                    self.uplink.replace_listener(None);
                }
                // The service that this one replaces may not have closed its socket yet.
                Err(_) if std::mem::take(&mut is_first_attempt) => {
                    self.uplink.replace_listener(None);
                    tokio::time::sleep(FIRST_RETRY_INTERVAL).await
                }
                Err(error) => {
                    self.has_open_failed.store(true, Ordering::Relaxed);
                    self.uplink.replace_listener(None);
                    // The monitor may not have recorded the fault yet.
                    if lan.get_fault().is_none() && lan.check_carrier().is_ok() {
                        self.uplink.raise_alarm(AlarmKind::DeviceError, error);
                    }
                    lan.wait_for_change(CHECK_INTERVAL).await;
                }
            }
        }
    }
}

impl Drop for RunningService {
    fn drop(&mut self) {
        // A message that awaits its outcome still holds `uplink`.
        self.uplink.replace_listener(None);
        self.uplink.clear_alarms(AlarmKind::DeviceSilent);
    }
}

async fn open_adapter(
    endpoint: &str,
    uplink: &Arc<Uplink>,
    lan: &LanStatus,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<Arc<dyn Adapter>> {
    Ok(match &uplink.service.device {
        Device::Goose { interface, filter } => {
            let adapter = Arc::new(GooseAdapter::open(interface, filter.clone(), uplink.clone())?);
            tasks.spawn(adapter.clone().forward_frames(lan.clone()));
            adapter
        }
        &Device::Udp { listen, connect } => {
            let adapter = UdpAdapter::open(endpoint, listen, connect, uplink.clone(), lan.clone())?;
            tasks.spawn(adapter.forward_datagrams());
            adapter
        }
        Device::Multicast(group) => MulticastAdapter::start(group, uplink.clone(), tasks)?,
        Device::Ip(subnets) => {
            IpAdapter::start(endpoint, subnets, uplink.clone(), lan.clone(), tasks).await?
        }
        Device::TcpListen(address) => {
            let listener = open_listener(*address)
                .await
                .with_context(|| format!("cannot bind TCP address {address}"))?;
            start_tcp_adapter(Role::Listen(listener), uplink, lan, tasks)
        }
        &Device::TcpConnect(address) => {
            start_tcp_adapter(Role::Connect(address), uplink, lan, tasks)
        }
    })
}

fn start_tcp_adapter(
    role: Role,
    uplink: &Arc<Uplink>,
    lan: &LanStatus,
    tasks: &mut JoinSet<()>,
) -> Arc<dyn Adapter> {
    let presence = match role {
        Role::Connect(device) => Some(Mutex::new(PresenceMonitor::new(device))),
        Role::Listen(_) => None,
    };
    let adapter = TcpAdapter::new(role, uplink.clone(), lan.clone());
    let (handle_message, accept_streams) = adapter.start_service();
    tasks.spawn(accept_streams);
    Arc::new(TcpInjector { handle_message, uplink: uplink.clone(), presence })
}
