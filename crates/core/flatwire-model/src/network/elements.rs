//! The sites, relays, links, endpoints and planners of a network.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::cluster_version::since_2;
use crate::ids::{DirectedLinkId, RelayId, SiteId};
use crate::schedule::{IP_UDP_HEADER_BYTES, MAX_CELL_BYTES, STANDARD_CELL_BYTES, Schedule};
use crate::units::NS_PER_MS;

/// The [`Relay::speed_percent`] that a small two-core virtual machine exceeds.
pub const DEFAULT_SPEED_PERCENT: u16 = 50;
/// Highest [`Relay::speed_percent`].
pub const MAX_SPEED_PERCENT: u16 = 10_000;
/// Lowest [`Link::mtu`], the packet size that every IPv4 host accepts.
pub const MIN_MTU: u16 = 576;
/// Highest [`Link::dscp`].
pub const MAX_DSCP: u8 = 63;
/// Highest [`Relay::min_client_latency_ns`].
pub const MAX_CLIENT_LATENCY_NS: u64 = 100 * NS_PER_MS;

/// The X25519 public key of a node, or the Ed25519 public key of an authority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl std::fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl std::str::FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// Identifies a link's pre-shared key, and reveals nothing of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreSharedKeyId(#[serde(with = "hex")] pub [u8; 8]);

/// Keeps a spreadsheet from reading an identifier as a number.
const PRE_SHARED_KEY_PREFIX: &str = "psk-";

impl std::fmt::Display for PreSharedKeyId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{PRE_SHARED_KEY_PREFIX}{}", hex::encode(self.0))
    }
}

impl std::str::FromStr for PreSharedKeyId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.to_ascii_lowercase();
        let bytes = text.strip_prefix(PRE_SHARED_KEY_PREFIX).map(hex::FromHex::from_hex);
        let error =
            "expected psk- and 16 hexadecimal digits, as `flatwire key pre-shared` prints them";
        bytes.and_then(Result::ok).map(Self).ok_or(error)
    }
}

/// The operator's intent for a relay, link, endpoint or planner.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum AdminState {
    /// In normal use.
    #[default]
    Active,
    /// Keeps running, but receives no new route.
    Draining,
    /// Kept only so that later identifiers and ports keep their indices.
    Removed,
}

/// A substation or control center.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// Unique among the sites.
    pub name: String,
    /// False for a substation.
    pub is_control_center: bool,
    /// The horizontal position on a map.
    pub x_km: f64,
    /// The vertical position on a map.
    pub y_km: f64,
}

/// What a relay's host carries on all of its links together. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostLimits {
    /// The slots that it receives.
    pub slots_in_per_second: Option<u64>,
    /// The slots that it sends.
    pub slots_out_per_second: Option<u64>,
    /// The bytes of the cells that it receives.
    pub bytes_in_per_second: Option<u64>,
    /// The bytes of the cells that it sends.
    pub bytes_out_per_second: Option<u64>,
}

impl HostLimits {
    /// The field names, which are also the columns of `relays.csv`, in the order of [`Self::to_array`].
    pub const NAMES: [&str; 4] = [
        "slots_in_per_second",
        "slots_out_per_second",
        "bytes_in_per_second",
        "bytes_out_per_second",
    ];

    /// Returns the limits in the order of [`Self::NAMES`].
    pub fn to_array(self) -> [Option<u64>; 4] {
        [
            self.slots_in_per_second,
            self.slots_out_per_second,
            self.bytes_in_per_second,
            self.bytes_out_per_second,
        ]
    }
}

/// A relay process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relay {
    /// Unique among the relays.
    pub name: String,
    /// The site at which the relay is installed.
    pub site: SiteId,
    /// Whether routes may pass through this relay, as opposed to starting or ending at it.
    pub transit: bool,
    /// The speed of the host, as `flatwire doctor` measures it. It limits the messages that start
    /// or end at this relay.
    pub speed_percent: u16,
    /// The slots and bytes a second that the host carries.
    pub limits: HostLimits,
    /// Declared lower limit of the one-way latency between the relay and its clients on other hosts.
    pub min_client_latency_ns: u64,
    /// Authenticates its links and control sessions.
    pub public_key: PublicKey,
    /// The administrative state, which the operator sets.
    pub state: AdminState,
    /// Outgoing link directions, indexed by [`PortIndex`](crate::PortIndex).
    pub ports: Vec<DirectedLinkId>,
}

