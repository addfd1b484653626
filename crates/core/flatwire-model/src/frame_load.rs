//! The bytes that flows put on a paced attachment (`journal/attachment-as-a-link.md`).

use std::collections::BTreeMap;

use crate::{EndpointId, FlowClass, FlowSpec, NS_PER_MS, NS_PER_S, timing::MAX_BOUND_NS};

/// The fields of a message besides its payload, with the header of its first chunk.
const MESSAGE_OVERHEAD_BYTES: u64 = 56;
/// A further chunk header follows each 512 bytes of a payload.
const PAYLOAD_BYTES_PER_HEADER_BYTE: u64 = 64;
/// The answer to a message, one destination's receipt, or its acknowledgement, with the header of its chunk.
const REPLY_BYTES: u64 = 36;
/// The report of a trip's outcome at one destination besides the flow's name, with the header of its chunk.
const REPORT_OVERHEAD_BYTES: u64 = 40;
/// A reply or a report may wait for frames for this long. An acknowledgement and its receipt together leave 338 ms
/// of the 850 ms for which a sender waits past the bound.
pub const REPLY_DEADLINE_NS: u64 = 256 * NS_PER_MS;
/// Pings, planners and all else that has no booking are guaranteed a frame's bytes divided by this.
pub const FRAME_SHARE_DIVISOR: u64 = 16;
/// Most by which a trip's deadline precedes the end of its window. It overtakes the other classes' messages of
/// its bound that have waited less.
const MAX_TRIP_LEAD_MS: u64 = 15;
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

/// When an item is due in the frames. The scheduler and the admission test both take it from here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FrameDeadline {
    /// From the item's entry to the deadline by which the scheduler orders it.
    offset_ms: u64,
    /// From that deadline to the end of the window within which admission has the item sent.
    lead_ms: u64,
    is_reply: bool,
}

impl FrameDeadline {
    const REPLY: Self =
        Self { offset_ms: REPLY_DEADLINE_NS / NS_PER_MS, lead_ms: 0, is_reply: true };

    /// Returns the time from a message's entry to its deadline.
    pub fn get_offset_ns(self) -> u64 {
        self.offset_ms * NS_PER_MS
    }

    /// Returns the longest wait of an admitted message.
    pub fn get_window_ns(self) -> u64 {
        (self.offset_ms + self.lead_ms) * NS_PER_MS
    }
}

impl From<&FlowSpec> for FrameDeadline {
    fn from(spec: &FlowSpec) -> Self {
        let window_ms = (spec.deadline_ns.min(MAX_BOUND_NS) / BOUND_DIVISOR / NS_PER_MS).max(1);
        let shift = (window_ms.ilog2() + 1).saturating_sub(SIGNIFICANT_BIT_COUNT);
        let window_ms = window_ms >> shift << shift;
        let lead_ms = match spec.class {
            FlowClass::Trip => MAX_TRIP_LEAD_MS.min(window_ms * 3 / 4),
            _ => 0,
        };
        Self { offset_ms: window_ms - lead_ms, lead_ms, is_reply: false }
    }
}

/// The demand of one direction.
type Demands = BTreeMap<FrameDeadline, Demand>;

/// Returns the least rate that carries all peak rates, and each item from `first_offset_ms` on within its window.
fn compute_required_rate(demands: &Demands, first_offset_ms: u64) -> u64 {
    let (mut due_bytes, mut bytes_per_second, mut required) = (0_u64, 0_u64, 0);
    let (mut previous_ms, mut min_lead_ms) = (0, u64::MAX);
    let to_bytes_per_ms = |bytes_per_second: u64| bytes_per_second.div_ceil(NS_PER_S / NS_PER_MS);
    for (&FrameDeadline { offset_ms, lead_ms, .. }, demand) in demands {
        let refill_bytes =
            to_bytes_per_ms(bytes_per_second).saturating_mul(offset_ms - previous_ms);
        due_bytes = due_bytes.saturating_add(refill_bytes.saturating_add(demand.burst_bytes));
        bytes_per_second = bytes_per_second.saturating_add(demand.bytes_per_second);
        // An item with a shorter offset can have entered later, and have the same deadline.
        (previous_ms, min_lead_ms) = (offset_ms, min_lead_ms.min(lead_ms));
        if offset_ms >= first_offset_ms {
            required = due_bytes.div_ceil(offset_ms + min_lead_ms).max(required);
        }
    }
    required.max(to_bytes_per_ms(bytes_per_second))
}

/// The demand of the flows that start or end at the endpoints of one attachment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FrameLoad(FrameDirections<Demands>);

impl FrameLoad {
    /// Adds the ends of the flow `name` for which `is_served` holds.
    pub fn add_flow(
        &mut self,
        name: &str,
        spec: &FlowSpec,
        is_served: impl Fn(&EndpointId) -> bool,
    ) {
        self.update_demands(name, spec, is_served, u64::wrapping_add);
    }

    /// Reverses [`Self::add_flow`].
    pub fn subtract_flow(
        &mut self,
        name: &str,
        spec: &FlowSpec,
        is_served: impl Fn(&EndpointId) -> bool,
    ) {
        self.update_demands(name, spec, is_served, u64::wrapping_sub);
    }

