//! Collects the rows of a run into one record per flow, message and destination.

use std::collections::{BTreeMap, HashMap};

use super::faults::FaultTimeline;
use super::flows::FlowAudit;
use super::input::{Admission, Decision, Event, InputError, Protection, Row, Scenario};
use super::report::HistoryReport;
use super::routes::{Leg, Topology};
use super::statistics::Statistics;
use super::violation::{ViolationKind, Violations};

/// Most distinct rejection reasons that are counted apart.
const MAX_REASON_COUNT: usize = 32;
/// Part of the reason with which an ingress that holds a flow's grant rejects a stale message.
const EXPIRY_REASON: &str = "older than the flow's bound";
/// The same for a message outside the flow's contract.
const POLICING_REASON: &str = "exceeds the flow's burst_messages";

pub(super) struct Grant {
    pub bound_ns: u64,
    pub protection: Protection,
    /// One for each destination.
    pub legs: Vec<Leg>,
}

#[derive(Default)]
pub(super) struct FlowRecord {
    pub has_admission_row: bool,
    pub is_refused: bool,
    pub grant: Option<Grant>,
    pub requested_ns: u64,
    pub decided_ns: u64,
    /// In the order in which the sender offered them.
    pub offered_messages: Vec<usize>,
    pub state_changes: Vec<(u64, Event)>,
    pub first_reroute_ns: Option<u64>,
}

/// An `offered` or `delivered` row.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub time_ns: u64,
    pub row_index: u64,
    pub crc32: Option<u32>,
}

pub(super) struct MessageRecord {
    pub offer: Option<Observation>,
    pub is_accepted: Option<bool>,
    /// The time of the `accepted` or `rejected` row.
    pub answer_ns: u64,
    /// Whether the message was rejected with [`EXPIRY_REASON`].
    pub is_reported_expired: bool,
    /// Whether it was rejected with [`POLICING_REASON`].
    pub is_reported_policed: bool,
    /// The index of the first destination's record in [`HistoryAuditor::destinations`].
    pub first_destination_index: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Confirmed,
    NotDelivered,
    Unconfirmed,
}

#[derive(Clone, Copy, Default)]
pub(super) struct DestinationRecord {
    pub delivery: Option<Observation>,
    pub outcome: Option<(u64, Outcome)>,
}

/// Accumulates the admissions and history of one run. Memory grows with the message count.
pub struct HistoryAuditor<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) clock_error_ns: u64,
    pub(super) messages: Vec<MessageRecord>,
    pub(super) destinations: Vec<DestinationRecord>,
    topology: Topology<'a>,
    flow_indices: HashMap<&'a str, usize>,
    flows: Vec<FlowRecord>,
    fault_rows: Vec<(u64, String)>,
    rejection_counts: BTreeMap<String, u64>,
    violations: Violations,
    row_count: u64,
}

impl<'a> HistoryAuditor<'a> {
    /// Creates an auditor. `clock_error_ns` is the largest error of a time difference between two
    /// endpoints, which is zero on one host.
    pub fn new(scenario: &'a Scenario, clock_error_ns: u64) -> Self {
        let mut destination_count = 0;
        let messages = Vec::from_iter(scenario.messages.iter().map(|message| {
            let first_destination_index = destination_count;
            destination_count += scenario.flows[message.flow_index as usize].destinations.len();
            MessageRecord {
                offer: None,
                is_accepted: None,
                answer_ns: u64::MAX,
                is_reported_expired: false,
                is_reported_policed: false,
                first_destination_index,
            }
        }));
        Self {
            scenario,
            clock_error_ns,
            messages,
            destinations: vec![DestinationRecord::default(); destination_count],
            topology: Topology::new(scenario),
            flow_indices: scenario.flows.iter().map(|flow| flow.name.as_str()).zip(0..).collect(),
            flows: scenario.flows.iter().map(|_| FlowRecord::default()).collect(),
            fault_rows: Vec::new(),
            rejection_counts: BTreeMap::new(),
            violations: Violations::default(),
            row_count: 0,
        }
    }