/// A bidirectional link. The arrays are indexed by [`DirectedLinkId::to_side`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// The two ends.
    pub relays: [RelayId; 2],
    /// The UDP address of each end; absent in a network that is only planned or simulated.
    pub addresses: Option<[SocketAddr; 2]>,
    /// The schedule on which each end sends.
    pub schedules: [Schedule; 2],
    /// Declared upper limit of the one-way latency, without serialization.
    pub latency_ns: u64,
    /// Declared lower limit of the one-way latency.
    pub min_latency_ns: u64,
    /// Declared upper limit of the latency of the fastest cells. `latency_ns` applies if it is absent.
    pub floor_latency_ns: Option<u64>,
    /// Capacity of each direction, all headers included.
    pub capacity_bps: u64,
    /// Declared size of the largest IP packet that the line passes in both directions, in bytes.
    pub mtu: Option<u16>,
    /// The Differentiated Services code point of every cell, in both directions.
    pub dscp: u8,
    /// Links that have a group in common can fail together.
    pub shared_risk_groups: Vec<String>,
    /// The administrative state, which the operator sets.
    pub state: AdminState,
    /// The key that each handshake must include, so that recorded cells stay secret if X25519 is broken.
    #[serde(
        default,
        skip_serializing_if = "since_2::is_omitted",
        deserialize_with = "since_2::deserialize"
    )]
    pub pre_shared_key: Option<PreSharedKeyId>,
}

impl Link {
    /// Creates an active link with default schedules, no addresses and no shared risk.
    pub fn new(relays: [RelayId; 2], latency_ns: u64, capacity_bps: u64) -> Self {
        Self {
            relays,
            addresses: None,
            schedules: [Schedule::default(); 2],
            latency_ns,
            min_latency_ns: latency_ns,
            floor_latency_ns: None,
            capacity_bps,
            mtu: None,
            dscp: 0,
            shared_risk_groups: Vec::new(),
            state: AdminState::Active,
            pre_shared_key: None,
        }
    }

    /// Returns the largest `cell_bytes` that the line passes.
    pub fn max_cell_bytes(&self) -> u16 {
        self.mtu.map_or(STANDARD_CELL_BYTES, |mtu| {
            mtu.saturating_sub(IP_UDP_HEADER_BYTES).min(MAX_CELL_BYTES)
        })
    }

    /// Checks that the line passes the cells of `schedule`.
    pub fn check_cell_size(&self, Schedule { cell_bytes, .. }: Schedule) -> Result<(), String> {
        match (self.mtu, self.max_cell_bytes()) {
            (Some(mtu), max_cell_bytes) if cell_bytes > max_cell_bytes => Err(format!(
                "cell_bytes {cell_bytes} exceeds the {max_cell_bytes} that the link's mtu of {mtu} allows"
            )),
            (None, max_cell_bytes) if cell_bytes > max_cell_bytes => Err(format!(
                "cell_bytes {cell_bytes} exceeds the {max_cell_bytes} of a link that declares no mtu"
            )),
            _ => Ok(()),
        }
    }
}

/// An application that attaches to one or two relays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Endpoint {
    /// Unique among the endpoints.
    pub name: String,
    /// The one or two relays that it attaches to.
    pub home_relays: Vec<RelayId>,
    /// The administrative state, which the operator sets.
    pub state: AdminState,
}

/// A planner replica, which reaches the network through `relay`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Planner {
    /// Unique among the planners.
    pub name: String,
    /// The relay on the same host.
    pub relay: RelayId,
    /// Authenticates its control sessions.
    pub public_key: PublicKey,
    /// The administrative state, which the operator sets.
    pub state: AdminState,
}
