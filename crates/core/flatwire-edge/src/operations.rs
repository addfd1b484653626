//! Translates clients' flow operations for the planner, and its results for the clients.

mod attach_check;
mod installed_grant;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use flatwire_control::messages::{Operation, OperationResult, OperationToken};
use flatwire_flow::api::{FlowInfo, FlowOperation, OperationReply, RelayEvent, RequestId};
use flatwire_model::{
    EndpointId, ExpectedRevision, FlowChange, FlowPut, FlowSpec, Grant, MAX_DESTINATION_COUNT,
    Refusal, validate_name,
};
use rustc_hash::FxBuildHasher;

use self::attach_check::AttachChecks;
use crate::EdgeOutput;
use crate::context::{Client, Context};
use crate::describe::{describe_grant, resolve_spec};
use crate::ingress::Ingress;

/// Most operations of one endpoint that await a planner, whether or not their connections remain.
const MAX_PENDING_OPERATION_COUNT: usize = 16_384;
/// The same limit for the put of a trip or alarm.
const MAX_URGENT_OPERATION_COUNT: usize = MAX_PENDING_OPERATION_COUNT + 65_536;
/// Most lists of one endpoint that await a planner. Further ones are `Pending` at once.
const MAX_PENDING_LIST_COUNT: usize = 4;

struct PendingOperation {
    client: Client,
    request: RequestId,
    operation: Operation,
    /// Set for an open with a destination that this relay's network version lacks.
    local_refusal: Option<Refusal>,
    submitted_ns: u64,
    /// Whether the client has not stated that it reaches only this home.
    has_other_home: bool,
    /// Whether no planner will answer, so that the operation awaits only the other home.
    has_expired: bool,
}

impl PendingOperation {
    /// Returns whether the client's other home is on the side of a partition that may have the leader.
    fn prefers_other_home(&self, context: &mut Context) -> bool {
        let other_home = context.find_other_home(self.client.endpoint);
        self.has_other_home
            && other_home.is_some_and(|home| !context.can_reach_relay(home))
            && context.is_cut_off_from_majority()
    }
}

#[derive(Default)]
pub(crate) struct Operations {
    pending: BTreeMap<OperationToken, PendingOperation>,
    pending_counts: BTreeMap<EndpointId, usize>,
    pending_list_counts: BTreeMap<EndpointId, usize>,
    /// The times at which opens stop waiting for a planner or the other home.
    timeouts: BTreeSet<(u64, OperationToken)>,
    /// The time of the latest result from a planner.
    last_result_ns: u64,
    /// Set while this relay may have missed a close: the time from which an input from the leader
    /// shows that it has caught up.
    catch_up_ns: Option<u64>,
    attach_checks: AttachChecks,
    token_count: u64,
}

