//! What a gateway's service may send, and what the flow of one or several services must book.

use serde::{Deserialize, Serialize};

use crate::{FlowClass, Protection};

/// Smallest `max_message_bytes` of a service, which holds a probe, or TCP data after its headers.
pub const MIN_SERVICE_MESSAGE_BYTES: u32 = 16;
/// The most that a gateway adds to a datagram.
pub const DATAGRAM_HEADER_BYTES: u32 = 18;
/// What a gateway adds to a multicast datagram, or to an IP packet on its flow.
const PACKET_HEADER_BYTES: u32 = 5;
/// The rate at which a gateway probes each of its flows.
pub const PROBES_PER_SECOND: u32 = 2;
/// The rate of the probes that a trip flow books, and that a test of its circuit uses.
pub const TRIP_PROBES_PER_SECOND: u32 = 10;
/// The largest UDP payload in an Ethernet frame. Unlike TCP data, a datagram is never split.
const MAX_DATAGRAM_BYTES: u32 = 1_472;
/// The part of a GOOSE flow's rate that does not grow with its control blocks. With a MinTime of 2 ms,
/// three states in 40 ms need a rate of 175 for each, and longer sequences borrow from this. A larger
/// burst would serve too, but would lengthen the flow's bound.
pub const GOOSE_SHARED_MESSAGES_PER_SECOND: u32 = 75;

/// How a service's traffic reaches the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum Protocol {
    /// Ethernet frames.
    Goose,
    /// Datagrams.
    Udp,
    /// Connections.
    Tcp,
    /// Datagrams to a group.
    Multicast,
    /// Routed packets.
    Ip,
}

impl Protocol {
    /// Returns whether a row of `services.csv` has up to 16 destinations, and no flow back to its source.
    pub fn is_one_way(self) -> bool {
        matches!(self, Self::Goose | Self::Multicast)
    }
}

/// A protocol of the devices, which selects the default [`ServiceContract`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Profile {
    /// IEC 61850 GOOSE.
    Goose,
    /// GOOSE with short frames and a small burst, for lines of 2.048 Mbit/s.
    GooseCompact,
    /// IEC 60870-5-104.
    Iec104,
    /// IEEE 1815.
    Dnp3,
    /// IEEE C37.118 synchrophasors.
    #[serde(alias = "c37.118")]
    #[strum(to_string = "c37118", serialize = "c37_118")]
    C37118,
    /// Modbus.
    Modbus,
    /// IEC 61850 MMS.
    Mms,
    /// SSH or HTTP to a host.
    Management,
    /// The booked share of a routed IP service.
    Ip,
}

/// What one service may send in each of its directions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceContract {
    /// The class of its flows.
    pub class: FlowClass,
    /// The longest delay between the gateways.
    pub deadline_ms: u32,
    /// The longest frame or datagram, or the longest message into which TCP data is cut.
    pub max_message_bytes: u32,
    /// The messages that it may send at once.
    pub burst_messages: u32,
    /// The rate that it may reach.
    pub peak_messages_per_second: u32,
    /// The part of that rate which it keeps while the other services of its flow are busy. Only
    /// TCP can wait, so it equals the peak rate for the other transports.
    pub reserved_messages_per_second: u32,
    /// `None` selects the strongest that the links offer.
    pub protection: Option<Protection>,
}

impl Profile {
    /// Returns the default contract of one device that uses `protocol`.
    pub fn to_contract(self, protocol: Protocol) -> ServiceContract {
        use FlowClass::{Control, Other, Telemetry, Trip};
        let (class, deadline_ms, message_bytes, burst_messages, peak_rate, tcp_rate) = match self {
            Self::Goose => (Trip, 40, 512, 8, 175 + GOOSE_SHARED_MESSAGES_PER_SECOND, 250),
            Self::GooseCompact => (Trip, 40, 256, 4, 100, 100),
            Self::Iec104 => (Control, 100, 256, 12, 200, 3),
            Self::Dnp3 => (Control, 100, 304, 8, 100, 3),
            Self::C37118 => (Telemetry, 100, 512, 4, 120, 120),
            Self::Modbus => (Control, 100, 274, 4, 50, 3),
            Self::Mms => (Control, 250, 1_024, 8, 100, 3),
            Self::Management => (Other, 1_000, 1_024, 8, 50, 3),
            Self::Ip => (Other, 1_000, 1_500, 8, 10, 10),
        };
        ServiceContract {
            class,
            deadline_ms,
            max_message_bytes: if matches!(protocol, Protocol::Udp | Protocol::Multicast) {
                MAX_DATAGRAM_BYTES
            } else {
                message_bytes
            },
            burst_messages,
            peak_messages_per_second: peak_rate,
            reserved_messages_per_second: if protocol == Protocol::Tcp {
                tcp_rate
            } else {
                peak_rate
            },
            protection: None,
        }
    }
}

