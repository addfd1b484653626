//! Watches the interfaces and addresses on which the services and the heartbeats depend.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use flatwire_client::FlowClass;
use flatwire_sys::ethernet::{InterfaceState, get_interface_state};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::libc;
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Domain, Socket, Type};
use tokio::sync::watch;

use crate::alarm::{AlarmKind, Alarms};
use crate::config::{Device, GatewayConfig};
use crate::device_socket::convert_address;

/// Longest time between two updates if the kernel announces no change.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
const NOTIFICATION_GROUPS: libc::c_int = libc::RTMGRP_LINK
    | libc::RTMGRP_IPV4_IFADDR
    | libc::RTMGRP_IPV4_ROUTE
    | libc::RTMGRP_IPV6_IFADDR
    | libc::RTMGRP_IPV6_ROUTE;
/// Above the number of services, so that one that can carry trips outweighs all others.
const TRIP_FAULT_WEIGHT: u32 = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct PortState {
    /// The interface that leads to the device, if it is known.
    interface: Option<String>,
    fault: Option<String>,
}

/// The LAN side of a service, or of the heartbeats, whose name is empty and whose weight is zero.
struct Port {
    service: String,
    device: Device,
    fault_weight: u32,
    state: watch::Sender<PortState>,
}

/// A service's view of its port.
#[derive(Clone)]
pub(crate) struct LanStatus {
    state: watch::Receiver<PortState>,
    socket: Arc<Socket>,
}

impl LanStatus {
    pub(crate) fn get_fault(&self) -> Option<String> {
        self.state.borrow().fault.clone()
    }

    /// Queries the kernel whether the port can send now. A send call on an interface without carrier
    /// succeeds, and discards the packet.
    pub(crate) fn check_carrier(&self) -> anyhow::Result<()> {
        match &*self.state.borrow() {
            PortState { interface: Some(name), .. } => check_interface(&self.socket, name),
            PortState { fault: Some(cause), .. } => Err(anyhow!(cause.clone())),
            _ => Ok(()),
        }
    }

    pub(crate) async fn wait_for_change(&mut self, timeout: Duration) {
        let _ = tokio::time::timeout(timeout, self.state.changed()).await;
    }
}

pub(crate) struct LanMonitor {
    /// Those of the services in their order, and then that of the heartbeats.
    ports: Vec<Port>,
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
        let services = config.services.iter().map(|service| {
            let carries_trips = matches!(service.device, Device::Goose { .. })
                || service.flow.as_ref().is_some_and(|flow| flow.class == FlowClass::Trip);
            let fault_weight = if carries_trips { TRIP_FAULT_WEIGHT } else { 1 };
            (service.name.clone(), service.device.clone(), fault_weight)
        });
        let heartbeats = config.redundancy.map(|pair| {
            (
                String::new(),
                Device::Udp { listen: Some(pair.listen), connect: Some(pair.partner) },
                0,
            )
        });
        let create_port = |(service, device, fault_weight)| Port {
            service,
            device,
            fault_weight,
            state: Default::default(),
        };
        let ports = services.chain(heartbeats).map(create_port).collect();
        let monitor = Arc::new(Self { ports, socket: Arc::new(socket), alarms });
        monitor.update_ports()?;
        let weak_monitor = Arc::downgrade(&monitor);
        std::thread::spawn(move || {
            while let Some(monitor) = weak_monitor.upgrade() {
                monitor.wait_for_notifications();
                if let Err(error) = monitor.update_ports() {
                    let detail = format_args!("cannot list the interfaces: {error}");
                    monitor.alarms.raise(AlarmKind::DeviceError, detail);
                }
            }
        });
        Ok(monitor)
    }

    /// Iterates in the order of the configuration's services.
    pub(crate) fn iter_statuses(&self) -> impl Iterator<Item = LanStatus> {
        self.ports
            .iter()
            .map(|port| LanStatus { state: port.state.subscribe(), socket: self.socket.clone() })
    }

    /// Returns the sum of the weights of the services whose port has a fault.
    pub(crate) fn get_fault_weight(&self) -> u32 {
        self.iter_faulty_ports().map(|port| port.fault_weight).sum()
    }

    /// Returns whether every service has lost its port, or one has and so have the heartbeats.
    pub(crate) fn is_isolated(&self) -> bool {
        let fault_weight = self.get_fault_weight();
        fault_weight > 0
            && (fault_weight == self.ports.iter().map(|port| port.fault_weight).sum::<u32>()
                || self.iter_faulty_ports().any(|port| port.service.is_empty()))
    }

    fn iter_faulty_ports(&self) -> impl Iterator<Item = &Port> {
        self.ports.iter().filter(|port| port.state.borrow().fault.is_some())
    }

    /// Discards the notifications, since any of them only triggers an update.
    fn wait_for_notifications(&self) {
        let _ = (&*self.socket).read(&mut [0]);
        let mut buffer = [std::mem::MaybeUninit::uninit()];
        while self.socket.recv_with_flags(&mut buffer, libc::MSG_DONTWAIT).is_ok() {}
    }

    fn update_ports(&self) -> io::Result<()> {
        let addresses: Vec<_> = getifaddrs()?.collect();
        for port in &self.ports {
            let (interface, result) = match find_interface(&port.device, &addresses) {
                Ok(Some(name)) => (Some(name.to_owned()), check_interface(&self.socket, name)),
                result => (None, result.map(drop)),
            };
            let state =
                PortState { interface, fault: result.err().map(|error| format!("{error:#}")) };
            let old_state = port.state.borrow().clone();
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

/// Returns the interface through which `device` is reached, or `None` if it can be any. Fails if
/// the `listen` address or the route to the `connect` address is missing.
fn find_interface<'a>(
    device: &'a Device,
    addresses: &'a [InterfaceAddress],
) -> anyhow::Result<Option<&'a str>> {
    let (listen, connect) = match *device {
        Device::Goose { ref interface, .. } => return Ok(Some(interface)),
        Device::Udp { listen, connect } => (listen, connect),
        Device::TcpListen(address) => (Some(address), None),
        Device::TcpConnect(address) => (None, Some(address)),
    };
    if let Some(mut address) = listen {
        address.set_port(0);
        UdpSocket::bind(address)
            .with_context(|| format!("no interface has address {}", address.ip()))?;
    }
    let local_address = match connect {
        Some(address) => Some(
            find_source_address(address)
                .with_context(|| format!("no route to {}", address.ip()))?,
        ),
        None => listen.map(|address| address.ip()),
    };
    let has_local_address = |entry: &&InterfaceAddress| {
        let address = entry.address.as_ref().and_then(convert_address);
        address.is_some_and(|address| Some(address.ip()) == local_address)
    };
    Ok(addresses.iter().find(has_local_address).map(|entry| entry.interface_name.as_str()))
}

/// Returns the source address of the route to `destination`. Sends nothing.
pub(crate) fn find_source_address(destination: SocketAddr) -> io::Result<IpAddr> {
    let socket = Socket::new(Domain::for_address(destination), Type::DGRAM, None)?;
    socket.connect(&destination.into())?;
    Ok(UdpSocket::from(socket).local_addr()?.ip())
}
