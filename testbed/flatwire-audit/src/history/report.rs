//! The result of the history audit.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::violation::{Promise, Violations};
use crate::Quantiles;

/// Why a conforming message counts as missed. With several destinations, the first that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissCause {
    /// Its flow was never admitted.
    Refused,
    /// It was rejected while its flow's request awaited the grant.
    SetupPending,
    /// It was rejected for another reason.
    Rejected,
    /// It was neither delivered nor reported as failed.
    Lost,
    /// It was not delivered, and the sender received a failure notice.
    Failed,
    /// It was delivered with another checksum.
    Corrupted,
    /// It was delivered, but not on time.
    Late,
    /// It was delivered on time, but the sender received a failure notice.
    Unconfirmed,
}

/// The figures of one flow class.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClassReport {
    /// The flows of the class in the scenario.
    pub flow_count: u64,
    /// Those that were granted.
    pub admitted_flow_count: u64,
    /// Flows that were admitted with full protection.
    pub fully_protected_flow_count: u64,
    /// Those of them that were `degraded` or `down` at some time of the replay.
    pub lost_protection_flow_count: u64,
    /// Those of them that were still so when they closed or the run ended.
    pub permanently_lost_protection_flow_count: u64,
    /// Those that were refused.
    pub refused_flow_count: u64,
    /// The messages that were offered.
    pub offered_count: u64,
    /// Offered messages within their flow's size, rate and lifetime.
    pub conforming_count: u64,
    /// Conforming messages that were missed at one or more destinations.
    pub missed_count: u64,
    /// Other offered messages that did not reach every destination intact and in time.
    pub failed_nonconforming_count: u64,
    /// The missed messages, by cause.
    pub miss_counts: BTreeMap<MissCause, u64>,
    /// The missed messages whose source or destination had lost all of its home relays to crashes.
    pub missed_without_home_count: u64,
    /// Conforming messages of flows whose shortest admitted path to a destination has at least 8 hops.
    pub eight_hop_conforming_count: u64,
    /// Those of them that were missed.
    pub eight_hop_missed_count: u64,
    /// Conforming messages for which a route to every destination is known to have survived.
    pub owed_count: u64,
    /// From `offered` to `delivered`.
    pub latency: Quantiles,
    /// The latencies during the storm.
    pub storm_latency: Quantiles,
    /// Deliveries whose shortest admitted path has at least 8 hops.
    pub eight_hop_latency: Quantiles,
    /// The same deliveries, less the propagation of the fastest admitted path.
    pub eight_hop_latency_above_propagation: Quantiles,
    /// Messages in flight at a crash or cut, or offered in the second after it.
    pub after_crash_latency: Quantiles,
    /// The smallest bound that was granted.
    pub min_bound_ns: u64,
    /// The largest bound that was granted.
    pub max_bound_ns: u64,
    /// The largest ratio of a latency to its flow's bound.
    pub max_latency_to_bound: f64,
    /// From the fault that preceded a `degraded` or `down` row to the next `protected` row.
    pub restoration_time: Quantiles,
    /// Flows that were open and not `protected` at the end.
    pub unrestored_flow_count: u64,
    /// Those of them that were `down`, although each end still had a home relay.
    pub down_flow_count: u64,
}

/// The load of one interval of [`HistoryReport::bin_ns`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficBin {
    /// The messages that were offered.
    pub offered_count: u64,
    /// The sum of their payload bytes.
    pub offered_bytes: u64,
    /// The trips that were missed.
    pub missed_trip_count: u64,
    /// The longest latency of a trip.
    pub max_trip_latency_ns: u64,
}

/// One trip, for diagnosis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TripSample {
    /// The name of its flow.
    pub flow: String,
    /// Its row of `messages.csv`, counted from zero.
    pub message_index: u64,
    /// From the start of the replay.
    pub scheduled_ns: u64,
    /// `None` if it was not delivered.
    pub latency_ns: Option<u64>,
    /// `None` if it was not missed.
    pub miss_cause: Option<MissCause>,
}

/// An interval in which a fault had crashed or paused a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayOutage {
    /// The name of the relay.
    pub relay: String,
    /// On the history's clock. It ends at `u64::MAX` if the relay never returned.
    pub time_ns: Range<u64>,
}

