//! The bytes that flows put on a paced attachment (`journal/constant-frames.md`).

use std::collections::BTreeMap;

use crate::{EndpointId, FlowSpec, NS_PER_MS, NS_PER_S, timing::MAX_BOUND_NS};

/// The fields of a message besides its payload, with the header of its first chunk.
const MESSAGE_OVERHEAD_BYTES: u64 = 56;
/// A further chunk header follows each 512 bytes of a payload.
const PAYLOAD_BYTES_PER_HEADER_BYTE: u64 = 64;
/// The acceptance and the receipt of a message, or its acknowledgement.
const REPLY_BYTES: u64 = 48;
/// A message may wait for frames for its bound divided by this.
const BOUND_DIVISOR: u64 = 2;
/// A window in milliseconds keeps this many significant bits, so that an attachment has few windows.
const SIGNIFICANT_BIT_COUNT: u32 = 4;

/// A value for each direction of an attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameDirections<T> {
    /// From the proxy to the relay.
    pub to_relay: T,
    /// From the relay to the proxy.
    pub to_proxy: T,
}

impl<T> FrameDirections<T> {
    /// Applies `convert` to both values.
    pub fn map_values<U>(self, convert: impl Fn(T) -> U) -> FrameDirections<U> {
        FrameDirections { to_relay: convert(self.to_relay), to_proxy: convert(self.to_proxy) }
    }
}

impl FrameDirections<u64> {
    /// Returns whether either value is above that of `limit`.
    pub fn exceeds_limit(self, limit: Self) -> bool {
        self.to_relay > limit.to_relay || self.to_proxy > limit.to_proxy
    }

    /// Returns the larger value of each direction.
    pub fn select_maxima(self, other: Self) -> Self {
        Self {
            to_relay: self.to_relay.max(other.to_relay),
            to_proxy: self.to_proxy.max(other.to_proxy),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Demand {
    burst_bytes: u64,
    bytes_per_second: u64,
}

/// The demand of one direction, by the window in milliseconds within which it is due.
type Demands = BTreeMap<u64, Demand>;

/// The demand of the flows that start or end at the endpoints of one attachment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FrameLoad(FrameDirections<Demands>);

impl FrameLoad {
    /// Adds the ends of `spec` for which `is_served` holds.
    pub fn add_flow(&mut self, spec: &FlowSpec, is_served: impl Fn(&EndpointId) -> bool) {
        self.update_demands(spec, is_served, u64::wrapping_add);
    }

    /// Reverses [`Self::add_flow`].
    pub fn subtract_flow(&mut self, spec: &FlowSpec, is_served: impl Fn(&EndpointId) -> bool) {
        self.update_demands(spec, is_served, u64::wrapping_sub);
    }

    fn update_demands(
        &mut self,
        spec: &FlowSpec,
        is_served: impl Fn(&EndpointId) -> bool,
        combine: fn(u64, u64) -> u64,
    ) {
        let window_ms = (spec.deadline_ns.min(MAX_BOUND_NS) / BOUND_DIVISOR / NS_PER_MS).max(1);
        let shift = (window_ms.ilog2() + 1).saturating_sub(SIGNIFICANT_BIT_COUNT);
        let window_ms = window_ms >> shift << shift;
        let payload_bytes = u64::from(spec.max_message_bytes);
        let message_bytes =
            payload_bytes + payload_bytes / PAYLOAD_BYTES_PER_HEADER_BYTE + MESSAGE_OVERHEAD_BYTES;
        let source_count = u64::from(is_served(&spec.source));
        let destination_count = spec.destinations.iter().filter(|id| is_served(id)).count() as u64;
        let leg_count = spec.destinations.len() as u64;
        for (demands, copy_count, reply_count) in [
            (&mut self.0.to_relay, source_count, destination_count),
            (&mut self.0.to_proxy, destination_count, source_count * leg_count),
        ] {
            let total_bytes = copy_count * message_bytes + reply_count * REPLY_BYTES;
            let rate =
                total_bytes.saturating_mul(NS_PER_S).div_ceil(spec.message_interval_ns.max(1));
            let burst_bytes =
                (copy_count * message_bytes).saturating_mul(spec.burst_messages.into());
            let demand = demands.entry(window_ms).or_default();
            demand.burst_bytes = combine(demand.burst_bytes, burst_bytes);
            demand.bytes_per_second = combine(demand.bytes_per_second, rate);
            if *demand == Demand::default() {
                demands.remove(&window_ms);
            }
        }
    }

    /// Returns the least rates that carry all peak rates, and each burst within half of its bound
    /// beside the messages with shorter bounds.
    pub fn compute_bytes_per_ms(&self) -> FrameDirections<u64> {
        let FrameDirections { to_relay, to_proxy } = &self.0;
        FrameDirections { to_relay, to_proxy }.map_values(|demands| {
            let (mut due_bytes, mut rate, mut previous_ms, mut required) = (0_u64, 0_u64, 0, 0);
            for (&window_ms, demand) in demands {
                let refill_bytes = rate.saturating_mul(window_ms - previous_ms);
                due_bytes =
                    due_bytes.saturating_add(refill_bytes.saturating_add(demand.burst_bytes));
                rate = rate.saturating_add(demand.bytes_per_second.div_ceil(NS_PER_S / NS_PER_MS));
                required = due_bytes.div_ceil(window_ms).max(required);
                previous_ms = window_ms;
            }
            required.max(rate)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FlowClass, Protection};

    fn create_spec(deadline_ms: u64, burst_messages: u32, messages_per_second: u64) -> FlowSpec {
        FlowSpec {
            source: EndpointId(0),
            destinations: vec![EndpointId(1), EndpointId(2)],
            class: FlowClass::Alarm,
            deadline_ns: deadline_ms * NS_PER_MS,
            // 186 bytes in a frame
            max_message_bytes: 128,
            burst_messages,
            message_interval_ns: NS_PER_S / messages_per_second,
            protection: Protection::None,
        }
    }

    #[test]
    fn rate_is_the_largest_of_each_window_and_of_the_peak_rates_in_each_direction() {
        let (burst, stream) = (create_spec(40, 1_000, 1), create_spec(400, 1, 10_000));
        let later_burst = create_spec(80, 2_000, 1);
        let is_source = |id: &EndpointId| id.0 == 0;
        for (specs, expected_source, expected_destinations) in [
            (vec![&burst], [9_300, 1], [1, 18_600]),
            (vec![&stream], [1_860, 960], [960, 3_720]),
            (vec![&burst, &stream], [9_300, 961], [961, 18_600]),
            (vec![&burst, &later_burst], [13_951, 2], [2, 27_901]),
        ] {
            let (mut source, mut destinations) = (FrameLoad::default(), FrameLoad::default());
            for spec in &specs {
                source.add_flow(spec, is_source);
                destinations.add_flow(spec, |id| !is_source(id));
            }
            let rates = [&source, &destinations].map(FrameLoad::compute_bytes_per_ms);
            assert_eq!(
                rates.map(|rates| [rates.to_relay, rates.to_proxy]),
                [expected_source, expected_destinations]
            );
            specs.iter().for_each(|spec| source.subtract_flow(spec, is_source));
            assert_eq!(source, FrameLoad::default());
        }
    }
}
