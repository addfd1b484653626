//! The bytes that flows put on a paced attachment (`journal/attachment-as-a-link.md`).

use std::collections::BTreeMap;

use crate::timing::{MAX_BOUND_NS, MAX_TICK_FRAME_COUNT, MIN_TICK_NS};
use crate::{EndpointId, FlowClass, FlowSpec, NS_PER_MS, NS_PER_S};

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
/// A window is at most the bound divided by this.
const BOUND_DIVISOR: u64 = 2;
/// A window in milliseconds keeps this many significant bits, so that an attachment has few windows.
const SIGNIFICANT_BIT_COUNT: u32 = 4;
/// The circuits may take the frames' capacity divided by this. The rest is for online flows.
pub const FRAME_RESERVE_FACTOR: u64 = 2;
/// What flows other than trips can book of one frame of the default size in each millisecond.
const DEFAULT_FRAME_BYTES_PER_MS: u64 = 2_486;
/// A spaced burst that lasts longer than this counts as a peak rate.
const MAX_SPACED_BURST_MS: u64 = 4 * MAX_BOUND_NS / NS_PER_MS;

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
    burst_bytes: i64,
    /// The change of the rate. It is negative at the end of a spaced burst.
    bytes_per_second: i64,
}

/// When an item is due in the frames. The scheduler and the admission test both take it from here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FrameDeadline {
    /// From the item's start to the deadline by which the scheduler orders it.
    offset_ms: u64,
    /// From that deadline to the end of the window within which admission has the item sent.
    lead_ms: u64,
    is_reply: bool,
    /// A message starts when it enters, but no sooner than this after the start of its predecessor.
    spacing_ns: u64,
}

fn round_window_ms(window_ns: u64) -> u64 {
    let window_ms = (window_ns / NS_PER_MS).max(1);
    let shift = (window_ms.ilog2() + 1).saturating_sub(SIGNIFICANT_BIT_COUNT);
    window_ms >> shift << shift
}

impl FrameDeadline {
    const REPLY: Self = Self {
        offset_ms: REPLY_DEADLINE_NS / NS_PER_MS,
        lead_ms: 0,
        is_reply: true,
        spacing_ns: 0,
    };
    /// That of a flow without a booking. Its messages expire before they can precede a booked one.
    pub const UNBOOKED: Self = Self {
        offset_ms: 2 * MAX_BOUND_NS / NS_PER_MS,
        lead_ms: 0,
        is_reply: false,
        spacing_ns: 0,
    };

    fn new(class: FlowClass, window_ms: u64, spacing_ns: u64) -> Self {
        let lead_ms = match class {
            FlowClass::Trip => MAX_TRIP_LEAD_MS.min(window_ms * 3 / 4),
            _ => 0,
        };
        Self { offset_ms: window_ms - lead_ms, lead_ms, is_reply: false, spacing_ns }
    }

    /// Returns the deadline with which the waits at both ends together fit `slack_ns`, the time that the flow's
    /// routes leave of its bound. Each end takes its own window, and the two share the delay of the spacing.
    pub fn from_slack(spec: &FlowSpec, slack_ns: u64) -> Self {
        // The allowance of each end includes the wait for one tick.
        let total_ns = slack_ns + 2 * MIN_TICK_NS;
        let gap_count = u64::from(spec.burst_messages.saturating_sub(1));
        let burst_ns = total_ns - (total_ns / (gap_count + 2)).max(total_ns / 4);
        let burst_ms = round_window_ms(burst_ns);
        let window_ms =
            round_window_ms(total_ns.saturating_sub(burst_ms * NS_PER_MS)).min(burst_ms);
        let delay_ns = ((burst_ms - window_ms) * NS_PER_MS)
            .min(total_ns.saturating_sub(2 * window_ms * NS_PER_MS));
        let spacing_ns = delay_ns.checked_div(gap_count).unwrap_or(0);
        Self::new(spec.class, window_ms, spacing_ns.min(spec.message_interval_ns))
    }

    /// Returns the time from a message's start to its deadline.
    pub fn get_offset_ns(self) -> u64 {
        self.offset_ms * NS_PER_MS
    }

    /// Returns the longest wait of an admitted message from its start on.
    pub fn get_window_ns(self) -> u64 {
        (self.offset_ms + self.lead_ms) * NS_PER_MS
    }

