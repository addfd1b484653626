//! The `a_address` and `b_address` of `links.csv`.

use std::net::{AddrParseError, IpAddr, SocketAddr};
use std::str::FromStr;

/// The UDP port of a link address that has none.
const DEFAULT_LINK_PORT: u16 = 7_460;

/// The socket of one end of a link, written `ADDRESS` or `ADDRESS:PORT`.
#[derive(Clone, Copy, Debug)]
pub struct LinkAddress(pub SocketAddr);

impl FromStr for LinkAddress {
    type Err = AddrParseError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse::<IpAddr>() {
            Ok(address) => Ok(Self(SocketAddr::new(address, DEFAULT_LINK_PORT))),
            Err(_) => text.parse().map(Self),
        }
    }
}