impl Operations {
    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        now_ns: u64,
        client: Client,
        request: RequestId,
        operation: FlowOperation,
    ) {
        let source = client.endpoint;
        if let Some(reply) = self.attach_circuit(context, ingress, source, &operation) {
            return context.send_event(client.connection, RelayEvent::Reply { request, reply });
        }
        let (verdict, has_other_home) = match operation {
            FlowOperation::Find { name } => {
                return self.start_attach(context, ingress, now_ns, client, request, name);
            }
            FlowOperation::Put(put) => {
                let has_other_home = !put.is_sole_home;
                (self.resolve_put(context, source, request, put), has_other_home)
            }
            FlowOperation::List { after, has_other_home } => {
                if self.pending_list_counts.get(&source) >= Some(&MAX_PENDING_LIST_COUNT) {
                    let reply = OperationReply::Pending;
                    return context
                        .send_event(client.connection, RelayEvent::Reply { request, reply });
                }
                (Ok((Operation::List { source: Some(source), after }, None)), has_other_home)
            }
        };
        if let Err(refusal) = verdict.and_then(|(operation, local_refusal)| {
            let (submitted_ns, has_expired) = (now_ns, false);
            let pending = PendingOperation {
                client,
                request,
                operation,
                local_refusal,
                submitted_ns,
                has_other_home,
                has_expired,
            };
            self.submit(context, ingress, pending)
        }) {
            context.send_event(
                client.connection,
                RelayEvent::Reply { request, reply: OperationReply::Refused(refusal) },
            );
        }
    }

    /// Returns the operation for the planners, and this relay's own refusal of its destinations.
    fn resolve_put(
        &self,
        context: &Context,
        source: EndpointId,
        request: RequestId,
        FlowPut { name, change, expected, request_id, is_sole_home }: FlowPut<String>,
    ) -> Result<(Operation, Option<Refusal>), Refusal> {
        check_name(&name)?;
        let (change, local_refusal) = match &change {
            FlowChange::Open(spec) => check_spec(context, source, spec)
                .map(|(spec, refusal)| (FlowChange::Open(spec), refusal))?,
            FlowChange::Replace(spec) => check_spec(context, source, spec)
                .map(|(spec, refusal)| (FlowChange::Replace(spec), refusal))?,
            FlowChange::Close(flow) => (FlowChange::Close(*flow), None),
        };
        // Otherwise an abandoned attempt may be valid at the other home. Only a planner cancels it.
        if let Some(refusal) =
            local_refusal.clone().filter(|_| expected == ExpectedRevision::default())
        {
            return Err(refusal);
        }
        // A client that sends no identifier repeats a close with the same `request`, at either home. Of
        // its opens, only this relay's resubmissions are recognized.
        let is_id_ambiguous = request_id.is_none() && change.get_spec().is_none();
        let request_id = request_id.or(Some(match is_id_ambiguous {
            true => FxBuildHasher.hash_one((source, &name, request.0, expected.revision)),
            false => FxBuildHasher.hash_one((context.relay, context.boot_ns, self.token_count)),
        }));
        let put = FlowPut { name, change, expected, request_id, is_sole_home };
        Ok((Operation::Put { source, put, is_id_ambiguous }, local_refusal))
    }

    /// Answers a find that names a circuit, or an open that a circuit covers.
    fn attach_circuit(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        source: EndpointId,
        operation: &FlowOperation,
    ) -> Option<OperationReply> {
        let (name, spec) = match operation {
            FlowOperation::Put(put) => (&put.name, Some(put.change.get_spec()?)),
            FlowOperation::Find { name } => (name, None),
            FlowOperation::List { .. } => return None,
        };
        let mut circuit = ingress.find_circuit(context, source, name)?;
        if let Some(spec) = spec {
            // The sender gets the contract that it requested, so it can follow any circuit that covers it.
            let is_covered =
                |(spec, refusal): &(_, Option<_>)| refusal.is_none() && circuit.spec.covers(spec);
            circuit.spec = check_spec(context, source, spec).ok().filter(is_covered)?.0;
        }
        Some(build_granted_reply(context, &circuit))
    }

    /// Submits an operation whose result nobody awaits.
    pub(crate) fn submit_unawaited(&mut self, context: &mut Context, operation: Operation) {
        context.outputs.push_back(EdgeOutput::Operation { token: self.create_token(), operation });
    }

    fn create_token(&mut self) -> OperationToken {
        self.token_count += 1;
        OperationToken(self.token_count - 1)
    }

    pub(crate) fn handle_result(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        now_ns: u64,
        token: OperationToken,
        result: OperationResult,
    ) {
        if result != OperationResult::Pending {
            self.last_result_ns = now_ns;
            self.record_leader_input(now_ns);
        }
        let Some(pending) = self.pending.get_mut(&token) else { return };
        let local_refusal = pending.local_refusal.clone();
        let reply = match (result, get_open(&pending.operation)) {
            (OperationResult::Granted(flow), open) => {
                // After the reuse of an identifier, this relay may still hold the earlier flow.
                let grant = ingress
                    .get_grant(flow)
                    .filter(|grant| open == Some((&grant.name, &grant.spec)));
                grant.map_or(OperationReply::Pending, |grant| build_granted_reply(context, grant))
            }
            (OperationResult::Closed { .. }, Some(_)) => OperationReply::NotFound,
            // The abandoned attempt may have opened the flow, which a later network version shows.
            (OperationResult::Refused(Refusal::Conflict), _) if local_refusal.is_some() => {
                OperationReply::Pending
            }
            // This relay has not submitted the open, and a planner would have granted it.
            (OperationResult::Refused(Refusal::Overloaded), Some((name, spec)))
                if ingress.find_matching_grant(name, spec).is_some() =>
            {
                pending.has_expired = true;
                return self.answer_without_planner(context, ingress, now_ns, token);
            }
            (OperationResult::Refused(refusal), _) => {
                OperationReply::Refused(local_refusal.unwrap_or(refusal))
            }
            (OperationResult::StaleRevision(revision), _) => {
                OperationReply::StaleRevision(revision)
            }
            (OperationResult::Closed { was_open }, _) => OperationReply::Closed { was_open },
            (OperationResult::Listed { grants, has_more, sole_homes }, _) => {
                let flows = Vec::from_iter(grants.iter().map(|grant| {
                    describe_grant(&context.network, grant, |route| {
                        context.is_route_up(grant.flow, route)
                            && sole_homes.is_route_served(grant, route)
                    })
                }));
                OperationReply::Listed { flows, has_more }
            }
            (OperationResult::Pending, _) => {
                pending.has_expired = true;
                return self.answer_without_planner(context, ingress, now_ns, token);
            }
        };
        self.send_reply(context, token, reply);
    }

    fn send_reply(&mut self, context: &mut Context, token: OperationToken, reply: OperationReply) {
        let Some(PendingOperation { client, request, operation, .. }) = self.pending.remove(&token)
        else {
            return;
        };
        self.pending_counts.entry(client.endpoint).and_modify(|count| *count -= 1);
        if matches!(operation, Operation::List { .. }) {
            self.pending_list_counts.entry(client.endpoint).and_modify(|count| *count -= 1);
        }
        context.send_event(client.connection, RelayEvent::Reply { request, reply });
    }

    fn submit(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        pending: PendingOperation,
    ) -> Result<(), Refusal> {
        let count = self.pending_counts.entry(pending.client.endpoint).or_default();
        let max_count = match &pending.operation {
            Operation::Put { put, .. } if put.is_urgent() => MAX_URGENT_OPERATION_COUNT,
            _ => MAX_PENDING_OPERATION_COUNT,
        };
        if *count >= max_count {
            return Err(Refusal::Overloaded);
        }
        *count += 1;
        let token = self.create_token();
        let (operation, now_ns) = (pending.operation.clone(), pending.submitted_ns);
        if matches!(operation, Operation::List { .. }) {
            *self.pending_list_counts.entry(pending.client.endpoint).or_default() += 1;
        }
        let prefers_other_home = pending.prefers_other_home(context);
        self.pending.insert(token, pending);
        if context.can_reach_planner() && !prefers_other_home {
            self.start_timeout(ingress, now_ns, token, &operation);
            context.outputs.push_back(EdgeOutput::Operation { token, operation });
        } else {
            // Nothing is submitted, so the client can safely try its other home at once.
            self.handle_result(context, ingress, now_ns, token, OperationResult::Pending);
        }
        Ok(())
    }
}

