//! UDP datagrams, one message each.

mod socket;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flatwire_client::Bytes;
use tokio::sync::watch;

use self::socket::DatagramSocket;
use crate::alarm::AlarmKind;
use crate::arrival::ArrivalClock;
use crate::departure::confirm_departure;
use crate::device_socket::PACKET_BUFFER_BYTES;
use crate::lan::LanStatus;
use crate::neighbor::{Resolution, resolve_neighbor};
use crate::receipt::Injection;
use crate::service::Adapter;
use crate::uplink::Uplink;

/// How long a datagram blocks the thread for a neighbor that the kernel had forgotten.
const RESOLUTION_TIMEOUT: Duration = Duration::from_millis(3);
const RESOLUTION_POLL_INTERVAL: Duration = Duration::from_micros(200);

pub(crate) struct UdpAdapter {
    socket: DatagramSocket,
    local_address: IpAddr,
    connect: Option<SocketAddr>,
    last_source: watch::Sender<Option<SocketAddr>>,
    /// The address to which the device last sent, if `local_address` is a wildcard.
    reply_address: watch::Sender<Option<IpAddr>>,
    uplink: Arc<Uplink>,
}

impl UdpAdapter {
    pub(crate) fn open(
        listen: Option<SocketAddr>,
        connect: Option<SocketAddr>,
        uplink: Arc<Uplink>,
    ) -> anyhow::Result<Self> {
        let address = listen.unwrap_or(match connect {
            Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        });
        let socket = DatagramSocket::bind(address, uplink.service.is_urgent())
            .with_context(|| format!("cannot bind UDP address {address}"))?;
        Ok(Self {
            socket,
            local_address: address.ip(),
            connect,
            last_source: watch::Sender::new(None),
            reply_address: watch::Sender::new(None),
            uplink,
        })
    }

    /// Sends the device's datagrams to the peers. Never returns.
    pub(crate) async fn forward_datagrams(self: Arc<Self>, lan: LanStatus) {
        let (mut buffer, mut clock) = (vec![0; PACKET_BUFFER_BYTES], ArrivalClock::default());
        loop {
            let mut info = self.socket.socket.receive_packet(&mut buffer, &mut clock).await;
            info.age += self.uplink.wait_for_previous_flow().await;
            let Some(source) = info.source else { continue };
            if self.connect.is_none() {
                let previous = self.last_source.send_replace(Some(source));
                if previous.is_none_or(|previous| previous.ip() != source.ip()) {
                    lan.record_device(source);
                    resolve_neighbor(self.local_address, source);
                }
            }
            let is_device = self
                .connect
                .is_none_or(|device| device.ip().to_canonical() == source.ip().to_canonical());
            if is_device {
                self.reply_address.send_replace(info.local_address);
            }
            if self.uplink.service.flow.is_none() {
                continue;
            }
            if !is_device {
                let detail = "the sender is not the configured device";
                self.uplink.raise_device_alarm(AlarmKind::MessageRejected, source, detail);
                continue;
            }
            let _ =
                self.uplink.send_message(buffer[..info.length].to_vec().into(), info.age, source);
        }
    }

    fn get_destination(&self) -> Option<SocketAddr> {
        self.connect.or(*self.last_source.borrow())
    }

    /// Returns whether the address of `device` is resolved within a short time.
    fn wait_for_resolution(&self, device: SocketAddr, expiry: Instant) -> bool {
        let deadline = expiry.min(Instant::now() + RESOLUTION_TIMEOUT);
        while resolve_neighbor(self.local_address, device) != Resolution::Complete {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(RESOLUTION_POLL_INTERVAL);
        }
        true
    }

    /// Fails if the kernel would hold `payload`, or `expiry` has passed.
    fn send_datagram(
        &self,
        payload: &[u8],
        device: SocketAddr,
        expiry: Instant,
    ) -> anyhow::Result<u32> {
        let resolution = resolve_neighbor(self.local_address, device);
        let can_send = match resolution {
            Resolution::Complete | Resolution::Blocked => true,
            Resolution::Started => self.wait_for_resolution(device, expiry),
            Resolution::Unanswered => false,
        };
        ensure!(can_send, "the device does not answer address resolution");
        ensure!(Instant::now() < expiry, "its bound has ended");
        let number = self.socket.send_datagram(payload, *self.reply_address.borrow(), device)?;
        if resolution == Resolution::Blocked && !self.wait_for_resolution(device, expiry) {
            let detail = "a datagram waits for address resolution, and may reach the device late; permit UDP port 9 in this host's firewall";
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail);
        }
        Ok(number)
    }
}

impl Adapter for UdpAdapter {
    /// Sends to the configured device, or else to the one that last sent.
    fn inject_message(
        self: Arc<Self>,
        payload: &Bytes,
        expiry: Instant,
        lan: &LanStatus,
    ) -> Injection {
        let Some(device) = self.get_destination() else {
            let detail = "no device has sent a datagram yet, and connect is not set";
            self.uplink.raise_alarm(AlarmKind::DeviceError, detail);
            return Injection::Complete(false);
        };
        let result = lan.check_carrier().and_then(|()| self.send_datagram(payload, device, expiry));
        let uplink = self.uplink.clone();
        let raise_alarm =
            move |detail: String| uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail);
        match result {
            Ok(number) => confirm_departure(
                lan,
                expiry,
                move || self.socket.find_departure(number, device.ip()),
                move |cause| raise_alarm(format!("a datagram {cause}")),
            ),
            Err(error) => {
                raise_alarm(format!("cannot send a datagram: {error}"));
                Injection::Complete(false)
            }
        }
    }

    /// Also resolves the device's address ahead of the next datagram.
    fn check_socket(&self, lan: &LanStatus) -> bool {
        if let Some(device) = self.get_destination().filter(|_| lan.check_carrier().is_ok()) {
            resolve_neighbor(self.local_address, device);
        }
        self.socket.socket.report_losses(&self.uplink);
        for (device, error) in self.socket.take_errors() {
            let detail = format_args!("a datagram did not reach the device: {error}");
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail);
        }
        true
    }
}
