//! The flow parameters of a service in the gateway's file.

use std::time::Duration;

use flatwire_client::{FlowClass, FlowOptions, Protection};
use flatwire_model::{
    FlowOverhead, GOOSE_SHARED_MESSAGES_PER_SECOND, MAX_MESSAGE_BYTES, MIN_SERVICE_MESSAGE_BYTES,
    Profile, Protocol,
};
use serde::Deserialize;

/// A service's `flow` table, which overrides its profile.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FlowOverrides {
    /// `trip`, `alarm`, `control`, `telemetry` or `other`.
    class: Option<FlowClass>,
    /// The requested bound.
    deadline_ms: Option<u32>,
    /// The largest message.
    max_message_bytes: Option<u32>,
    /// The messages that may be sent at once.
    burst_messages: Option<u32>,
    /// The rate at which the burst refills.
    peak_messages_per_second: Option<f64>,
    /// `full`, `relay` or `none`.
    protection: Option<Protection>,
}

impl FlowOverrides {
    /// Returns the parameters of a flow that `device_count` devices of `profile` share.
    pub(crate) fn apply(
        &self,
        profile: Profile,
        protocol: Protocol,
        device_count: u32,
        peers: &[String],
    ) -> Result<FlowOptions, String> {
        let default = profile.to_contract(protocol);
        let shared_rate =
            if profile == Profile::Goose { GOOSE_SHARED_MESSAGES_PER_SECOND } else { 0 };
        let rate = (default.peak_messages_per_second - shared_rate) * device_count + shared_rate;
        let options = FlowOptions {
            destinations: peers.to_vec(),
            class: self.class.unwrap_or(default.class),
            deadline: Duration::from_millis(self.deadline_ms.unwrap_or(default.deadline_ms).into()),
            max_message_bytes: self.max_message_bytes.unwrap_or(default.max_message_bytes),
            burst_messages: self.burst_messages.unwrap_or(default.burst_messages * device_count),
            peak_messages_per_second: self.peak_messages_per_second.unwrap_or(rate.into()),
            protection: self.protection.unwrap_or_default(),
        };
        let max_bytes = MAX_MESSAGE_BYTES - FlowOverhead::new(protocol, options.class).header_bytes;
        if !(MIN_SERVICE_MESSAGE_BYTES..=max_bytes).contains(&options.max_message_bytes) {
            return Err(format!(
                "max_message_bytes must be {MIN_SERVICE_MESSAGE_BYTES} to {max_bytes}"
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