    fn find_flow(&self, name: &str) -> Result<usize, InputError> {
        self.flow_indices.get(name).copied().ok_or_else(|| InputError::UnknownFlow(name.to_owned()))
    }

    /// Adds a row of `admissions.csv`.
    pub fn add_admission(&mut self, admission: &Admission<'_>) -> Result<(), InputError> {
        let flow_index = self.find_flow(admission.flow)?;
        let (flow, record) = (&self.scenario.flows[flow_index], &mut self.flows[flow_index]);
        let mut report = |kind| {
            self.violations.add(kind, || format!("flow {}: {:?}", flow.name, admission.decision));
        };
        if std::mem::replace(&mut record.has_admission_row, true) {
            report(ViolationKind::DuplicatedFlow);
        }
        (record.requested_ns, record.decided_ns) = (admission.requested_ns, admission.decided_ns);
        match admission.decision {
            Decision::Admitted { bound_ns, protection, paths } => {
                // The file rounds bounds up to microseconds.
                if bound_ns > flow.deadline_ns.next_multiple_of(1_000) {
                    report(ViolationKind::BoundAboveDeadline);
                }
                if protection < flow.protection {
                    report(ViolationKind::WeakerProtection);
                }
                let legs = self.topology.parse_legs(flow, protection, paths, &mut report);
                record.grant = Some(Grant { bound_ns, protection, legs });
            }
            Decision::Refused { reason } => {
                record.is_refused = true;
                if reason.trim().is_empty() {
                    report(ViolationKind::RefusalWithoutCause);
                }
            }
            Decision::Pending => {}
        }
        Ok(())
    }

    /// Adds a row of `history.csv`.
    pub fn add_row(&mut self, row: &Row<impl AsRef<str>>) -> Result<(), InputError> {
        self.row_count += 1;
        if row.event == Event::Fault {
            self.fault_rows.push((row.time_ns, row.detail.as_ref().to_owned()));
            return Ok(());
        }
        let flow_name = row.flow.as_ref();
        let flow_index = self.find_flow(flow_name)?;
        if matches!(row.event, Event::Degraded | Event::Protected | Event::Down) {
            let record = &mut self.flows[flow_index];
            record.state_changes.push((row.time_ns, row.event));
            if row.detail.as_ref() == "rerouted" {
                record.first_reroute_ns.get_or_insert(row.time_ns);
            }
            return Ok(());
        }
        let message_index = row.message_index.map(|index| index as usize).filter(|&index| {
            let message = self.scenario.messages.get(index);
            message.is_some_and(|message| message.flow_index as usize == flow_index)
        });
        let violation = match message_index {
            Some(message_index) => self.add_message_row(row, flow_index, message_index)?,
            // A receiver reads the index from the payload.
            None if row.event == Event::Delivered => Some(ViolationKind::Corruption),
            None => return Err(InputError::UnknownMessage(flow_name.to_owned())),
        };
        if let Some(kind) = violation {
            let Row { time_ns, event, message_index, .. } = row;
            self.violations.add(kind, || {
                format!("flow {flow_name}, message {message_index:?}: {event:?} at {time_ns} ns")
            });
        }
        Ok(())
    }

    fn add_message_row(
        &mut self,
        row: &Row<impl AsRef<str>>,
        flow_index: usize,
        message_index: usize,
    ) -> Result<Option<ViolationKind>, InputError> {
        let observation =
            Observation { time_ns: row.time_ns, row_index: self.row_count, crc32: row.crc32 };
        let message = &mut self.messages[message_index];
        match row.event {
            Event::Offered => {
                row.crc32.ok_or(InputError::MissingChecksum(message_index))?;
                if message.offer.replace(observation).is_some() {
                    return Err(InputError::RepeatedOffer(message_index));
                }
                self.flows[flow_index].offered_messages.push(message_index);
                Ok(None)
            }
            Event::Accepted | Event::Rejected => {
                message.answer_ns = row.time_ns;
                let previous = message.is_accepted.replace(row.event == Event::Accepted);
                if row.event == Event::Rejected {
                    message.is_reported_expired = row.detail.as_ref().contains(EXPIRY_REASON);
                    message.is_reported_policed = row.detail.as_ref().contains(POLICING_REASON);
                    self.count_rejection(row.detail.as_ref());
                }
                Ok(previous.map(|_| ViolationKind::ConflictingOutcome))
            }
            _ => {
                let mut destinations = self.scenario.flows[flow_index].destinations.iter();
                let record = destinations
                    .position(|&index| self.scenario.endpoints[index].name == row.endpoint.as_ref())
                    .map(|offset| &mut self.destinations[message.first_destination_index + offset]);
                Ok(update_destination(record, row, observation))
            }
        }
    }

