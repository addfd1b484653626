//! Watches the interfaces, addresses, groups and routes on which the services and the heartbeats depend, and
//! has the routes and groups repaired.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use flatwire_sys::ethernet::{InterfaceState, get_interface_state};
use flatwire_sys::interface_stack::{Interface, InterfaceTable};
use netlink_packet_core::{Emitable, NLM_F_ACK, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::RouteNetlinkMessage;
use nix::libc;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Domain, Socket, Type};
use tokio::sync::watch;

use crate::alarm::{AlarmKind, Alarms};
use crate::config::{Device, GatewayConfig, Service};
use crate::goose::{FilterIndex, FrameFilter, InjectedStates};
use crate::ip::{LanRoute, LocalSubnets, PeerRoutes, RouteErrors, Subnets, list_lan_routes};
use crate::membership::list_memberships;
use crate::neighbor::{Resolution, resolve_neighbor};
use crate::physical::PhysicalPorts;
use crate::route::{find_bridge_port, find_prefix_length, iter_subnets};

/// Longest time between two updates if the kernel announces no change.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const NOTIFICATION_GROUPS: libc::c_int = libc::RTMGRP_LINK
    | libc::RTMGRP_IPV4_IFADDR
    | libc::RTMGRP_IPV4_ROUTE
    | libc::RTMGRP_IPV6_IFADDR
    | libc::RTMGRP_IPV6_ROUTE
    | libc::RTMGRP_IPV4_RULE
    | 1 << (libc::RTNLGRP_IPV6_RULE - 1);
