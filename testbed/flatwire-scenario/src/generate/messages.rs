//! Messages of the reference load: correlated bursts that conform to each flow's contract.

use std::collections::BTreeMap;
use std::ops::Range;

use flatwire_model::{FlowClass, NS_PER_MS, NS_PER_US, Network, SiteId, TokenBucket};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;

use super::{GenerateOptions, Random, STORM_FACTOR};
use crate::time::convert_to_seconds;
use crate::{Flow, Message};

/// Probability that an event also triggers other flows of the same class and site.
const CORRELATION_PROBABILITY: f64 = 0.2;
const MAX_CORRELATED_FLOW_COUNT: usize = 8;
const CORRELATION_WINDOW_NS: u64 = 2 * NS_PER_MS;
const BURST_GAP_NS: u64 = 20 * NS_PER_US;
/// A transient flow sends at least this long after its open request and before its close request.
const TRANSIENT_MARGIN_NS: u64 = 250 * NS_PER_MS;

struct MessageGenerator<'a> {
    network: &'a Network,
    flows: &'a [Flow],
    random: &'a mut Random,
    messages: Vec<Message>,
}

/// Returns the messages in time order. `storms_ns` is ordered and disjoint. Every alarm fires
/// at once in `flood_storm_ns`.
pub(super) fn generate_messages(
    network: &Network,
    flows: &[Flow],
    duration_ns: u64,
    storms_ns: &[Range<u64>],
    flood_storm_ns: &Range<u64>,
    options: &GenerateOptions,
    random: &mut Random,
) -> Vec<Message> {
    let mut generator = MessageGenerator { network, flows, random, messages: Vec::new() };
    let mut classes: BTreeMap<FlowClass, Vec<usize>> = BTreeMap::new();
    for (flow_index, flow) in flows.iter().enumerate() {
        match flow.close_time_ns {
            Some(close_time_ns) if close_time_ns - flow.open_time_ns <= 2 * TRANSIENT_MARGIN_NS => {
            }
            Some(close_time_ns) => generator.add_burst(
                flow_index,
                flow.open_time_ns + TRANSIENT_MARGIN_NS..close_time_ns - TRANSIENT_MARGIN_NS,
            ),
            None => classes.entry(flow.spec.class).or_default().push(flow_index),
        }
    }
    for (&class, flow_indices) in &classes {
        let calm_rate = options.get_calm_message_rate(class);
        let mut calm_start_ns = 0;
        for storm_ns in storms_ns {
            generator.add_events(flow_indices, calm_start_ns..storm_ns.start, calm_rate);
            generator.add_events(flow_indices, storm_ns.clone(), calm_rate * STORM_FACTOR);
            calm_start_ns = storm_ns.end;
        }
        generator.add_events(flow_indices, calm_start_ns..duration_ns, calm_rate);
    }
    let Range { start, end } = flood_storm_ns;
    let flood_ns = (start + (end - start) / 4).next_multiple_of(NS_PER_MS);
    generator.enforce_contracts();
    generator.add_alarm_flood(&classes[&FlowClass::Alarm], flood_ns);
    let mut messages = generator.messages;
    messages.retain(|message| message.time_ns < duration_ns);
    messages.sort_unstable();
    messages
}

impl MessageGenerator<'_> {
    /// Adds up to `burst_messages` messages at a random time in `interval_ns`.
    fn add_burst(&mut self, flow_index: usize, interval_ns: Range<u64>) {
        let spec = &self.flows[flow_index].spec;
        let start_ns = self.random.random_range(interval_ns) / NS_PER_US * NS_PER_US;
        let min_size_bytes = if spec.class <= FlowClass::Alarm {
            spec.max_message_bytes
        } else {
            spec.max_message_bytes / 2
        };
        for position in 0..self.random.random_range(1..=spec.burst_messages) {
            self.messages.push(Message {
                time_ns: start_ns + u64::from(position) * BURST_GAP_NS,
                flow_index: flow_index as u32,
                size_bytes: self.random.random_range(min_size_bytes..=spec.max_message_bytes),
            });
        }
    }

    /// Adds bursts in `interval_ns` until the flows send `message_rate` a second on average.
    fn add_events(&mut self, flow_indices: &[usize], interval_ns: Range<u64>, message_rate: f64) {
        let (network, flows) = (self.network, self.flows);
        let get_site = |flow_index: usize| {
            network
                .get_relay(network.get_endpoint(flows[flow_index].spec.source).home_relays[0])
                .site
        };
        let mut site_flows: BTreeMap<SiteId, Vec<usize>> = BTreeMap::new();
        for &flow_index in flow_indices {
            site_flows.entry(get_site(flow_index)).or_default().push(flow_index);
        }
        let activity =
            WeightedIndex::new(flow_indices.iter().map(|_| self.random.random_range(0.2..1.8)))
                .expect("weights are positive");
        let duration_s = convert_to_seconds(interval_ns.end - interval_ns.start);
        let final_count =
            self.messages.len() + (message_rate * duration_s * flow_indices.len() as f64) as usize;
        while self.messages.len() < final_count {
            let flow_index = flow_indices[self.random.sample(&activity)];
            let start_ns = self.random.random_range(interval_ns.clone());
            let event_ns = start_ns..(start_ns + CORRELATION_WINDOW_NS).min(interval_ns.end);
            self.add_burst(flow_index, event_ns.clone());
            if self.random.random_bool(CORRELATION_PROBABILITY) {
                let count = self.random.random_range(1..=MAX_CORRELATED_FLOW_COUNT);
                for &peer_index in site_flows[&get_site(flow_index)].sample(self.random, count) {
                    self.add_burst(peer_index, event_ns.clone());
                }
            }
        }
    }

    /// Delays each message until its flow's token bucket has a token.
    fn enforce_contracts(&mut self) {
        self.messages.sort_unstable();
        let create_bucket = |flow: &Flow| {
            TokenBucket::new(flow.spec.burst_messages, flow.spec.message_interval_ns, 0)
        };
        let mut buckets: Vec<_> = self.flows.iter().map(create_bucket).collect();
        for message in &mut self.messages {
            message.time_ns = buckets[message.flow_index as usize].take_token(message.time_ns);
        }
    }

    /// Fires every alarm in the millisecond from `flood_ns`, and removes the alarms that would
    /// then exceed their contract.
    fn add_alarm_flood(&mut self, alarm_indices: &[usize], flood_ns: u64) {
        self.messages.retain(|message| {
            let spec = &self.flows[message.flow_index as usize].spec;
            spec.class != FlowClass::Alarm
                || message.time_ns.abs_diff(flood_ns) > spec.message_interval_ns + NS_PER_MS
        });
        for &flow_index in alarm_indices {
            self.add_burst(flow_index, flood_ns..flood_ns + NS_PER_MS);
        }
    }
}
