//! UDP datagrams, one message each.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Context;
use flatwire_client::Bytes;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::sync::watch;

use crate::alarm::AlarmKind;
use crate::device_socket::{DeviceSocket, PACKET_BUFFER_BYTES};
use crate::lan::LanStatus;
use crate::service::Adapter;
use crate::uplink::Uplink;

pub(crate) struct UdpAdapter {
    socket: DeviceSocket,
    connect: Option<SocketAddr>,
    last_source: watch::Sender<Option<SocketAddr>>,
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
        let socket = UdpSocket::bind(address)
            .and_then(|socket| {
                setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
                if address.is_ipv6() {
                    setsockopt(&socket, sockopt::Ipv6RecvErr, &true)?;
                }
                DeviceSocket::new(socket.into())
            })
            .with_context(|| format!("cannot bind UDP address {address}"))?;
        Ok(Self { socket, connect, last_source: watch::Sender::new(None), uplink })
    }

    /// Sends the device's datagrams to the peers. Never returns.
    pub(crate) async fn forward_datagrams(self: Arc<Self>, lan: LanStatus) {
        let mut buffer = vec![0; PACKET_BUFFER_BYTES];
        loop {
            let info = self.socket.receive_packet(&mut buffer).await;
            let Some(source) = info.source else { continue };
            if self.connect.is_none() {
                self.last_source.send_replace(Some(source));
                lan.record_device(source);
            }
            if self.uplink.service.flow.is_none() {
                continue;
            }
            if self
                .connect
                .is_some_and(|device| device.ip().to_canonical() != source.ip().to_canonical())
            {
                let detail = "the sender is not the configured device";
                self.uplink.raise_device_alarm(AlarmKind::MessageRejected, source, detail);
                continue;
            }
            let _ =
                self.uplink.send_message(buffer[..info.length].to_vec().into(), info.age, source);
        }
    }
}

impl Adapter for UdpAdapter {
    /// Sends to the configured device, or else to the one that last sent.
    fn inject_message(&self, payload: &Bytes, lan: &LanStatus) -> bool {
        let Some(device) = self.connect.or(*self.last_source.borrow()) else {
            let detail = "no device has sent a datagram yet, and connect is not set";
            self.uplink.raise_alarm(AlarmKind::DeviceError, detail);
            return false;
        };
        let result = lan
            .check_carrier()
            .and_then(|()| Ok(self.socket.send_packet(payload, Some(device))?));
        let raise_alarm = |error: anyhow::Error| {
            let detail = format_args!("cannot send a datagram: {error}");
            self.uplink.raise_device_alarm(AlarmKind::DeviceError, device, detail)
        };
        result.map_err(raise_alarm).is_ok()
    }

    fn check_socket(&self) -> bool {
        self.socket.report_losses(&self.uplink);
        true
    }
}
