//! Follows each message from its ingress to its receiver, to locate misses and overstated ages.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::path::Path;

use flatwire_audit::Quantiles;
use flatwire_host_trace::Floor;
use flatwire_model::{EndpointId, FlowClass, NS_PER_US, RelayId};
use flatwire_replay::{Observation, ObservationKind};
use flatwire_scenario::output::AdmissionRow;
use flatwire_scenario::table::write_table;
use flatwire_scenario::{FileError, Scenario};
use serde::Serialize;

use crate::checks::ages::iter_delivery_ages_ns;

const MISS_COLUMNS: [&str; 9] = [
    "message_index",
    "flow",
    "destination",
    "location",
    "ingress_ns",
    "egress_ns",
    "forwarded_ns",
    "forwarded_age_ns",
    "read_ns",
];

/// A point that a copy of a message has reached. `age_ns` is the age that it carries there.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stage {
    /// An ingress has read the sender's request.
    Ingress { age_ns: u64 },
    /// A forwarder has passed a fragment to its relay's core.
    Egress(RelayId),
    /// An egress has written the message to a receiver.
    Forwarded { destination: EndpointId, age_ns: u64 },
    /// The receiver has read it.
    Read(EndpointId),
}

#[derive(Default)]
pub(crate) struct MessageLog {
    pub is_enabled: bool,
    /// Sequence numbers start at random values, so they identify a message without its flow.
    entries: Vec<(u64, u64, Stage)>,
}

impl MessageLog {
    pub(crate) fn record_stage(&mut self, now_ns: u64, sequence: u64, stage: Stage) {
        if self.is_enabled {
            self.entries.push((now_ns, sequence, stage));
        }
    }
}

/// Where a trip was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MissLocation {
    /// The sender's library or the ingresses rejected it.
    Ingress,
    /// No copy reached an egress within the bound.
    Transit,
    /// A copy reached an egress within the bound, and no egress passed it on.
    Egress,
    /// An egress passed it on, and the receiver read it only after the bound.
    ClientPath,
    /// The receiver read it within the bound, and did not deliver it.
    Receiver,
}

/// A trip that one destination did not get. Times count from the offer, and are those of the first copy.
#[derive(Clone, Debug, Serialize)]
pub struct Miss {
    /// The row of `messages.csv`.
    pub message_index: u32,
    /// The name of its flow.
    pub flow: String,
    /// The name of the endpoint.
    pub destination: String,
    /// Who discarded it.
    pub location: MissLocation,
    /// When an ingress read it.
    pub ingress_ns: Option<u64>,
    /// When it reached a home of the destination.
    pub egress_ns: Option<u64>,
    /// When an egress passed it on.
    pub forwarded_ns: Option<u64>,
    /// The age that it carried then.
    pub forwarded_age_ns: Option<u64>,
    /// When the receiver read it.
    pub read_ns: Option<u64>,
}

/// The true and the carried ages of a run's messages, its missed trips, and the floor of its hosts.
#[derive(Clone, Debug, Serialize)]
pub struct MessageReport {
    /// The offered trips, each counted once for each destination.
    pub trip_count: usize,
    /// The number of `misses` at each location.
    pub miss_counts: BTreeMap<MissLocation, usize>,
    /// In the order of the offers.
    #[serde(skip)]
    pub misses: Vec<Miss>,
    /// The true latency of the deliveries.
    pub latency: Quantiles,
    /// The carried less the true age of each copy that an ingress read.
    pub ingress_overstatement: Quantiles,
    /// The same of each copy that an egress passed on.
    pub egress_overstatement: Quantiles,
    /// The same of each delivery.
    pub delivery_overstatement: Quantiles,
    /// Of the recorded ladder, whatever the scenario.
    pub floor: Floor,
}