/// Above the number of services, so that one that can carry trips outweighs all others.
const TRIP_FAULT_WEIGHT: u32 = 1 << 16;
/// Twice the longest repeat interval of a GOOSE publisher.
pub(crate) const MAX_TIME_TO_LIVE: Duration = Duration::from_secs(120);
pub(crate) const TIME_TO_LIVE_MARGIN: Duration = Duration::from_millis(500);
/// Twice the interval at which an active service checks its device.
const SILENCE_VALIDITY: Duration = Duration::from_secs(1);
/// Has a file for each VLAN interface of this network namespace.
const VLAN_DIRECTORY: &str = "/proc/self/net/vlan";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct PortState {
    /// The interface that leads to the device, if it is known.
    interface: Option<String>,
    fault: Option<String>,
    physical: PhysicalPorts,
    /// Whether the interface belongs to a bridge or bond.
    has_controller: bool,
    /// How often the interface or one of its physical ports has failed.
    fault_count: u64,
    /// The most specific route that has led to the device since the start.
    best_route: Option<DeviceRoute>,
    /// Those of an IP service.
    local_subnets: LocalSubnets,
    /// Why a multicast datagram would leave without a valid source address.
    address_fault: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct DeviceRoute {
    device: IpAddr,
    prefix_length: u32,
    interface: String,
}

/// The devices that use a wildcard `listen` address.
#[derive(Clone, Default, PartialEq, Eq)]
struct KnownDevices {
    /// Those with an open TCP connection.
    connected: Vec<SocketAddr>,
    /// The last sender of a datagram, or a device that stopped answering after the last accept.
    latest: Option<SocketAddr>,
}

/// The LAN side of a service, or of the heartbeats, whose name is empty and whose weight is zero.
struct Port {
    service: String,
    device: Device,
    fault_weight: u32,
    state: watch::Sender<PortState>,
    devices: watch::Sender<KnownDevices>,
    silence_time: SilenceTime,
    /// Whether the service takes packets from the LAN.
    is_sender: bool,
    /// The start of the latest update that found the interface outside the service's multicast group.
    group_loss_time: watch::Sender<Option<Instant>>,
}

/// The kernel's state in one update.
struct Snapshot {
    interfaces: InterfaceTable,
    /// Empty without an IP service.
    lan_routes: Vec<LanRoute>,
    route_errors: RouteErrors,
}

impl Port {
    fn new(service: String, device: Device, fault_weight: u32, is_sender: bool) -> Arc<Self> {
        let (state, devices, silence_time, group_loss_time) = Default::default();
        Arc::new(Self {
            service,
            device,
            fault_weight,
            state,
            devices,
            silence_time,
            is_sender,
            group_loss_time,
        })
    }

    fn has_fault(&self) -> bool {
        self.state.borrow().fault.is_some()
    }

    /// Returns the `listen` address if the port's state depends on nothing else.
    fn get_shared_address(&self) -> Option<IpAddr> {
        let (Device::Udp { listen: Some(address), connect: None } | Device::TcpListen(address)) =
            self.device
        else {
            return None;
        };
        let has_no_device = *self.devices.borrow() == KnownDevices::default();
        (address.is_ipv4() && has_no_device).then_some(address.ip())
    }

    fn has_silent_device(&self) -> bool {
        self.silence_time.borrow().is_some_and(|time| time.elapsed() < SILENCE_VALIDITY)
    }

    fn is_wildcard(&self) -> bool {
        matches!(
            self.device,
            Device::Udp { listen: Some(address), connect: None } | Device::TcpListen(address)
                if address.ip().is_unspecified()
        )
    }
}

/// The time from the latest selected GOOSE frame until every publisher should have sent another.
type FrameWindow = watch::Sender<Option<Range<Instant>>>;

/// When a service last found its device silent.
type SilenceTime = watch::Sender<Option<Instant>>;

/// The MAC addresses of this host's interfaces, by index.
type HostAddresses = watch::Sender<BTreeMap<u32, [u8; 6]>>;

/// The filters of the services that select frames, with their interfaces.
type Filters = watch::Sender<FilterIndex<Arc<(String, FrameFilter)>>>;

/// A service's view of its port.
#[derive(Clone)]
pub(crate) struct LanStatus {
    state: watch::Receiver<PortState>,
    /// Whether the devices can be on any interface.
    pub is_wildcard: bool,
    port: Arc<Port>,
    filters: Filters,
    frame_window: FrameWindow,
    host_addresses: HostAddresses,
    injected_states: Arc<Mutex<InjectedStates>>,
    socket: Arc<Socket>,
}

impl LanStatus {
    #[cfg(test)]
    pub(crate) fn create_working() -> Self {
        Self {
            state: watch::channel(PortState::default()).1,
            is_wildcard: false,
            frame_window: Default::default(),
            host_addresses: Default::default(),
            injected_states: Default::default(),
            port: Port::new(String::new(), Device::Udp { listen: None, connect: None }, 0, false),
            filters: Default::default(),
            socket: Arc::new(Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap()),
        }
    }

    pub(crate) fn get_fault(&self) -> Option<String> {
        self.state.borrow().fault.clone()
    }

    pub(crate) fn get_fault_count(&self) -> u64 {
        self.state.borrow().fault_count
    }

    /// Returns whether `address` is in a subnet of an IP service that this host cannot reach.
    pub(crate) fn is_subnet_down(&self, address: IpAddr) -> bool {
        self.state.borrow().local_subnets.is_down(address)
    }

    /// Returns whether the kernel has dropped the membership of a multicast socket that was opened at `open_time`.
    pub(crate) fn has_lost_group(&self, open_time: Instant) -> bool {
        self.port.group_loss_time.borrow().is_some_and(|time| time > open_time)
    }

    /// Returns whether some service takes `frame` from `interface`.
    pub(crate) fn is_frame_selected(&self, interface: &str, frame: &[u8]) -> bool {
        self.has_filter(interface, frame, |_| true)
    }

    /// Returns whether such a service also lists the source of `frame` among its `publishers`.
    pub(crate) fn is_publisher_listed(&self, interface: &str, frame: &[u8]) -> bool {
        self.has_filter(interface, frame, |filter| !filter.publishers.is_empty())
    }

    fn has_filter(
        &self,
        interface: &str,
        frame: &[u8],
        is_counted: fn(&FrameFilter) -> bool,
    ) -> bool {
        let filters = self.filters.borrow();
        let mut candidates = filters.iter_candidates(frame).map(|entry| &**entry);
        candidates
            .any(|(name, filter)| name == interface && is_counted(filter) && filter.matches(frame))
    }

    pub(crate) fn is_host_address(&self, address: &[u8; 6]) -> bool {
        self.host_addresses.borrow().values().any(|other| other == address)
    }

    pub(crate) fn find_host_address(&self, interface_index: u32) -> Option<[u8; 6]> {
        self.host_addresses.borrow().get(&interface_index).copied()
    }

    /// Returns the fault of a physical port below the interface. Its other ports may still work.
    pub(crate) fn get_port_fault(&self) -> Option<String> {
        self.state.borrow().physical.fault.clone()
    }

    /// See [`PhysicalPorts::groups`].
    pub(crate) fn list_port_groups(&self) -> Vec<Vec<u32>> {
        self.state.borrow().physical.groups.clone()
    }

    /// Returns whether the interface belongs to a bridge or bond.
    pub(crate) fn has_controller(&self) -> bool {
        self.state.borrow().has_controller
    }

    /// All services share the result.
    pub(crate) fn lock_injected_states(&self) -> MutexGuard<'_, InjectedStates> {
        self.injected_states.lock().expect("no holder of the lock panics")
    }

    /// Queries the kernel whether the port can send now. A send call on an interface without carrier
    /// succeeds, and discards the packet.
    pub(crate) fn check_carrier(&self) -> anyhow::Result<()> {
        match &*self.state.borrow() {
            PortState { address_fault: Some(cause), .. } => Err(anyhow!(cause.clone())),
            PortState { interface: Some(name), .. } => check_interface(&self.socket, name),
            PortState { fault: Some(cause), .. } => Err(anyhow!(cause.clone())),
            _ => Ok(()),
        }
    }

    /// Makes a port with a wildcard `listen` address watch the interface that leads to `device`.
    pub(crate) fn record_device(&self, device: SocketAddr) {
        self.update_devices(|devices| devices.latest = Some(device));
    }

    /// Does the same until [`Self::record_disconnection`].
    pub(crate) fn record_connection(&self, device: SocketAddr) {
        self.update_devices(|devices| {
            devices.connected.push(device);
            devices.latest = None;
        });
    }

    pub(crate) fn record_disconnection(&self, device: SocketAddr) {
        self.update_devices(|devices| devices.connected.retain(|other| *other != device));
    }

    /// Records that the device does not answer address resolution, although the kernel may have its address.
    pub(crate) fn record_silent_device(&self, now: Instant) {
        self.port.silence_time.send_replace(Some(now));
    }

    /// Records that a GOOSE publisher has announced its next frame within `time_to_live`.
    pub(crate) fn expect_frame(&self, time_to_live: Duration) {
        let now = Instant::now();
        let end = now + time_to_live.min(MAX_TIME_TO_LIVE) + TIME_TO_LIVE_MARGIN;
        self.frame_window.send_modify(|window| {
            *window = Some(now..window.take().map_or(end, |window| window.end.max(end)))
        });
    }

    fn update_devices(&self, change: impl FnOnce(&mut KnownDevices)) {
        if self.is_wildcard {
            self.port.devices.send_modify(change);
            // The kernel's acknowledgement wakes the monitor's thread.
            let payload = NetlinkPayload::<RouteNetlinkMessage>::Noop;
            let (mut message, mut request) =
                (NetlinkMessage::new(NetlinkHeader::default(), payload), Vec::new());
            message.header.flags = NLM_F_ACK;
            let _ = message.emit(&mut request);
            let _ = self.socket.send_with_flags(&request, libc::MSG_DONTWAIT);
        }
    }

    pub(crate) async fn wait_for_change(&mut self, timeout: Duration) {
        let _ = tokio::time::timeout(timeout, self.state.changed()).await;
    }
}