    /// Returns the least time between the starts of two messages.
    pub fn get_spacing_ns(self) -> u64 {
        self.spacing_ns
    }

    /// Returns the most by which the spacing postpones the start of a conforming message of `spec`.
    pub fn compute_spacing_delay_ns(self, spec: &FlowSpec) -> u64 {
        self.spacing_ns * u64::from(spec.burst_messages.saturating_sub(1))
    }

    /// Returns the steps of the demand of `byte_count` bytes for each message of `spec`.
    fn list_demands(self, spec: &FlowSpec, byte_count: u64) -> [Option<(Self, Demand)>; 2] {
        let (burst_count, interval_ns) = (u64::from(spec.burst_messages), spec.message_interval_ns);
        let compute_rate = |gap_ns: u64| (byte_count * NS_PER_S).div_ceil(gap_ns.max(1)) as i64;
        let create_step = |delay_ms, message_count: u64, bytes_per_second| {
            let key = Self { offset_ms: self.offset_ms + delay_ms, spacing_ns: 0, ..self };
            let burst_bytes = (byte_count * message_count) as i64;
            Some((key, Demand { burst_bytes, bytes_per_second }))
        };
        if self.spacing_ns == 0 {
            return [create_step(0, burst_count, compute_rate(interval_ns)), None];
        }
        // The starts follow the spacing until they have caught up with the token bucket.
        let spaced_rate = compute_rate(self.spacing_ns);
        let spaced_ns = (u128::from(self.compute_spacing_delay_ns(spec)) * u128::from(interval_ns))
            .checked_div(u128::from(interval_ns - self.spacing_ns));
        let spaced_ms = spaced_ns.and_then(|ns| u64::try_from(ns / u128::from(NS_PER_MS)).ok());
        let last_step = spaced_ms.filter(|&ms| ms <= MAX_SPACED_BURST_MS).and_then(|spaced_ms| {
            let spaced_ns = spaced_ms * NS_PER_MS;
            let rest_count = (burst_count + spaced_ns.div_ceil(interval_ns))
                .saturating_sub(1 + spaced_ns / self.spacing_ns);
            create_step(spaced_ms, rest_count, compute_rate(interval_ns) - spaced_rate)
        });
        [create_step(0, 1, spaced_rate), last_step]
    }
}

/// Returns the longest window of `spec` in the frames of one end.
pub fn compute_max_window_ns(spec: &FlowSpec) -> u64 {
    spec.deadline_ns.min(MAX_BOUND_NS) / BOUND_DIVISOR
}

/// Returns the bytes that the largest message of `spec` takes in the frames.
pub fn compute_frame_message_bytes(spec: &FlowSpec) -> u64 {
    let payload_bytes = u64::from(spec.max_message_bytes);
    payload_bytes + payload_bytes / PAYLOAD_BYTES_PER_HEADER_BYTE + MESSAGE_OVERHEAD_BYTES
}

/// The deadline with the longest window. A circuit has it, and so does a flow that has no routes yet.
impl From<&FlowSpec> for FrameDeadline {
    fn from(spec: &FlowSpec) -> Self {
        Self::new(spec.class, round_window_ms(compute_max_window_ns(spec)), 0)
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
        due_bytes =
            due_bytes.saturating_add(refill_bytes).saturating_add_signed(demand.burst_bytes);
        bytes_per_second = bytes_per_second.saturating_add_signed(demand.bytes_per_second);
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
        deadline: FrameDeadline,
        is_served: impl Fn(&EndpointId) -> bool,
    ) {
        self.update_demands(name, spec, deadline, is_served, i64::wrapping_add);
    }

    /// Reverses [`Self::add_flow`].
    pub fn subtract_flow(
        &mut self,
        name: &str,
        spec: &FlowSpec,
        deadline: FrameDeadline,
        is_served: impl Fn(&EndpointId) -> bool,
    ) {
        self.update_demands(name, spec, deadline, is_served, i64::wrapping_sub);
    }

