//! UDP datagrams, one message each.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Context;
use tokio::sync::watch;

use crate::alarm::AlarmKind;
use crate::device_socket::{DeviceSocket, PACKET_BUFFER_BYTES};
use crate::uplink::Uplink;

pub(crate) struct UdpAdapter {
    socket: DeviceSocket,
    connect: Option<SocketAddr>,
    last_source: watch::Sender<Option<SocketAddr>>,
    uplink: Arc<Uplink>,
}

impl UdpAdapter {
    pub fn open(
        listen: Option<SocketAddr>,
        connect: Option<SocketAddr>,
        uplink: Arc<Uplink>,
    ) -> anyhow::Result<Self> {
        let address = listen.unwrap_or(match connect {
            Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        });
        let socket = UdpSocket::bind(address)
            .and_then(|socket| DeviceSocket::new(socket.into()))
            .with_context(|| format!("cannot bind UDP address {address}"))?;
        Ok(Self { socket, connect, last_source: watch::Sender::new(None), uplink })
    }

    /// Sends the device's datagrams to the peers. Never returns.
    pub async fn forward_datagrams(self: Arc<Self>) {
        let mut buffer = vec![0; PACKET_BUFFER_BYTES];
        loop {
            let info = self.socket.receive_packet(&mut buffer, &self.uplink).await;
            let Some(source) = info.source.filter(|_| self.uplink.service.flow.is_some()) else {
                continue;
            };
            if self.connect.is_some_and(|device| device.ip() != source.ip()) {
                self.uplink.raise_alarm(
                    AlarmKind::MessageRejected,
                    format_args!("{source} is not the configured device"),
                );
                continue;
            }
            self.last_source.send_replace(Some(source));
            let _ = self.uplink.send_message(buffer[..info.length].to_vec().into(), info.age);
        }
    }

    /// Sends a peer's datagram to the configured device, or else to the one that last sent.
    pub fn inject_datagram(&self, payload: &[u8]) {
        let Some(device) = self.connect.or(*self.last_source.borrow()) else {
            return self.uplink.raise_alarm(
                AlarmKind::DeviceError,
                "no device has sent a datagram yet, and connect is not set",
            );
        };
        if let Err(error) = self.socket.get_socket().send_to(payload, &device.into()) {
            self.uplink.raise_alarm(
                AlarmKind::DeviceError,
                format_args!("cannot send to {device}: {error}"),
            );
        }
    }
}