pub(crate) struct LanMonitor {
    /// Those of the services, and that of the heartbeats.
    ports: watch::Sender<Arc<[Arc<Port>]>>,
    /// Held during an update, which must not see a port that another is removing.
    peer_routes: Mutex<PeerRoutes>,
    filters: Filters,
    frame_window: FrameWindow,
    host_addresses: HostAddresses,
    injected_states: Arc<Mutex<InjectedStates>>,
    /// Receives the kernel's notifications, and serves for interface queries.
    socket: Arc<Socket>,
    alarms: Arc<Alarms>,
}

impl LanMonitor {
    /// Starts a thread that raises `lan_down` and `lan_up`, because listing the addresses can block.
    pub(crate) fn start(config: &GatewayConfig, alarms: Arc<Alarms>) -> io::Result<Arc<Self>> {
        let socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, None)?;
        bind(socket.as_raw_fd(), &NetlinkAddr::new(0, NOTIFICATION_GROUPS as u32))?;
        socket.set_read_timeout(Some(UPDATE_INTERVAL))?;
        let heartbeats = config.redundancy.iter().map(|pair| {
            let device = Device::Udp { listen: Some(pair.listen), connect: Some(pair.partner) };
            Port::new(String::new(), device, 0, false)
        });
        let monitor = Arc::new(Self {
            ports: watch::Sender::new(heartbeats.collect()),
            peer_routes: Mutex::new(PeerRoutes::open(config, &alarms)?),
            filters: Default::default(),
            frame_window: Default::default(),
            host_addresses: Default::default(),
            injected_states: Default::default(),
            socket: Arc::new(socket),
            alarms,
        });
        let ports = monitor.get_ports();
        monitor.update_ports(&mut monitor.lock_routes(), &ports, &ports)?;
        let weak_monitor = Arc::downgrade(&monitor);
        std::thread::spawn(move || {
            while let Some(monitor) = weak_monitor.upgrade() {
                monitor.wait_for_notifications();
                let (mut routes, ports) = (monitor.lock_routes(), monitor.get_ports());
                monitor.update_or_report(&mut routes, &ports, &ports);
            }
        });
        Ok(monitor)
    }

    /// Returns the status of a new port, which is valid after [`Self::replace_ports`].
    pub(crate) fn create_status(&self, service: &Service) -> LanStatus {
        let fault_weight = if service.carries_trips { TRIP_FAULT_WEIGHT } else { 1 };
        let port = Port::new(
            service.name.clone(),
            service.device.clone(),
            fault_weight,
            service.flow.is_some(),
        );
        LanStatus {
            state: port.state.subscribe(),
            is_wildcard: port.is_wildcard(),
            port,
            filters: self.filters.clone(),
            frame_window: self.frame_window.clone(),
            host_addresses: self.host_addresses.clone(),
            injected_states: self.injected_states.clone(),
            socket: self.socket.clone(),
        }
    }

    /// Watches the ports of `statuses` in place of those of the present services. It can block.
    pub(crate) fn replace_ports<'a>(&self, statuses: impl Iterator<Item = &'a LanStatus>) {
        let (mut routes, previous) = (self.lock_routes(), self.get_ports());
        let heartbeats = previous.iter().filter(|port| port.service.is_empty());
        let ports: Arc<[_]> =
            statuses.map(|status| &status.port).chain(heartbeats).cloned().collect();
        let names = HashSet::<_>::from_iter(ports.iter().map(|port| &port.service));
        for port in previous.iter().filter(|port| !names.contains(&port.service)) {
            self.alarms.remove_lan_state(&port.service);
        }
        let known = HashSet::<_>::from_iter(previous.iter().map(Arc::as_ptr));
        let new_ports = ports.iter().filter(|port| !known.contains(&Arc::as_ptr(port)));
        self.update_or_report(&mut routes, &ports, &Vec::from_iter(new_ports.cloned()));
        let mut filters = FilterIndex::default();
        for port in ports.iter() {
            if let Device::Goose { interface, filter } = &port.device {
                filters.insert_entry(filter, Arc::new((interface.clone(), filter.clone())));
            }
        }
        self.filters.send_replace(filters);
        self.ports.send_replace(ports);
    }

    fn lock_routes(&self) -> MutexGuard<'_, PeerRoutes> {
        self.peer_routes.lock().expect("no holder of the lock panics")
    }

    fn get_ports(&self) -> Arc<[Arc<Port>]> {
        self.ports.borrow().clone()
    }

    fn sum_weights(&self, is_counted: impl Fn(&Port) -> bool) -> u32 {
        let weights = self.get_ports();
        let weights = weights.iter().filter(|port| is_counted(port)).map(|port| port.fault_weight);
        weights.fold(0, u32::saturating_add)
    }

    fn has_faulty_port(&self, is_counted: impl Fn(&Port) -> bool) -> bool {
        self.get_ports().iter().any(|port| is_counted(port) && port.has_fault())
    }

    /// Returns the sum of the weights of the services whose port has a fault.
    pub(crate) fn get_fault_weight(&self) -> u32 {
        self.sum_weights(Port::has_fault)
    }

    /// Returns whether every service has lost its port, or one has and so have the heartbeats.
    /// The faults of wildcard addresses alone do not show that, since their devices may have left.
    pub(crate) fn is_isolated(&self) -> bool {
        let fault_weight = self.get_fault_weight();
        fault_weight > 0
            && self.has_faulty_port(|port| !port.is_wildcard())
            && (fault_weight == self.sum_weights(|_| true)
                || self.has_faulty_port(|port| port.service.is_empty()))
    }

    /// Returns whether the heartbeats have lost their port, and no service is known to use another.
    pub(crate) fn may_be_isolated(&self) -> bool {
        self.has_faulty_port(|port| port.service.is_empty()) && !self.has_working_service()
    }

    /// Returns whether some service's interface is known and works. That of a wildcard address is
    /// unknown while it has no device.
    pub(crate) fn has_working_service(&self) -> bool {
        self.get_ports().iter().filter(|port| !port.service.is_empty()).any(|port| {
            matches!(*port.state.borrow(), PortState { interface: Some(_), fault: None, .. })
        })
    }

    /// Returns the time in which the GOOSE publishers fell silent, if all have.
    pub(crate) fn get_expired_frame_window(&self) -> Option<Range<Instant>> {
        self.frame_window.borrow().clone().filter(|window| window.end <= Instant::now())
    }

    /// Returns whether the services that connect to devices outweigh the others, none of those devices
    /// answers address resolution, and no GOOSE publisher is being received.
    pub(crate) fn are_devices_unreachable(&self) -> bool {
        let get_device = |port: &Port| match port.device {
            Device::Udp { connect, .. } => connect.filter(|_| !port.service.is_empty()),
            Device::TcpConnect(address) => Some(address),
            _ => None,
        };
        let weight = self.sum_weights(|port| get_device(port).is_some());
        self.frame_window.borrow().as_ref().is_none_or(|window| window.end <= Instant::now())
            && weight > self.sum_weights(|_| true) / 2
            && self
                .get_ports()
                .iter()
                .filter(|port| !port.has_silent_device())
                .filter_map(|port| get_device(port))
                .all(|device| {
                    let resolution = resolve_neighbor(Ipv4Addr::UNSPECIFIED.into(), device);
                    matches!(resolution, Resolution::Started | Resolution::Unanswered)
                })
    }

    /// Returns whether the services with a fault outweigh the others.
    pub(crate) fn has_lost_majority(&self) -> bool {
        self.get_fault_weight() > self.sum_weights(|_| true) / 2
    }

    /// Discards the notifications, since any of them only triggers an update.
    fn wait_for_notifications(&self) {
        let _ = (&*self.socket).read(&mut [0]);
        let mut buffer = [std::mem::MaybeUninit::uninit()];
        while self.socket.recv_with_flags(&mut buffer, libc::MSG_DONTWAIT).is_ok() {}
    }

    fn update_or_report(
        &self,
        routes: &mut PeerRoutes,
        all_ports: &[Arc<Port>],
        ports: &[Arc<Port>],
    ) {
        if let Err(error) = self.update_ports(routes, all_ports, ports) {
            let detail = format_args!("cannot list the interfaces and routes: {error}");
            self.alarms.raise(AlarmKind::DeviceError, detail);
        }
    }

    /// Repairs the routes of the IP services among `ports`, and then reads the kernel's state.
    fn take_snapshot(&self, routes: &mut PeerRoutes, ports: &[Arc<Port>]) -> io::Result<Snapshot> {
        let services = Vec::from_iter(ports.iter().filter_map(|port| match &port.device {
            Device::Ip(subnets) => Some(subnets),
            _ => None,
        }));
        let interfaces = InterfaceTable::read()?;
        let route_errors = routes.update_routes(&services, &interfaces, &self.alarms)?;
        let lan_routes = match services.is_empty() {
            true => Vec::new(),
            false => list_lan_routes(&interfaces, routes.get_table())?,
        };
        Ok(Snapshot { interfaces, lan_routes, route_errors })
    }

    /// Updates the state of `ports`, which are among `all_ports`.
    fn update_ports(
        &self,
        routes: &mut PeerRoutes,
        all_ports: &[Arc<Port>],
        ports: &[Arc<Port>],
    ) -> io::Result<()> {
        let (start, memberships) = (Instant::now(), LazyCell::new(list_memberships));
        let snapshot = self.take_snapshot(routes, all_ports)?;
        let table = &snapshot.interfaces;
        let addresses = table.0.iter().filter_map(|entry| Some((entry.index, entry.mac_address?)));
        self.host_addresses.send_replace(addresses.collect());
        // The thousands of listeners of a control center have a few addresses, and so a few states.
        let mut transitions = HashMap::<IpAddr, [PortState; 2]>::new();
        for port in ports {
            if let Device::Multicast(group) = &port.device
                && port.is_sender
                && let Ok(index) = if_nametoindex(group.interface.as_str())
                && !memberships.contains(&(index, group.address.ip()))
            {
                port.group_loss_time.send_replace(Some(start));
            }
            let old_state = port.state.borrow().clone();
            let shared_address = port.get_shared_address();
            let transition = shared_address.and_then(|address| transitions.get(&address));
            let state = match transition.filter(|[previous, _]| *previous == old_state) {
                Some([_, state]) => state.clone(),
                None => {
                    let state = self.compute_state(port, &old_state, &snapshot);
                    transitions.extend(
                        shared_address.map(|address| (address, [old_state.clone(), state.clone()])),
                    );
                    state
                }
            };
            if state != old_state {
                port.state.send_replace(state.clone());
            }
            self.alarms.set_lan_state(&port.service, state.fault.is_none());
            if state.fault != old_state.fault {
                let (kind, detail) = match &state.fault {
                    Some(cause) => (AlarmKind::LanDown, cause.as_str()),
                    None => (AlarmKind::LanUp, "the interface and address work again"),
                };
                self.alarms.raise_for_device(&port.service, kind, &port.device, detail);
            }
        }
        Ok(())
    }

    fn compute_state(&self, port: &Port, old_state: &PortState, snapshot: &Snapshot) -> PortState {
        let table = &snapshot.interfaces;
        let (mut best_route, mut local_subnets) =
            (old_state.best_route.clone(), old_state.local_subnets.clone());
        let result = match &port.device {
            Device::Ip(subnets) => {
                let check = |name: &str| check_interface(&self.socket, name);
                let result =
                    local_subnets.update(&subnets.local_prefixes, &snapshot.lan_routes, check);
                self.check_peer_routes(port, subnets, snapshot).and(result)
            }
            _ => self
                .find_interface(port, table, &mut best_route)
                .map(|name| name.map(str::to_owned)),
        };
        let (interface, result) = match result {
            Ok(Some(name)) => (Some(name.clone()), check_interface(&self.socket, &name)),
            result => (None, result.map(drop)),
        };
        // The kernel also knows the interface's alternative names.
        let top =
            interface.as_deref().and_then(|name| table.find_by_index(if_nametoindex(name).ok()?));
        let mut physical =
            top.map(|top| old_state.physical.resolve(table, top)).unwrap_or_default();
        let mut has_lost_port = physical.has_lost_port(&old_state.physical);
        // Only the port behind which the bridge has learned the `connect` device matters to it.
        if let Device::Udp { connect: Some(device), .. } | Device::TcpConnect(device) = port.device
            && (physical.fault.is_some() || has_lost_port)
            && let Some(index) = find_bridge_port(device)
            && physical.groups.iter().flatten().any(|other| *other == index)
        {
            (physical.fault, has_lost_port) = (None, false);
        }
        let address_fault = match (&port.device, top) {
            (Device::Multicast(group), Some(top)) => find_address_fault(top, group.address.ip()),
            _ => None,
        };
        // A service that takes datagrams from the LAN needs no address for that.
        let fault = (result.err().map(|error| format!("{error:#}")))
            .or(address_fault.clone().filter(|_| !port.is_sender))
            .or(physical.fault.clone());
        let has_failed = fault.is_some() && old_state.fault.is_none()
            || interface == old_state.interface && has_lost_port;
        let fault_count = old_state.fault_count + u64::from(has_failed);
        let has_controller = top.is_some_and(|top| top.controller.is_some());
        PortState {
            interface,
            fault,
            physical,
            has_controller,
            fault_count,
            best_route,
            local_subnets,
            address_fault,
        }
    }

    /// Raises an alarm if the kernel has refused a route to the peer, and fails if the service's tunnel exists.
    fn check_peer_routes(
        &self,
        port: &Port,
        subnets: &Subnets,
        snapshot: &Snapshot,
    ) -> anyhow::Result<()> {
        let mut prefixes = subnets.peer_prefixes.iter();
        if let Some(cause) = prefixes.find_map(|prefix| snapshot.route_errors.get(prefix)) {
            self.alarms.raise_for_device(
                &port.service,
                AlarmKind::DeviceError,
                &port.device,
                cause,
            );
            ensure!(snapshot.interfaces.find_by_name(&subnets.interface).is_none(), "{cause}");
        }
        Ok(())
    }

    /// Returns the interface through which the device of `port` is reached, or `None` if it can be
    /// any. Fails if the `listen` address or the route to the device is missing. A route through
    /// another interface that is less specific than `best_route`, such as a default route, does not count.
    fn find_interface<'a>(
        &self,
        port: &'a Port,
        table: &'a InterfaceTable,
        best_route: &mut Option<DeviceRoute>,
    ) -> anyhow::Result<Option<&'a str>> {
        let (listen, connect) = match port.device {
            Device::Goose { ref interface, .. } => {
                ensure!(
                    !Path::new(VLAN_DIRECTORY).join(interface).exists(),
                    "VLAN interface {interface:?} would add and remove tags; set interface to its parent"
                );
                return Ok(Some(interface));
            }
            Device::Multicast(ref group) => return Ok(Some(&group.interface)),
            Device::Ip(_) => unreachable!("LocalSubnets finds the interfaces of an IP service"),
            Device::Udp { listen, connect } => (listen, connect),
            Device::TcpListen(address) => (Some(address), None),
            Device::TcpConnect(address) => (None, Some(address)),
        };
        if let Some(mut address) = listen {
            address.set_port(0);
            UdpSocket::bind(address)
                .with_context(|| format!("no interface has address {}", address.ip()))?;
        }
        let Some(destination) = connect.or_else(|| self.select_device(port, table)) else {
            return Ok(listen.and_then(|address| find_owner(address.ip(), table)));
        };
        self.find_route_interface(destination, table, best_route)
    }

    /// Returns a known device of `port`, if possible one whose interface works.
    fn select_device(&self, port: &Port, table: &InterfaceTable) -> Option<SocketAddr> {
        let KnownDevices { connected: mut devices, latest } = port.devices.borrow().clone();
        devices.extend(latest);
        let is_reachable = |device: &&SocketAddr| {
            let mut best_route = port.state.borrow().best_route.clone();
            self.find_route_interface(**device, table, &mut best_route).is_ok_and(|interface| {
                interface.is_none_or(|name| check_interface(&self.socket, name).is_ok())
            })
        };
        devices.iter().find(is_reachable).or(devices.first()).copied()
    }

    fn find_route_interface<'a>(
        &self,
        destination: SocketAddr,
        table: &'a InterfaceTable,
        best_route: &mut Option<DeviceRoute>,
    ) -> anyhow::Result<Option<&'a str>> {
        let device = destination.ip();
        let (source, prefix_length) = find_source_address(destination)
            .and_then(|source| Ok((source, find_prefix_length(destination)?)))
            .with_context(|| format!("no route to {device}"))?;
        let Some(interface) = find_owner(source, table) else { return Ok(None) };
        let subnet_routes = table.0.iter().filter_map(|entry| find_subnet_route(device, entry));
        // Of equally specific routes, the last one is chosen.
        *best_route = subnet_routes
            .chain(best_route.take().filter(|route| route.device == device))
            .chain([DeviceRoute { device, prefix_length, interface: interface.to_owned() }])
            .max_by_key(|route| route.prefix_length);
        match best_route.as_ref().filter(|route| route.interface != interface) {
            Some(DeviceRoute { interface: expected, .. }) => {
                bail!("no route to {device} on interface {expected:?}, only on {interface:?}")
            }
            None => Ok(Some(interface)),
        }
    }
}

