//! Accumulates the figures of a history.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::input::{Flow, Message, Scenario};
use super::report::{ClassReport, HistoryReport, MissCause, TrafficBin, TripSample};
use crate::Quantiles;

const TRIP_CLASS: &str = "trip";
const MIN_BIN_NS: u64 = 100_000_000;
const MAX_BIN_COUNT: u64 = 2_000;
const MAX_TRIP_SAMPLE_COUNT: usize = 20;

pub(super) struct LatencySample {
    pub message_index: usize,
    pub latency_ns: u64,
    /// The least propagation delay, if every path has at least 8 hops.
    pub eight_hop_propagation_ns: Option<u64>,
    pub is_after_crash: bool,
}

#[derive(Default)]
pub(super) struct ClassStatistics {
    pub report: ClassReport,
    pub restoration_times_ns: Vec<u64>,
    samples: Vec<LatencySample>,
}

impl ClassStatistics {
    fn into_report(self, scenario: &Scenario) -> ClassReport {
        let summarize = |is_selected: &dyn Fn(&LatencySample) -> bool| -> Quantiles {
            let samples = self.samples.iter().filter(|sample| is_selected(sample));
            samples.map(|sample| sample.latency_ns).collect()
        };
        let excesses_ns = self.samples.iter().filter_map(|sample| {
            Some(sample.latency_ns.saturating_sub(sample.eight_hop_propagation_ns?))
        });
        ClassReport {
            latency: summarize(&|_| true),
            storm_latency: summarize(&|sample| {
                scenario.storm_ns.contains(&scenario.messages[sample.message_index].time_ns)
            }),
            eight_hop_latency: summarize(&|sample| sample.eight_hop_propagation_ns.is_some()),
            eight_hop_latency_above_propagation: excesses_ns.collect(),
            after_crash_latency: summarize(&|sample| sample.is_after_crash),
            restoration_time: self.restoration_times_ns.into_iter().collect(),
            ..self.report
        }
    }
}

pub(super) struct Statistics<'a> {
    pub setup_latencies_ns: Vec<u64>,
    pub refusal_latencies_ns: Vec<u64>,
    scenario: &'a Scenario,
    classes: BTreeMap<&'a str, ClassStatistics>,
    offer_lags_ns: Vec<u64>,
    bin_ns: u64,
    traffic: Vec<TrafficBin>,
    missed_trips: Vec<TripSample>,
}

impl<'a> Statistics<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let end_ns = scenario.messages.iter().map(|message| message.time_ns).max().unwrap_or(0);
        let bin_ns = (end_ns / MAX_BIN_COUNT + 1).next_multiple_of(MIN_BIN_NS);
        let mut classes = BTreeMap::new();
        for flow in &scenario.flows {
            classes.entry(flow.class.as_str()).or_default();
        }
        Self {
            setup_latencies_ns: Vec::new(),
            refusal_latencies_ns: Vec::new(),
            scenario,
            classes,
            offer_lags_ns: Vec::new(),
            bin_ns,
            traffic: vec![TrafficBin::default(); (end_ns / bin_ns + 1) as usize],
            missed_trips: Vec::new(),
        }
    }

    pub(crate) fn get_class_mut(&mut self, class: &str) -> &mut ClassStatistics {
        self.classes.get_mut(class).expect("the constructor adds the class of every flow")
    }

    fn get_flow(&self, message: &Message) -> &'a Flow {
        &self.scenario.flows[message.flow_index as usize]
    }

    fn get_bin_mut(&mut self, message: &Message) -> &mut TrafficBin {
        &mut self.traffic[(message.time_ns / self.bin_ns) as usize]
    }

    /// Counts a message that was offered `offered_ns` after the start of the replay.
    pub(crate) fn add_offer(&mut self, message: &Message, offered_ns: u64) {
        self.get_class_mut(&self.get_flow(message).class).report.offered_count += 1;
        self.offer_lags_ns.push(offered_ns.saturating_sub(message.time_ns));
        let bin = self.get_bin_mut(message);
        bin.offered_count += 1;
        bin.offered_bytes += u64::from(message.size_bytes);
    }

    pub(crate) fn add_conforming(
        &mut self,
        message_index: usize,
        is_owed: bool,
        miss_cause: Option<MissCause>,
    ) {
        let message = &self.scenario.messages[message_index];
        let class = &self.get_flow(message).class;
        let report = &mut self.get_class_mut(class).report;
        report.conforming_count += 1;
        report.owed_count += u64::from(is_owed);
        let Some(cause) = miss_cause else { return };
        report.missed_count += 1;
        *report.miss_counts.entry(cause).or_default() += 1;
        if class == TRIP_CLASS {
            self.get_bin_mut(message).missed_trip_count += 1;
            if self.missed_trips.len() < MAX_TRIP_SAMPLE_COUNT {
                self.missed_trips
                    .push(TripSample { miss_cause, ..self.describe_trip(message_index) });
            }
        }
    }

    pub(crate) fn add_delivery(&mut self, flow: &Flow, bound_ns: u64, sample: LatencySample) {
        if flow.class == TRIP_CLASS {
            let bin = self.get_bin_mut(&self.scenario.messages[sample.message_index]);
            bin.max_trip_latency_ns = bin.max_trip_latency_ns.max(sample.latency_ns);
        }
        let class = self.get_class_mut(&flow.class);
        let ratio = sample.latency_ns as f64 / bound_ns.max(1) as f64;
        class.report.max_latency_to_bound = class.report.max_latency_to_bound.max(ratio);
        class.samples.push(sample);
    }

    fn describe_trip(&self, message_index: usize) -> TripSample {
        let message = &self.scenario.messages[message_index];
        TripSample {
            flow: self.get_flow(message).name.clone(),
            message_index: message_index as u64,
            scheduled_ns: message.time_ns,
            latency_ns: None,
            miss_cause: None,
        }
    }

    fn find_slowest_trips(&self) -> Vec<TripSample> {
        let trips = self.classes.get(TRIP_CLASS);
        let mut samples = Vec::from_iter(trips.into_iter().flat_map(|class| &class.samples));
        samples.sort_by_key(|sample| Reverse(sample.latency_ns));
        let slowest = samples.into_iter().take(MAX_TRIP_SAMPLE_COUNT).map(|sample| TripSample {
            latency_ns: Some(sample.latency_ns),
            ..self.describe_trip(sample.message_index)
        });
        slowest.collect()
    }

    pub(crate) fn into_report(self) -> HistoryReport {
        HistoryReport {
            slowest_trips: self.find_slowest_trips(),
            classes: (self.classes.into_iter())
                .map(|(name, class)| (name.to_owned(), class.into_report(self.scenario)))
                .collect(),
            setup_latency: self.setup_latencies_ns.into_iter().collect(),
            refusal_latency: self.refusal_latencies_ns.into_iter().collect(),
            offer_lag: self.offer_lags_ns.into_iter().collect(),
            bin_ns: self.bin_ns,
            traffic: self.traffic,
            missed_trips: self.missed_trips,
            ..HistoryReport::default()
        }
    }
}
