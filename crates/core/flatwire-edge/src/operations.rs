//! Translates clients' flow operations for the planner, and its results for the clients.

mod attach_check;
mod installed_grant;
mod repair_wait;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use flatwire_control::messages::{Operation, OperationResult, OperationToken, derive_close_id};
use flatwire_flow::api::{FlowInfo, FlowOperation, OperationReply, RelayEvent, RequestId};
use flatwire_model::{
    EndpointId, FlowId, FlowSpec, Grant, MAX_DESTINATION_COUNT, Refusal, validate_name,
};
use rustc_hash::FxBuildHasher;

use self::attach_check::AttachChecks;
use crate::EdgeOutput;
use crate::context::{Client, Context};
use crate::describe::{describe_grant, resolve_spec};
use crate::ingress::Ingress;

/// Most operations of one endpoint that await a planner, whether or not their connections remain.
const MAX_PENDING_OPERATION_COUNT: usize = 16_384;
/// Most lists of one endpoint that await a planner. Further ones are `Pending` at once.
const MAX_PENDING_LIST_COUNT: usize = 4;

struct PendingOperation {
    client: Client,
    request: RequestId,
    operation: Operation,
    /// Set for an open with a destination that this relay's network version lacks.
    local_refusal: Option<Refusal>,
    submitted_ns: u64,
    /// Whether no planner will answer, so that the operation awaits only the other home.
    has_expired: bool,
    /// Whether the operation opens a flow that this relay had before.
    was_installed: bool,
    /// Set while the grant waits for a repair.
    granted_flow: Option<FlowId>,
}

#[derive(Default)]
pub(crate) struct Operations {
    pending: BTreeMap<OperationToken, PendingOperation>,
    pending_counts: BTreeMap<EndpointId, usize>,
    pending_list_counts: BTreeMap<EndpointId, usize>,
    /// The times at which opens stop waiting for a planner, the other home or a repair.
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
        // With no identifier from the client, only this relay's resubmissions are recognized.
        let local_id = FxBuildHasher.hash_one((context.relay, context.boot_ns, self.token_count));
        let operation = match operation {
            FlowOperation::Find { name } => {
                return self.start_attach(context, ingress, now_ns, client, request, name);
            }
            FlowOperation::Open { name, spec, closed_flow, epoch, open_id, is_sole_home } => {
                check_name(&name).and_then(|()| check_spec(context, source, &spec)).and_then(
                    |(spec, refusal)| match refusal {
                        Some(refusal) if epoch == 0 => Err(refusal),
                        // An abandoned attempt may be valid at the other home. Only a planner cancels it.
                        _ => {
                            let open_id = open_id.or(Some(local_id));
                            Ok((
                                Operation::Open {
                                    name,
                                    spec,
                                    closed_flow,
                                    epoch,
                                    open_id,
                                    is_sole_home,
                                },
                                refusal,
                            ))
                        }
                    },
                )
            }
            FlowOperation::Close { name, flow, epoch, close_id, confirms_generation } => {
                // The generation identifies the close of an older client.
                let close_id = close_id.or(flow.map(|flow| flow.0)).unwrap_or_else(|| {
                    // Such a client keeps `request` in all attempts, at both homes.
                    let request_hash =
                        FxBuildHasher.hash_one((source, &name, request.0, epoch >> 32));
                    derive_close_id(request_hash as u32, epoch, local_id as u32)
                });
                check_name(&name).map(|()| {
                    (
                        Operation::Close {
                            source,
                            name,
                            flow,
                            epoch,
                            close_id,
                            confirms_generation,
                        },
                        None,
                    )
                })
            }
            FlowOperation::Withdraw { name, flow, epoch, open_id } => check_name(&name)
                .map(|()| (Operation::Withdraw { source, name, flow, epoch, open_id }, None)),
            FlowOperation::List { after } => {
                if self.pending_list_counts.get(&source) >= Some(&MAX_PENDING_LIST_COUNT) {
                    let reply = OperationReply::Pending;
                    return context
                        .send_event(client.connection, RelayEvent::Reply { request, reply });
                }
                Ok((Operation::List { source: Some(source), after }, None))
            }
        };
        if let Err(refusal) = operation.and_then(|(operation, local_refusal)| {
            self.submit(
                context,
                ingress,
                PendingOperation {
                    client,
                    request,
                    operation,
                    local_refusal,
                    submitted_ns: now_ns,
                    has_expired: false,
                    was_installed: false,
                    granted_flow: None,
                },
            )
        }) {
            context.send_event(
                client.connection,
                RelayEvent::Reply { request, reply: OperationReply::Refused(refusal) },
            );
        }
    }

    /// Answers a find that names a circuit, or an open that a circuit covers.
    fn attach_circuit(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        source: EndpointId,
        operation: &FlowOperation,
    ) -> Option<OperationReply> {
        let (FlowOperation::Open { name, .. } | FlowOperation::Find { name }) = operation else {
            return None;
        };
        let mut circuit = ingress.find_circuit(context, source, name)?;
        if let FlowOperation::Open { spec, .. } = operation {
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
        let reply = match (result, &pending.operation) {
            (OperationResult::Granted(flow), _) => {
                return self.send_grant(context, ingress, now_ns, token, flow);
            }
            (OperationResult::Closed { .. }, Operation::Open { .. }) => OperationReply::NotFound,
            // The abandoned attempt may have opened the flow, which a later network version shows.
            (OperationResult::Refused(Refusal::Conflict), _) if local_refusal.is_some() => {
                OperationReply::Pending
            }
            (OperationResult::Refused(refusal), _) => {
                OperationReply::Refused(local_refusal.unwrap_or(refusal))
            }
            (OperationResult::StaleGeneration { closed_flow }, _) => {
                OperationReply::StaleGeneration { closed_flow }
            }
            (OperationResult::StaleEpoch { epoch }, _) => OperationReply::StaleEpoch { epoch },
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
        if *count >= MAX_PENDING_OPERATION_COUNT {
            return Err(Refusal::Overloaded);
        }
        *count += 1;
        let token = self.create_token();
        let (operation, now_ns) = (pending.operation.clone(), pending.submitted_ns);
        if matches!(operation, Operation::List { .. }) {
            *self.pending_list_counts.entry(pending.client.endpoint).or_default() += 1;
        }
        let other_home = context.find_other_home(pending.client.endpoint);
        self.pending.insert(token, pending);
        // The other side of a partition may have the leader.
        let prefers_other_home = matches!(operation, Operation::Open { is_sole_home: false, .. })
            && other_home.is_some_and(|home| !context.can_reach_relay(home))
            && context.is_cut_off_from_majority();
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

fn matches_open(grant: &Grant, operation: &Operation) -> bool {
    matches!(operation, Operation::Open { name, spec, .. } if grant.name == *name && grant.spec == *spec)
}

fn build_granted_reply(context: &Context, grant: &Grant) -> OperationReply {
    OperationReply::Granted(Box::new(describe_flow(context, grant)))
}

fn describe_flow(context: &Context, grant: &Grant) -> FlowInfo {
    describe_grant(&context.network, grant, |route| context.is_route_up(grant.flow, route))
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