fn check_interface(socket: &Socket, name: &str) -> anyhow::Result<()> {
    match get_interface_state(socket, name) {
        Ok(InterfaceState::Running) => Ok(()),
        Ok(InterfaceState::NoCarrier) => bail!("interface {name:?} has no carrier"),
        Ok(InterfaceState::Down) => bail!("interface {name:?} is down"),
        Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {
            bail!("interface {name:?} does not exist")
        }
        Err(error) => bail!("cannot read the state of interface {name:?}: {error}"),
    }
}

/// Without an address on `interface`, the kernel sends to `group` from 0.0.0.0 or from that of another interface.
fn find_address_fault(interface: &Interface, group: IpAddr) -> Option<String> {
    let has_address =
        interface.addresses.iter().any(|address| address.is_ipv4() == group.is_ipv4());
    let (name, version) = (&interface.name, if group.is_ipv4() { 4 } else { 6 });
    (!has_address).then(|| format!("interface {name:?} has no IPv{version} address"))
}

/// Returns the name of the interface that has `address`.
fn find_owner(address: IpAddr, table: &InterfaceTable) -> Option<&str> {
    table.find_by_address(address.to_canonical()).map(|interface| interface.name.as_str())
}

/// Returns the most specific route that the addresses of `interface` give to `device` while it is up.
fn find_subnet_route(device: IpAddr, interface: &Interface) -> Option<DeviceRoute> {
    let subnets = iter_subnets(interface).filter(|subnet| subnet.contains(&device.to_canonical()));
    let prefix_length = subnets.map(|subnet| subnet.prefix_len()).max()?.into();
    Some(DeviceRoute { device, prefix_length, interface: interface.name.clone() })
}

/// Returns the source address of the route to `destination`. Sends nothing.
pub(crate) fn find_source_address(destination: SocketAddr) -> io::Result<IpAddr> {
    let socket = Socket::new(Domain::for_address(destination), Type::DGRAM, None)?;
    socket.connect(&destination.into())?;
    Ok(UdpSocket::from(socket).local_addr()?.ip())
}