    fn update_demands(
        &mut self,
        name: &str,
        spec: &FlowSpec,
        deadline: FrameDeadline,
        is_served: impl Fn(&EndpointId) -> bool,
        combine: fn(i64, i64) -> i64,
    ) {
        let message_bytes = compute_frame_message_bytes(spec);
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
                [(deadline, copy_count * message_bytes), (FrameDeadline::REPLY, reply_bytes)];
            let parts = parts.into_iter().filter(|&(_, byte_count)| byte_count > 0);
            let steps = parts.flat_map(|(deadline, count)| deadline.list_demands(spec, count));
            for (deadline, step) in steps.flatten() {
                let demand = demands.entry(deadline).or_default();
                demand.burst_bytes = combine(demand.burst_bytes, step.burst_bytes);
                demand.bytes_per_second = combine(demand.bytes_per_second, step.bytes_per_second);
                if *demand == Demand::default() {
                    demands.remove(&deadline);
                }
            }
        }
    }

    /// Returns the least rates at which earliest deadline first carries all peak rates, each message within its
    /// window, and each reply within [`REPLY_DEADLINE_NS`].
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
                    .entry(FrameDeadline { offset_ms, lead_ms: 0, ..*deadline })
                    .or_default();
                sum.burst_bytes = sum.burst_bytes.saturating_add(demand.burst_bytes);
                sum.bytes_per_second = sum.bytes_per_second.saturating_add(demand.bytes_per_second);
            }
            compute_required_rate(&messages, 0)
        })
    }

    /// Returns about what flows can book at least of the default frames that carry these circuits.
    pub fn estimate_default_bytes_per_ms(&self) -> FrameDirections<u64> {
        let rates = (self.compute_message_bytes_per_ms())
            .map_values(|rate| rate.saturating_mul(FRAME_RESERVE_FACTOR));
        let least_rate = (rates.to_relay.max(rates.to_proxy) / 2).max(DEFAULT_FRAME_BYTES_PER_MS);
        let max_rate = u64::from(MAX_TICK_FRAME_COUNT) * DEFAULT_FRAME_BYTES_PER_MS;
        rates.map_values(|rate| rate.max(least_rate).min(max_rate))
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
                source.add_flow("alarm", spec, (*spec).into(), is_source);
                destinations.add_flow("alarm", spec, (*spec).into(), |id| !is_source(id));
            }
            let rates = [&source, &destinations].map(FrameLoad::compute_bytes_per_ms);
            assert_eq!(
                rates.map(|rates| [rates.to_relay, rates.to_proxy]),
                [expected_source, expected_destinations]
            );
            specs
                .iter()
                .for_each(|spec| source.subtract_flow("alarm", spec, (*spec).into(), is_source));
            assert_eq!(source, FrameLoad::default());
        }
    }

    #[test]
    fn waits_at_both_ends_fit_the_slack_and_one_tick_of_each_allowance() {
        for (burst_messages, slack_us) in [1, 2, 3, 10, 1_000]
            .into_iter()
            .flat_map(|count| (0..200_000).step_by(333).map(move |slack_us| (count, slack_us)))
        {
            let (spec, slack_ns) = (create_spec(200, burst_messages, 10), slack_us * 1_000);
            let deadline = FrameDeadline::from_slack(&spec, slack_ns);
            let (window_ns, delay_ns) =
                (deadline.get_window_ns(), deadline.compute_spacing_delay_ns(&spec));
            let limit_ns = (slack_ns + 2 * MIN_TICK_NS).max(2 * NS_PER_MS);
            assert!(2 * window_ns + delay_ns <= limit_ns, "{deadline:?}, slack_ns = {slack_ns}");
            assert!(window_ns <= compute_max_window_ns(&spec));
            assert!(
                window_ns + delay_ns + NS_PER_MS >= slack_ns / 2 * 8 / 10,
                "{deadline:?}, {slack_ns}"
            );
        }
    }

    #[test]
    fn trip_books_a_report_with_its_name_for_each_destination() {
        let trip = FlowSpec { class: FlowClass::Trip, ..create_spec(40, 1, 1_000) };
        let mut load = FrameLoad::default();
        load.add_flow(&"n".repeat(60), &trip, (&trip).into(), |id| id.0 == 0);
        assert_eq!(load.compute_bytes_per_ms().to_relay, 186 + 2 * 100);
        assert_eq!(load.compute_message_bytes_per_ms().to_relay, 186);
    }
}
