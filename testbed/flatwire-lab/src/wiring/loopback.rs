//! Addresses on the loopback interface. Each cluster reserves its own /24 of 127.0.0.0/8.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use anyhow::Context;

use super::LinkEnds;

/// The ports lie below the kernel's ephemeral range, so a crashed relay's stay free.
const FIRST_PORT: u16 = 21_000;
const PORTS_PER_ADDRESS: usize = 4_096;
const MAX_RESERVATION_ATTEMPTS: usize = 16;

/// Returns the socket that holds the reservation, and the addresses of each link.
pub(super) fn allocate_addresses(
    is_emulated: &[bool],
) -> anyhow::Result<(UdpSocket, Vec<LinkEnds>)> {
    let (reservation, prefix) = (0..MAX_RESERVATION_ATTEMPTS)
        .find_map(|_| {
            let prefix = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 0);
            Some((UdpSocket::bind((prefix, FIRST_PORT)).ok()?, prefix))
        })
        .context("cannot bind a UDP socket in 127.0.0.0/8: is the loopback interface up?")?;
    let links = is_emulated.iter().enumerate().map(|(link_index, &is_emulated)| {
        LinkEnds::new(is_emulated, |side, is_emulator| {
            let socket_index = 4 * link_index + 2 * side + usize::from(is_emulator);
            let address = prefix.to_bits() + 1 + (socket_index / PORTS_PER_ADDRESS) as u32;
            SocketAddrV4::new(
                address.into(),
                FIRST_PORT + (socket_index % PORTS_PER_ADDRESS) as u16,
            )
        })
    });
    Ok((reservation, links.collect()))
}