impl MessageReport {
    pub(crate) fn new(
        scenario: &Scenario,
        admissions: &[AdmissionRow],
        observations: &[Observation],
        logs: Vec<MessageLog>,
        floor: Floor,
    ) -> Self {
        let mut stages: HashMap<u64, Vec<(u64, Stage)>> = HashMap::new();
        for (time_ns, sequence, stage) in logs.into_iter().flat_map(|log| log.entries) {
            stages.entry(sequence).or_default().push((time_ns, stage));
        }
        let (mut deliveries, mut rejections) = (HashSet::new(), HashSet::new());
        for observation in observations {
            match observation.kind {
                ObservationKind::Delivered { sequence, endpoint, .. } => {
                    _ = deliveries.insert((Some(sequence), endpoint))
                }
                ObservationKind::Rejected { message_index, .. } => {
                    _ = rejections.insert(message_index)
                }
                _ => {}
            }
        }
        let (mut trip_count, mut misses) = (0, Vec::new());
        let (mut ingress_excesses_ns, mut egress_excesses_ns) = (Vec::new(), Vec::new());
        for observation in observations {
            let ObservationKind::Offered { message_index, sequence, .. } = observation.kind else {
                continue;
            };
            let mut stages =
                sequence.and_then(|sequence| stages.remove(&sequence)).unwrap_or_default();
            stages.sort_by_key(|&(time_ns, _)| time_ns);
            for (time_ns, stage) in &mut stages {
                *time_ns -= observation.time_ns;
                match *stage {
                    Stage::Ingress { age_ns } => {
                        ingress_excesses_ns.push(age_ns.saturating_sub(*time_ns))
                    }
                    Stage::Forwarded { age_ns, .. } => {
                        egress_excesses_ns.push(age_ns.saturating_sub(*time_ns))
                    }
                    _ => {}
                }
            }
            let flow_index = scenario.messages[message_index as usize].flow_index as usize;
            let spec = &scenario.flows[flow_index].spec;
            let bound_ns = admissions[flow_index].bound_us.unwrap_or(0) * NS_PER_US;
            for &destination in spec.destinations.iter().filter(|_| spec.class == FlowClass::Trip) {
                trip_count += 1;
                if !deliveries.contains(&(sequence, destination)) {
                    let bound_ns = (!rejections.contains(&message_index)).then_some(bound_ns);
                    misses.push(Miss::locate(
                        scenario,
                        message_index,
                        destination,
                        bound_ns,
                        &stages,
                    ));
                }
            }
        }
        let mut miss_counts = BTreeMap::new();
        misses.iter().for_each(|miss| *miss_counts.entry(miss.location).or_default() += 1);
        let ages_ns = Vec::from_iter(iter_delivery_ages_ns(observations));
        Self {
            trip_count,
            miss_counts,
            misses,
            latency: ages_ns.iter().map(|[true_ns, _]| *true_ns).collect(),
            ingress_overstatement: ingress_excesses_ns.into_iter().collect(),
            egress_overstatement: egress_excesses_ns.into_iter().collect(),
            delivery_overstatement: (ages_ns.iter())
                .map(|[true_ns, carried_ns]| carried_ns.saturating_sub(*true_ns))
                .collect(),
            floor,
        }
    }

    pub(crate) fn write_misses(&self, output_directory: &Path) -> Result<(), FileError> {
        write_table(&output_directory.join("misses.csv"), &MISS_COLUMNS, &self.misses)
    }
}

impl Miss {
    /// `bound_ns` is `None` for a rejected message. `stages` are in time order.
    fn locate(
        scenario: &Scenario,
        message_index: u32,
        endpoint_id: EndpointId,
        bound_ns: Option<u64>,
        stages: &[(u64, Stage)],
    ) -> Self {
        let endpoint = scenario.network.get_endpoint(endpoint_id);
        let (mut ingress_ns, mut egress_ns, mut forwarded, mut read_ns) = (None, None, None, None);
        for &(time_ns, stage) in stages.iter().rev() {
            match stage {
                Stage::Ingress { .. } => ingress_ns = Some(time_ns),
                Stage::Egress(relay) if endpoint.home_relays.contains(&relay) => {
                    egress_ns = Some(time_ns)
                }
                Stage::Forwarded { destination, age_ns } if destination == endpoint_id => {
                    forwarded = Some((time_ns, age_ns))
                }
                Stage::Read(destination) if destination == endpoint_id => read_ns = Some(time_ns),
                _ => {}
            }
        }
        let is_timely = |time_ns: Option<u64>| time_ns.is_some() && time_ns < bound_ns;
        let location = match bound_ns {
            None => MissLocation::Ingress,
            _ if is_timely(read_ns) => MissLocation::Receiver,
            _ if forwarded.is_some() => MissLocation::ClientPath,
            _ if is_timely(egress_ns) => MissLocation::Egress,
            _ => MissLocation::Transit,
        };
        let flow_index = scenario.messages[message_index as usize].flow_index;
        let (forwarded_ns, forwarded_age_ns) = forwarded.unzip();
        Self {
            message_index,
            flow: scenario.flows[flow_index as usize].name.clone(),
            destination: endpoint.name.clone(),
            location,
            ingress_ns,
            egress_ns,
            forwarded_ns,
            forwarded_age_ns,
            read_ns,
        }
    }
}

impl fmt::Display for MessageReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (miss_count, trip_count) = (self.misses.len(), self.trip_count);
        let percent = 100.0 * miss_count as f64 / trip_count.max(1) as f64;
        writeln!(
            formatter,
            "On the recorded hosts, {miss_count} of {trip_count} trips were not delivered ({percent:.3}%)"
        )?;
        for (location, count) in &self.miss_counts {
            let cause = match location {
                MissLocation::Ingress => "rejected",
                MissLocation::Transit => "reached no egress in time",
                MissLocation::Egress => "reached an egress in time, which discarded them",
                MissLocation::ClientPath => "left an egress in time, and reached the receiver late",
                MissLocation::Receiver => "reached the receiver in time, which discarded them",
            };
            writeln!(formatter, "  {count:7} {cause}")?;
        }
        writeln!(formatter, "  True latency              {}", self.latency)?;
        writeln!(formatter, "  Overstated at the ingress {}", self.ingress_overstatement)?;
        writeln!(formatter, "  Overstated at the egress  {}", self.egress_overstatement)?;
        writeln!(formatter, "  Overstated on delivery    {}", self.delivery_overstatement)?;
        self.floor.fmt(formatter)
    }
}
