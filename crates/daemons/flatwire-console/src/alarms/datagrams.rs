//! Sends datagrams to the one address of a name at which the receiver listens.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::io::Interest;
use tokio::net::{UdpSocket, lookup_host};
use tokio::time::{Instant, sleep, timeout};

/// Keeps a burst within the socket buffer of the receiver.
const DATAGRAM_INTERVAL: Duration = Duration::from_millis(2);
/// The name is resolved again for the first datagram after this time.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(2);
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The time that a host has to refuse a datagram.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) struct DatagramSender {
    name: String,
    /// The latest answer of the resolver. The address in use is first.
    addresses: Vec<SocketAddr>,
    /// Until when the address in use needs no check.
    expiry_time: Instant,
}

impl DatagramSender {
    /// `name` is `HOST:PORT`.
    pub(super) fn new(name: &str) -> Self {
        Self { name: name.to_owned(), addresses: Vec::new(), expiry_time: Instant::now() }
    }

    /// A datagram that every address refuses is lost, with a warning. An error means that none was sent.
    pub(super) async fn send_datagram(&mut self, datagram: &[u8]) -> io::Result<()> {
        if Instant::now() < self.expiry_time {
            send_to_address(self.addresses[0], datagram).await?;
        } else {
            let result = timeout(RESOLUTION_TIMEOUT, lookup_host(self.name.clone())).await;
            match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(addresses) => self.replace_addresses(addresses.collect()),
                // An outage of the name server must not hold back the alarms.
                Err(_) if !self.addresses.is_empty() => {}
                Err(error) => return Err(error),
            }
            self.send_to_first_open_address(datagram).await?;
            self.expiry_time = Instant::now() + ADDRESS_LIFETIME;
        }
        sleep(DATAGRAM_INTERVAL).await;
        Ok(())
    }

    /// A firewall can drop a datagram without a sign, and more often does for IPv6. So IPv4 goes first,
    /// except that the address in use stays.
    fn replace_addresses(&mut self, mut addresses: Vec<SocketAddr>) {
        addresses
            .sort_by_key(|address| (Some(address) != self.addresses.first(), address.is_ipv6()));
        self.addresses = addresses;
    }

    async fn send_to_first_open_address(&mut self, datagram: &[u8]) -> io::Result<()> {
        let (mut result, mut is_refused) = (Err(ErrorKind::AddrNotAvailable.into()), false);
        for _ in 0..self.addresses.len() {
            match send_to_address(self.addresses[0], datagram).await {
                Ok(socket)
                    if timeout(REFUSAL_TIMEOUT, socket.ready(Interest::ERROR)).await.is_err() =>
                {
                    return Ok(());
                }
                Ok(_) => is_refused = true,
                Err(error) => result = Err(error),
            }
            self.addresses.rotate_left(1);
        }
        if is_refused {
            tracing::warn!("{} refuses its port, so alarms are lost", self.name);
            return Ok(());
        }
        result
    }
}

/// Returns the connected socket, which gets the receiver's ICMP error.
async fn send_to_address(destination: SocketAddr, datagram: &[u8]) -> io::Result<UdpSocket> {
    let source: IpAddr = if destination.is_ipv4() {
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    };
    let socket = UdpSocket::bind((source, 0)).await?;
    socket.connect(destination).await?;
    socket.send(datagram).await?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn receive_datagram(socket: &UdpSocket) -> Vec<u8> {
        let mut buffer = [0; 16];
        let result = timeout(Duration::from_secs(30), socket.recv(&mut buffer)).await;
        buffer[..result.unwrap().unwrap()].to_vec()
    }

    #[tokio::test]
    async fn datagram_goes_to_the_next_address_after_a_refusal() {
        let receiver = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let open_address = receiver.local_addr().unwrap();
        // A socket that is connected elsewhere keeps its port, and refuses other senders.
        let closed = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        closed.connect(open_address).await.unwrap();
        let mut sender = DatagramSender::new("");
        sender.replace_addresses(vec![closed.local_addr().unwrap(), open_address]);
        // A stall of the host can delay a refusal past its timeout.
        let send_until_refused = async {
            while sender.addresses[0] != open_address {
                sender.send_to_first_open_address(b"first").await.unwrap();
            }
        };
        timeout(Duration::from_secs(30), send_until_refused).await.unwrap();
        assert_eq!(receive_datagram(&receiver).await, b"first");
        sender.replace_addresses(vec![closed.local_addr().unwrap(), open_address]);
        assert_eq!(sender.addresses[0], open_address);
    }

    #[tokio::test]
    async fn datagram_follows_the_name_and_outlasts_a_failed_resolution() {
        let mut sender = DatagramSender::new("");
        for _ in 0..2 {
            let receiver = UdpSocket::bind("127.0.0.1:0").await.unwrap();
            for name in [receiver.local_addr().unwrap().to_string(), "no port".into()] {
                (sender.name, sender.expiry_time) = (name, Instant::now());
                sender.send_datagram(b"alarm").await.unwrap();
                assert_eq!(receive_datagram(&receiver).await, b"alarm");
            }
        }
    }
}