    fn update_demands(
        &mut self,
        name: &str,
        spec: &FlowSpec,
        is_served: impl Fn(&EndpointId) -> bool,
        combine: fn(u64, u64) -> u64,
    ) {
        let payload_bytes = u64::from(spec.max_message_bytes);
        let message_bytes =
            payload_bytes + payload_bytes / PAYLOAD_BYTES_PER_HEADER_BYTE + MESSAGE_OVERHEAD_BYTES;
        let source_count = u64::from(is_served(&spec.source));
        let destination_count = spec.destinations.iter().filter(|id| is_served(id)).count() as u64;
        let leg_count = spec.destinations.len() as u64;
        let report_bytes = match spec.class {
            FlowClass::Trip => leg_count * (REPORT_OVERHEAD_BYTES + name.len() as u64),
            _ => 0,
        };
        for (demands, copy_count, reply_bytes) in [
            (
                &mut self.0.to_relay,
                source_count,
                source_count * report_bytes + destination_count * REPLY_BYTES,
            ),
            (&mut self.0.to_proxy, destination_count, source_count * (1 + leg_count) * REPLY_BYTES),
        ] {
            let parts =
                [(spec.into(), copy_count * message_bytes), (FrameDeadline::REPLY, reply_bytes)];
            for (deadline, byte_count) in parts.into_iter().filter(|&(_, count)| count > 0) {
                let rate =
                    byte_count.saturating_mul(NS_PER_S).div_ceil(spec.message_interval_ns.max(1));
                let burst_bytes = byte_count.saturating_mul(spec.burst_messages.into());
                let demand = demands.entry(deadline).or_default();
                demand.burst_bytes = combine(demand.burst_bytes, burst_bytes);
                demand.bytes_per_second = combine(demand.bytes_per_second, rate);
                if *demand == Demand::default() {
                    demands.remove(&deadline);
                }
            }
        }
    }

    /// Returns the least rates at which earliest deadline first carries all peak rates, each message within half of
    /// its bound, and each reply within [`REPLY_DEADLINE_NS`].
    pub fn compute_bytes_per_ms(&self) -> FrameDirections<u64> {
        let FrameDirections { to_relay, to_proxy } = &self.0;
        FrameDirections { to_relay, to_proxy }
            .map_values(|demands| compute_required_rate(demands, 0))
    }

    /// Returns the least rates for the messages alone, in the order of their windows. The frames carry a multiple of
    /// these, which also holds the replies and the trips' lead.
    pub fn compute_message_bytes_per_ms(&self) -> FrameDirections<u64> {
        let FrameDirections { to_relay, to_proxy } = &self.0;
        FrameDirections { to_relay, to_proxy }.map_values(|demands| {
            let mut messages = Demands::new();
            for (deadline, demand) in demands.iter().filter(|(deadline, _)| !deadline.is_reply) {
                let offset_ms = deadline.offset_ms + deadline.lead_ms;
                let sum = messages
                    .entry(FrameDeadline { offset_ms, lead_ms: 0, is_reply: false })
                    .or_default();
                sum.burst_bytes = sum.burst_bytes.saturating_add(demand.burst_bytes);
                sum.bytes_per_second = sum.bytes_per_second.saturating_add(demand.bytes_per_second);
            }
            compute_required_rate(&messages, 0)
        })
    }

    /// Like [`Self::compute_bytes_per_ms`], for only the items that those of `part` can delay.
    pub fn compute_affected_bytes_per_ms(&self, part: &Self) -> FrameDirections<u64> {
        let to_relay = (&self.0.to_relay, &part.0.to_relay);
        let to_proxy = (&self.0.to_proxy, &part.0.to_proxy);
        FrameDirections { to_relay, to_proxy }.map_values(|(demands, part)| {
            part.keys().next().map_or(0, |first| compute_required_rate(demands, first.offset_ms))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Protection;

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
            (vec![&burst], [9_300, 422], [282, 18_600]),
            (vec![&stream], [1_860, 1_080], [720, 3_720]),
            (vec![&burst, &stream], [9_300, 1_081], [721, 18_600]),
            (vec![&burst, &later_burst], [13_951, 1_266], [844, 27_901]),
        ] {
            let (mut source, mut destinations) = (FrameLoad::default(), FrameLoad::default());
            for spec in &specs {
                source.add_flow("alarm", spec, is_source);
                destinations.add_flow("alarm", spec, |id| !is_source(id));
            }
            let rates = [&source, &destinations].map(FrameLoad::compute_bytes_per_ms);
            assert_eq!(
                rates.map(|rates| [rates.to_relay, rates.to_proxy]),
                [expected_source, expected_destinations]
            );
            specs.iter().for_each(|spec| source.subtract_flow("alarm", spec, is_source));
            assert_eq!(source, FrameLoad::default());
        }
    }

    #[test]
    fn trip_books_a_report_with_its_name_for_each_destination() {
        let trip = FlowSpec { class: FlowClass::Trip, ..create_spec(40, 1, 1_000) };
        let mut load = FrameLoad::default();
        load.add_flow(&"n".repeat(60), &trip, |id| id.0 == 0);
        assert_eq!(load.compute_bytes_per_ms().to_relay, 186 + 2 * 100);
        assert_eq!(load.compute_message_bytes_per_ms().to_relay, 186);
    }
}
