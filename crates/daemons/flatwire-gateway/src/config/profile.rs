//! Flow parameters for the supported protocols.

use std::time::Duration;

use flatwire_client::{FlowClass, FlowOptions, Protection};
use flatwire_model::MAX_MESSAGE_BYTES;
use serde::Deserialize;

/// Smallest `max_message_bytes`, which leaves space for data after a TCP segment's header.
const MIN_MESSAGE_BYTES: u32 = 16;
/// Default `max_message_bytes` of a UDP service: the largest datagram in an Ethernet frame, and
/// a client's header. Unlike TCP data, a datagram is never split over messages.
const DATAGRAM_BYTES: u32 = 1_472 + crate::udp::HEADER_BYTES;
/// Added to a GOOSE flow's messages per second. With a MinTime of 2 ms, three states in 40 ms need a
/// rate of 175 for each control block, and longer sequences borrow from this. A larger burst would
/// serve too, but would lengthen the flow's bound.
const GOOSE_SHARED_RATE: f64 = 75.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Profile {
    Goose,
    Iec104,
    Dnp3,
    #[serde(alias = "c37.118")]
    C37118,
    Management,
}

/// A service's `flow` table, which overrides its profile.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FlowOverrides {
    class: Option<FlowClass>,
    deadline_ms: Option<u32>,
    max_message_bytes: Option<u32>,
    burst_messages: Option<u32>,
    peak_messages_per_second: Option<f64>,
    protection: Option<Protection>,
}

impl FlowOverrides {
    /// Makes the default `max_message_bytes` that of a UDP service.
    pub(crate) fn fit_datagrams(self) -> Self {
        Self { max_message_bytes: self.max_message_bytes.or(Some(DATAGRAM_BYTES)), ..self }
    }

    /// Returns the parameters of a flow that `device_count` devices of `profile` share.
    pub(crate) fn apply(
        &self,
        profile: Profile,
        device_count: u32,
        peers: &[String],
    ) -> Result<FlowOptions, String> {
        let (class, deadline_ms, message_bytes, burst, rate) = match profile {
            Profile::Goose => (FlowClass::Trip, 40, 512, 8, 175.0),
            Profile::Iec104 => (FlowClass::Control, 100, 256, 12, 200.0),
            Profile::Dnp3 => (FlowClass::Control, 100, 304, 8, 100.0),
            Profile::C37118 => (FlowClass::Telemetry, 100, 512, 4, 120.0),
            Profile::Management => (FlowClass::Other, 1_000, 1_024, 8, 50.0),
        };
        let shared_rate = if profile == Profile::Goose { GOOSE_SHARED_RATE } else { 0.0 };
        let options = FlowOptions {
            destinations: peers.to_vec(),
            class: self.class.unwrap_or(class),
            deadline: Duration::from_millis(self.deadline_ms.unwrap_or(deadline_ms).into()),
            max_message_bytes: self.max_message_bytes.unwrap_or(message_bytes),
            burst_messages: self.burst_messages.unwrap_or(burst * device_count),
            peak_messages_per_second: self
                .peak_messages_per_second
                .unwrap_or(rate * f64::from(device_count) + shared_rate),
            protection: self.protection.unwrap_or_default(),
        };
        if !(MIN_MESSAGE_BYTES..=MAX_MESSAGE_BYTES).contains(&options.max_message_bytes) {
            return Err(format!(
                "max_message_bytes must be {MIN_MESSAGE_BYTES} to {MAX_MESSAGE_BYTES}"
            ));
        }
        let rate = options.peak_messages_per_second;
        if options.deadline.is_zero()
            || options.burst_messages == 0
            || !rate.is_finite()
            || rate <= 0.0
        {
            return Err(
                "deadline_ms, burst_messages and peak_messages_per_second must be positive".into(),
            );
        }
        Ok(options)
    }
}