/// Returns the name and specification of an open or replace.
fn get_open(operation: &Operation) -> Option<(&str, &FlowSpec)> {
    let Operation::Put { put, .. } = operation else { return None };
    Some((&put.name, put.change.get_spec()?))
}

fn build_granted_reply(context: &Context, grant: &Grant) -> OperationReply {
    OperationReply::Granted(Box::new(describe_flow(context, grant)))
}

fn describe_flow(context: &Context, grant: &Grant) -> FlowInfo {
    describe_grant(&context.network, grant, |route| context.is_route_in_service(grant, route))
}

fn check_name(name: &str) -> Result<(), Refusal> {
    validate_name("flow", name).map_err(|error| Refusal::InvalidRequest(error.to_string()))
}

fn check_spec(
    context: &Context,
    source: EndpointId,
    spec: &FlowSpec<String>,
) -> Result<(FlowSpec, Option<Refusal>), Refusal> {
    if !(1..=MAX_DESTINATION_COUNT).contains(&spec.destinations.len()) {
        return Err(Refusal::InvalidRequest(format!(
            "a flow must have 1 to {MAX_DESTINATION_COUNT} destinations"
        )));
    }
    let (resolved, refusal) = resolve_spec(&context.network, spec);
    if resolved.source != source {
        return Err(Refusal::InvalidRequest(format!(
            "source {:?} is not the attached endpoint",
            spec.source
        )));
    }
    Ok((resolved, refusal))
}