/// Verdicts and figures of a history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryReport {
    /// The rows of `history.csv`.
    pub row_count: u64,
    /// The start of the replay on the history's clock.
    pub replay_start_ns: u64,
    /// The clauses of the promises that were broken.
    pub violations: Violations,
    /// The figures, by the name of the class.
    pub classes: BTreeMap<String, ClassReport>,
    /// The `detail` of `rejected` rows, with counts.
    pub rejection_counts: BTreeMap<String, u64>,
    /// From request to grant, for flows that open during the replay.
    pub setup_latency: Quantiles,
    /// From request to refusal, for flows that open during the replay.
    pub refusal_latency: Quantiles,
    /// How long after its scheduled time the load driver offered each message.
    pub offer_lag: Quantiles,
    /// The length of one [`TrafficBin`].
    pub bin_ns: u64,
    /// Consecutive intervals from the start of the replay.
    pub traffic: Vec<TrafficBin>,
    /// A sample of the missed trips.
    pub missed_trips: Vec<TripSample>,
    /// The slowest trips, slowest first.
    pub slowest_trips: Vec<TripSample>,
    /// The crashes and pauses of relays.
    pub relay_outages: Vec<RelayOutage>,
    /// Whether a message was offered after a fault had harmed a planner.
    pub has_planner_fault: bool,
}

impl HistoryReport {
    /// Returns whether every promise held.
    pub fn has_passed(&self) -> bool {
        self.violations.0.is_empty()
    }

    /// Returns whether `promise` held.
    pub fn has_held(&self, promise: Promise) -> bool {
        self.violations.0.keys().all(|kind| kind.get_promise() != promise)
    }

    /// Returns whether the run could have broken `promise`: P2 needs an answered request, P3 a
    /// message, and P4 an admitted flow and a planner fault.
    pub fn has_exercised(&self, promise: Promise) -> bool {
        let has_evidence = |class: &ClassReport| match promise {
            Promise::P2 => class.admitted_flow_count + class.refused_flow_count > 0,
            Promise::P3 => class.offered_count > 0,
            Promise::P4 => class.admitted_flow_count > 0 && self.has_planner_fault,
        };
        !self.has_held(promise) || self.classes.values().any(has_evidence)
    }

    /// Returns whether every clause held that must hold under any host stall.
    pub fn is_safe(&self) -> bool {
        self.violations.0.keys().all(|kind| kind.is_timing_dependent())
    }

    /// Returns the figures of `class`, all zero if no flow has it.
    pub fn get_class(&self, class: &str) -> ClassReport {
        self.classes.get(class).cloned().unwrap_or_default()
    }
}

impl ClassReport {
    /// Formats how many flows were admitted with full protection, and how many lost it.
    pub fn format_full_protection(&self) -> String {
        format!(
            "{} of {} flows admitted with it; {} lost it, {} of them permanently",
            self.fully_protected_flow_count,
            self.flow_count,
            self.lost_protection_flow_count,
            self.permanently_lost_protection_flow_count
        )
    }
}

fn write_quantiles(formatter: &mut fmt::Formatter<'_>, rows: &[(&str, Quantiles)]) -> fmt::Result {
    let mut rows = rows.iter().filter(|(_, quantiles)| quantiles.sample_count > 0);
    rows.try_for_each(|(label, quantiles)| writeln!(formatter, "{label:<24}{quantiles}"))
}

impl fmt::Display for ClassReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} missed of {} conforming", self.missed_count, self.conforming_count)?;
        if self.missed_count > 0 {
            write!(formatter, " {:?}", self.miss_counts)?;
        }
        writeln!(
            formatter,
            ", {} owed; {} of {} flows admitted, {} not restored; full protection: {}",
            self.owed_count,
            self.admitted_flow_count,
            self.flow_count,
            self.unrestored_flow_count,
            self.format_full_protection()
        )?;
        write_quantiles(
            formatter,
            &[
                ("  latency", self.latency),
                ("  over 8 hops", self.eight_hop_latency),
                ("  after a crash", self.after_crash_latency),
                ("  protection restored", self.restoration_time),
            ],
        )
    }
}

impl fmt::Display for HistoryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, class) in &self.classes {
            write!(formatter, "{name}: {class}")?;
        }
        write_quantiles(
            formatter,
            &[("setup latency", self.setup_latency), ("refusal latency", self.refusal_latency)],
        )?;
        for (reason, count) in &self.rejection_counts {
            writeln!(formatter, "{count} rejected: {reason}")?;
        }
        for promise in [Promise::P2, Promise::P3, Promise::P4] {
            let verdict = match (self.has_exercised(promise), self.has_held(promise)) {
                (false, _) => "not_checked",
                (true, true) => "held",
                (true, false) => "VIOLATED",
            };
            writeln!(formatter, "{promise:?} {verdict}")?;
            let violations = self.violations.0.iter();
            for (kind, occurrences) in violations.filter(|(kind, _)| kind.get_promise() == promise)
            {
                writeln!(formatter, "  {kind:?}: {}", occurrences.count)?;
                for example in &occurrences.examples {
                    writeln!(formatter, "    {example}")?;
                }
            }
        }
        Ok(())
    }
}