/// Returns the burst and the rate that carry every frame of a control block whose state changes each
/// 20 ms, and whose repeats follow after `min_time_ms` and at doubling times.
pub fn compute_goose_traffic(min_time_ms: f64) -> (u32, u32) {
    const STATE_INTERVAL_MS: f64 = 20.0;
    /// One token is kept for a new state, and the others cover a publisher's jitter.
    const SPARE_TOKEN_COUNT: u32 = 3;
    let offsets_ms = std::iter::successors(Some(min_time_ms), |offset_ms| Some(2.0 * offset_ms));
    let frame_count =
        1 + offsets_ms.take_while(|&offset_ms| offset_ms < STATE_INTERVAL_MS).take(16).count()
            as u32;
    (frame_count + SPARE_TOKEN_COUNT, frame_count * (1e3 / STATE_INTERVAL_MS) as u32)
}

/// What a flow books in addition to the contracts of its services.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlowOverhead {
    /// The header of each message.
    pub header_bytes: u32,
    /// The burst of the probes.
    pub burst_messages: u32,
    /// The rate of the probes.
    pub messages_per_second: u32,
}

impl FlowOverhead {
    /// TCP data is cut to fit its header, and waits for a token, so it needs no addition.
    pub fn new(protocol: Protocol, class: FlowClass) -> Self {
        let messages_per_second =
            if class == FlowClass::Trip { TRIP_PROBES_PER_SECOND } else { PROBES_PER_SECOND };
        let probes = Self { header_bytes: 0, burst_messages: 1, messages_per_second };
        match protocol {
            Protocol::Goose => probes,
            Protocol::Udp => Self { header_bytes: DATAGRAM_HEADER_BYTES, ..probes },
            Protocol::Multicast | Protocol::Ip => {
                Self { header_bytes: PACKET_HEADER_BYTES, ..probes }
            }
            Protocol::Tcp => Self::default(),
        }
    }
}

/// Returns the contract of the flow that `contracts` share, or `None` if there are none. They must have
/// one class. Frames and datagrams cannot wait, so their bursts add up; TCP services take turns.
pub fn combine_contracts(
    protocol: Protocol,
    contracts: impl IntoIterator<Item = ServiceContract>,
) -> Option<ServiceContract> {
    let total = contracts.into_iter().reduce(|total, next| ServiceContract {
        class: total.class,
        deadline_ms: total.deadline_ms.min(next.deadline_ms),
        max_message_bytes: total.max_message_bytes.max(next.max_message_bytes),
        burst_messages: match protocol {
            Protocol::Tcp => total.burst_messages.max(next.burst_messages),
            _ => total.burst_messages.saturating_add(next.burst_messages),
        },
        peak_messages_per_second: total.peak_messages_per_second.max(next.peak_messages_per_second),
        reserved_messages_per_second: (total.reserved_messages_per_second)
            .saturating_add(next.reserved_messages_per_second),
        protection: total.protection.max(next.protection),
    })?;
    let overhead = FlowOverhead::new(protocol, total.class);
    let rate = total.peak_messages_per_second.max(total.reserved_messages_per_second);
    Some(ServiceContract {
        max_message_bytes: total.max_message_bytes.saturating_add(overhead.header_bytes),
        burst_messages: total.burst_messages.saturating_add(overhead.burst_messages),
        peak_messages_per_second: rate.saturating_add(overhead.messages_per_second),
        ..total
    })
}
