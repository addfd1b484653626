//! An application's flow requests, and the answers to them and to its messages.

use flatwire_flow::api::{FlowInfo, Rejection};
use flatwire_flow::{Delivery, EndpointEvent, OperationError, Outcome};
use flatwire_model::{FlowId, FlowSpec, NS_PER_US, Protection, Refusal};
use flatwire_scenario::output::{AdmissionOutcome, AdmissionRow};

use crate::endpoint::{Endpoint, OutstandingMessage};
use crate::observation::ObservationKind as Kind;
use crate::offers::Offer;
use crate::replay::Context;
use crate::results::create_pending_row;
use crate::timeline::Action;

/// The sender's view of a scenario flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FlowPhase {
    Closed,
    /// `is_close_due` is set if the close time passes before the answer arrives.
    Opening {
        is_close_due: bool,
    },
    Open(FlowId),
}

impl Endpoint {
    pub(crate) fn perform_action(
        &mut self,
        now_ns: u64,
        scheduled_ns: u64,
        action: Action,
        context: &mut Context,
    ) {
        match action {
            Action::Open(flow_index) => {
                context.record(now_ns, Kind::Requested { flow_index });
                context.flow_phases[flow_index as usize] =
                    FlowPhase::Opening { is_close_due: false };
                let protection = context.get_flow(flow_index).spec.protection;
                self.request_flow(now_ns, flow_index, protection, context);
            }
            Action::Offer(message_index) => {
                self.offer_message(now_ns, Offer { scheduled_ns, message_index }, context);
            }
            Action::Close(flow_index) => {
                self.close_flow(now_ns, flow_index, context);
                context.progress.outstanding_count -= 1;
            }
        }
    }

    fn request_flow(
        &mut self,
        now_ns: u64,
        flow_index: u32,
        protection: Protection,
        context: &Context,
    ) {
        let flow = context.get_flow(flow_index);
        let get_name = |&endpoint| context.scenario.network.get_endpoint(endpoint).name.clone();
        let spec = FlowSpec {
            source: get_name(&flow.spec.source),
            destinations: flow.spec.destinations.iter().map(get_name).collect(),
            class: flow.spec.class,
            deadline_ns: flow.spec.deadline_ns,
            max_message_bytes: flow.spec.max_message_bytes,
            burst_messages: flow.spec.burst_messages,
            message_interval_ns: flow.spec.message_interval_ns,
            protection,
        };
        let request = self.core.open_flow(now_ns, flow.name.clone(), spec);
        self.open_requests.insert(request, flow_index);
    }

    fn close_flow(&mut self, now_ns: u64, flow_index: u32, context: &mut Context) {
        match &mut context.flow_phases[flow_index as usize] {
            FlowPhase::Closed => {}
            FlowPhase::Opening { is_close_due } => *is_close_due = true,
            phase @ FlowPhase::Open(_) => {
                *phase = FlowPhase::Closed;
                self.core.close_flow(now_ns, context.get_flow(flow_index).name.clone());
            }
        }
    }

    pub(crate) fn record_delivery(&self, now_ns: u64, delivery: &Delivery, context: &mut Context) {
        // A flow that an outside client opened is no part of the scenario's history.
        let Some(&flow_index) = self.flow_indices.get(&delivery.flow.flow) else { return };
        let (sequence, crc32) = (delivery.sequence, crc32fast::hash(&delivery.payload));
        let (endpoint, age_ns) = (self.id, delivery.age_ns);
        context.record(now_ns, Kind::Delivered { flow_index, sequence, endpoint, crc32, age_ns });
        context.progress.delivered_count += 1;
    }

    pub(crate) fn handle_core_event(
        &mut self,
        now_ns: u64,
        event: EndpointEvent,
        context: &mut Context,
    ) {
        match event {
            EndpointEvent::Ready if !self.is_ready => {
                self.is_ready = true;
                context.progress.connecting_count -= 1;
            }
            EndpointEvent::Opened { request, result } => {
                let Some(flow_index) = self.open_requests.remove(&request) else { return };
                self.handle_open_result(now_ns, flow_index, result.as_deref(), context);
            }
            EndpointEvent::Accepted { flow, sequence } => {
                let message_index = self.get_outstanding(flow, sequence).message_index;
                context.record(now_ns, Kind::Accepted { message_index });
            }
            EndpointEvent::Rejected { flow, sequence, rejection } => {
                let message_index = self.get_outstanding(flow, sequence).message_index;
                self.outstanding_messages.remove(&(flow, sequence));
                record_rejection(now_ns, message_index, rejection, context);
            }
            EndpointEvent::Outcome { flow, sequence, leg_index, outcome } => {
                self.record_outcome(now_ns, (flow, sequence), leg_index, outcome, context);
            }
            EndpointEvent::FlowState { flow, state } => {
                let Some(&flow_index) = self.flow_indices.get(&flow) else { return };
                context.record(now_ns, Kind::FlowState { flow_index, state });
            }
            EndpointEvent::Rerouted { flow, state } => {
                let Some(&flow_index) = self.flow_indices.get(&flow) else { return };
                context.record(now_ns, Kind::Rerouted { flow_index, state });
            }
            _ => {}
        }
    }