    fn count_rejection(&mut self, reason: &str) {
        let has_capacity = self.rejection_counts.len() < MAX_REASON_COUNT
            || self.rejection_counts.contains_key(reason);
        let reason = if has_capacity { reason } else { "other reasons" };
        *self.rejection_counts.entry(reason.to_owned()).or_default() += 1;
    }

    /// Returns the start of the replay on the history's clock: no row precedes its scheduled time.
    fn find_replay_start_ns(&self) -> u64 {
        let offers = self.messages.iter().zip(&self.scenario.messages);
        let offsets_ns = offers.filter_map(|(record, message)| {
            Some(record.offer?.time_ns.saturating_sub(message.time_ns))
        });
        let first_fault = self.fault_rows.first().zip(self.scenario.faults.first());
        let fault_offset_ns = first_fault.map(|(row, fault)| row.0.saturating_sub(fault.time_ns));
        offsets_ns.min().or(fault_offset_ns).unwrap_or(0)
    }

    /// Checks the collected rows.
    pub fn finish(mut self) -> HistoryReport {
        self.fault_rows.sort_by_key(|(time_ns, _)| *time_ns);
        let replay_start_ns = self.find_replay_start_ns();
        let timeline = FaultTimeline::new(&self.topology, &self.fault_rows, replay_start_ns);
        let mut violations = std::mem::take(&mut self.violations);
        for (index, _) in
            self.messages.iter().enumerate().filter(|(_, record)| record.offer.is_none())
        {
            violations.add(ViolationKind::MissingOffer, || format!("message {index}"));
        }
        let mut statistics = Statistics::new(self.scenario);
        for (flow, record) in self.scenario.flows.iter().zip(&self.flows) {
            let audit =
                FlowAudit { auditor: &self, timeline: &timeline, replay_start_ns, flow, record };
            audit.check_flow(&mut violations, &mut statistics);
            audit.check_messages(&mut violations, &mut statistics);
        }
        let mut offers = self.messages.iter().filter_map(|record| record.offer);
        HistoryReport {
            row_count: self.row_count,
            replay_start_ns,
            violations,
            rejection_counts: self.rejection_counts,
            relay_outages: timeline.list_relay_outages(self.scenario),
            has_planner_fault: timeline
                .first_planner_outage_ns
                .is_some_and(|outage_ns| offers.any(|offer| offer.time_ns >= outage_ns)),
            ..statistics.into_report()
        }
    }
}

/// Applies a `delivered`, `confirmed` or `failed` row. `record` is `None` for a foreign endpoint.
fn update_destination(
    record: Option<&mut DestinationRecord>,
    row: &Row<impl AsRef<str>>,
    observation: Observation,
) -> Option<ViolationKind> {
    match (record, row.event) {
        (None, Event::Delivered) => Some(ViolationKind::UnexpectedDelivery),
        (Some(DestinationRecord { delivery: Some(_), .. }), Event::Delivered) => {
            Some(ViolationKind::Duplicate)
        }
        (Some(record), Event::Delivered) => {
            record.delivery = Some(observation);
            None
        }
        (None | Some(DestinationRecord { outcome: Some(_), .. }), _) => {
            Some(ViolationKind::ConflictingOutcome)
        }
        (Some(record), event) => {
            let outcome = match (event, row.detail.as_ref()) {
                (Event::Confirmed, _) => Outcome::Confirmed,
                (_, "not_delivered") => Outcome::NotDelivered,
                _ => Outcome::Unconfirmed,
            };
            record.outcome = Some((row.time_ns, outcome));
            None
        }
    }
}
