//! Conversion of observations to `history.csv` and `admissions.csv`.

use std::borrow::Cow;
use std::collections::HashMap;
use std::path::Path;

use flatwire_model::{EndpointId, FlowState};
use flatwire_scenario::output::{
    AdmissionOutcome, AdmissionRow, HistoryEvent, HistoryRow, write_admissions, write_history,
};
use flatwire_scenario::{FileError, Scenario};

use crate::observation::{Observation, ObservationKind};

/// Sorts `observations` by time, and writes `history.csv` and `admissions.csv`.
pub fn write_results(
    output_directory: &Path,
    scenario: &Scenario,
    observations: &mut [Observation],
) -> Result<(), FileError> {
    observations.sort_by_key(|observation| observation.time_ns);
    write_admissions(output_directory, &create_admission_rows(scenario, observations))?;
    write_history(output_directory, History::new(scenario, observations).iter_rows())
}

pub(crate) fn create_pending_row(flow: &str) -> AdmissionRow {
    AdmissionRow {
        flow: flow.to_owned(),
        outcome: AdmissionOutcome::Pending,
        reason: String::new(),
        bound_us: None,
        protection: None,
        paths: String::new(),
        requested_ns: 0,
        decided_ns: 0,
    }
}

/// Returns a row for each flow. Where a restarted driver repeated a request, the first answer counts.
pub fn create_admission_rows(
    scenario: &Scenario,
    observations: &[Observation],
) -> Vec<AdmissionRow> {
    let mut rows: Vec<_> =
        scenario.flows.iter().map(|flow| create_pending_row(&flow.name)).collect();
    for Observation { time_ns, kind } in observations {
        let (flow_index, decision) = match kind {
            ObservationKind::Requested { flow_index } => (flow_index, None),
            ObservationKind::Decided { flow_index, row } => (flow_index, Some(row)),
            _ => continue,
        };
        let row = &mut rows[*flow_index as usize];
        if row.outcome != AdmissionOutcome::Pending {
            continue;
        }
        match decision {
            None => row.requested_ns = *time_ns,
            Some(decision) => {
                let requested_ns = row.requested_ns;
                *row = AdmissionRow { requested_ns, decided_ns: *time_ns, ..(**decision).clone() };
            }
        }
    }
    rows
}

/// A view of observations as the rows of `history.csv`.
pub struct History<'a> {
    scenario: &'a Scenario,
    observations: &'a [Observation],
    /// The message of each flow index and sequence number.
    message_indices: HashMap<(u32, u64), u32>,
}

type Row<'a> = HistoryRow<Cow<'a, str>>;

impl<'a> History<'a> {
    /// Indexes the offered messages of `observations`.
    pub fn new(scenario: &'a Scenario, observations: &'a [Observation]) -> Self {
        let offers = observations.iter().filter_map(|observation| match observation.kind {
            ObservationKind::Offered { message_index, sequence: Some(sequence), .. } => {
                let flow_index = scenario.messages[message_index as usize].flow_index;
                Some(((flow_index, sequence), message_index))
            }
            _ => None,
        });
        Self { scenario, observations, message_indices: offers.collect() }
    }

    /// Iterates over the rows. A delivery that matches no offer has no `message_index`.
    pub fn iter_rows(&self) -> impl Iterator<Item = Row<'a>> {
        self.observations.iter().filter_map(|observation| {
            Some(Row { time_ns: observation.time_ns, ..self.create_row(observation)? })
        })
    }

    fn create_row(&self, observation: &'a Observation) -> Option<Row<'a>> {
        use ObservationKind as Kind;
        Some(match observation.kind {
            Kind::Requested { .. } | Kind::Decided { .. } => return None,
            Kind::Offered { message_index, crc32, delay_ns, .. } => Row {
                crc32: Some(crc32),
                detail: observation.time_ns.saturating_sub(delay_ns).to_string().into(),
                ..self.create_message_row(HistoryEvent::Offered, message_index)
            },
            Kind::Accepted { message_index } => {
                self.create_message_row(HistoryEvent::Accepted, message_index)
            }
            Kind::Rejected { message_index, rejection } => Row {
                detail: rejection.to_string().into(),
                ..self.create_message_row(HistoryEvent::Rejected, message_index)
            },
            Kind::Delivered { flow_index, sequence, endpoint, crc32, age_ns } => Row {
                message_index: self
                    .message_indices
                    .get(&(flow_index, sequence))
                    .copied()
                    .map(u64::from),
                endpoint: self.get_endpoint_name(endpoint),
                crc32: Some(crc32),
                detail: age_ns.to_string().into(),
                ..self.create_flow_row(HistoryEvent::Delivered, flow_index)
            },
            Kind::Confirmed { message_index, endpoint } => Row {
                endpoint: self.get_endpoint_name(endpoint),
                ..self.create_message_row(HistoryEvent::Confirmed, message_index)
            },
            Kind::Failed { message_index, endpoint, is_certain } => Row {
                endpoint: self.get_endpoint_name(endpoint),
                detail: if is_certain { "not_delivered" } else { "unconfirmed" }.into(),
                ..self.create_message_row(HistoryEvent::Failed, message_index)
            },
            Kind::FlowState { flow_index, state } | Kind::Rerouted { flow_index, state } => {
                let event = match state {
                    FlowState::Protected => HistoryEvent::Protected,
                    FlowState::Degraded => HistoryEvent::Degraded,
                    FlowState::Down => HistoryEvent::Down,
                };
                let is_rerouted = matches!(observation.kind, Kind::Rerouted { .. });
                let detail = if is_rerouted { "rerouted" } else { "" }.into();
                Row { detail, ..self.create_flow_row(event, flow_index) }
            }
            Kind::Fault(ref detail) => {
                Row { detail: Cow::Borrowed(detail), ..create_empty_row(HistoryEvent::Fault) }
            }
        })
    }

    fn create_message_row(&self, event: HistoryEvent, message_index: u32) -> Row<'a> {
        let flow_index = self.scenario.messages[message_index as usize].flow_index;
        Row { message_index: Some(message_index.into()), ..self.create_flow_row(event, flow_index) }
    }

    fn create_flow_row(&self, event: HistoryEvent, flow_index: u32) -> Row<'a> {
        let name = &self.scenario.flows[flow_index as usize].name;
        Row { flow: name.into(), ..create_empty_row(event) }
    }

    fn get_endpoint_name(&self, endpoint: EndpointId) -> Cow<'a, str> {
        Cow::Borrowed(&self.scenario.network.get_endpoint(endpoint).name)
    }
}

fn create_empty_row(event: HistoryEvent) -> Row<'static> {
    Row {
        time_ns: 0,
        event,
        flow: "".into(),
        message_index: None,
        endpoint: "".into(),
        crc32: None,
        detail: "".into(),
    }
}