    fn get_outstanding(&mut self, flow: FlowId, sequence: u64) -> &mut OutstandingMessage {
        self.outstanding_messages.get_mut(&(flow, sequence)).unwrap_or_else(|| {
            panic!("the client library reported flow {flow}, sequence {sequence} after its final outcome")
        })
    }

    fn record_outcome(
        &mut self,
        now_ns: u64,
        (flow, sequence): (FlowId, u64),
        leg_index: usize,
        outcome: Outcome,
        context: &mut Context,
    ) {
        let endpoint = context.get_flow(self.flow_indices[&flow]).spec.destinations[leg_index];
        let message = self.get_outstanding(flow, sequence);
        let message_index = message.message_index;
        message.remaining_leg_count -= 1;
        if message.remaining_leg_count == 0 {
            self.outstanding_messages.remove(&(flow, sequence));
            context.progress.outstanding_count -= 1;
        }
        let kind = match outcome {
            Outcome::Confirmed => Kind::Confirmed { message_index, endpoint },
            _ => Kind::Failed {
                message_index,
                endpoint,
                is_certain: outcome == Outcome::NotDelivered,
            },
        };
        context.record(now_ns, kind);
    }

    fn handle_open_result(
        &mut self,
        now_ns: u64,
        flow_index: u32,
        result: Result<&FlowInfo, &OperationError>,
        context: &mut Context,
    ) {
        let flow = context.get_flow(flow_index);
        if let Err(OperationError::Refused(Refusal::NoRoute { protection, .. })) = result
            && !flow.has_explicit_protection
            && *protection != Protection::None
        {
            let weaker =
                if *protection == Protection::Full { Protection::Relay } else { Protection::None };
            return self.request_flow(now_ns, flow_index, weaker, context);
        }
        if flow.open_time_ns == 0 {
            // A planner that is busy before the replay must not lighten the scenario's load.
            let is_overloaded = matches!(result, Err(OperationError::Refused(Refusal::Overloaded)));
            if is_overloaded || (context.retries_initial_flows && result.is_err()) {
                self.request_flow(now_ns, flow_index, flow.spec.protection, context);
                context.progress.retried_open_count += usize::from(!is_overloaded);
                return;
            }
            context.timeline.open_window.advance_end();
        }
        let row = Box::new(create_admission_row(&flow.name, result));
        context.record(now_ns, Kind::Decided { flow_index, row });
        context.progress.decided_count += 1;
        context.progress.outstanding_count -= 1;
        let phase = result.map_or(FlowPhase::Closed, |info| FlowPhase::Open(info.flow));
        let previous = std::mem::replace(&mut context.flow_phases[flow_index as usize], phase);
        self.flow_indices.extend(result.ok().map(|info| (info.flow, flow_index)));
        if previous == (FlowPhase::Opening { is_close_due: true }) {
            self.close_flow(now_ns, flow_index, context);
        }
    }
}

pub(crate) fn record_rejection(
    now_ns: u64,
    message_index: u32,
    rejection: Rejection,
    context: &mut Context,
) {
    context.record(now_ns, Kind::Rejected { message_index, rejection });
    context.progress.outstanding_count -= 1;
}

fn create_admission_row(name: &str, result: Result<&FlowInfo, &OperationError>) -> AdmissionRow {
    let row = create_pending_row(name);
    match result {
        Ok(info) => {
            let paths = info.routes.iter().flat_map(|route| &route.paths);
            AdmissionRow {
                outcome: AdmissionOutcome::Admitted,
                bound_us: Some(info.bound_ns.div_ceil(NS_PER_US)),
                protection: Some(info.spec.protection),
                paths: paths.map(|path| path.join(">")).collect::<Vec<_>>().join("|"),
                ..row
            }
        }
        Err(OperationError::Refused(refusal)) => {
            AdmissionRow { outcome: AdmissionOutcome::Refused, reason: refusal.to_string(), ..row }
        }
        Err(error) => AdmissionRow { reason: error.to_string(), ..row },
    }
}
