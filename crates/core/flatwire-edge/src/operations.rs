//! Translates clients' flow operations for the planner, and its results for the clients.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use flatwire_control::messages::{Operation, OperationResult, OperationToken};
use flatwire_flow::api::{FlowInfo, FlowOperation, OperationReply, RelayEvent, RequestId};
use flatwire_model::{EndpointId, FlowSpec, Grant, MAX_DESTINATION_COUNT, Refusal, validate_name};
use rustc_hash::FxBuildHasher;

use crate::EdgeOutput;
use crate::context::{Client, Context};
use crate::describe::{describe_grant, resolve_spec};
use crate::ingress::Ingress;

/// Most operations of one endpoint that await a planner, whether or not their connections remain.
const MAX_PENDING_OPERATION_COUNT: usize = 16_384;

struct PendingOperation {
    client: Client,
    request: RequestId,
    operation: Operation,
    /// Set for an open with a destination that this relay's network version lacks.
    local_refusal: Option<Refusal>,
}

#[derive(Default)]
pub(crate) struct Operations {
    pending: BTreeMap<OperationToken, PendingOperation>,
    pending_counts: BTreeMap<EndpointId, usize>,
    token_count: u64,
}

impl Operations {
    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        client: Client,
        request: RequestId,
        operation: FlowOperation,
    ) {
        let source = client.endpoint;
        if let Some(reply) = self.attach_circuit(context, ingress, source, &operation) {
            return context.send_event(client.connection, RelayEvent::Reply { request, reply });
        }
        let operation = match operation {
            FlowOperation::Find { name } => {
                let reply = match ingress.find_open_grant(source, &name) {
                    _ if !context.is_registered => OperationReply::Pending,
                    Some(grant) => build_granted_reply(context, grant),
                    None => OperationReply::NotFound,
                };
                return context.send_event(client.connection, RelayEvent::Reply { request, reply });
            }
            FlowOperation::Open { name, spec, closed_flow, epoch } => check_name(&name)
                .and_then(|()| check_spec(context, source, &spec))
                .and_then(|(spec, refusal)| match refusal {
                    Some(refusal) if epoch == 0 => Err(refusal),
                    // An abandoned attempt may be valid at the other home. Only a planner cancels it.
                    _ => Ok((
                        Operation::Open { name, spec, closed_flow, epoch, open_id: None },
                        refusal,
                    )),
                }),
            FlowOperation::Close { name, flow, epoch, close_id } => {
                // The generation identifies the close of an older client. With neither,
                // only this relay's resubmissions are recognized.
                let close_id = close_id.or(flow.map(|flow| flow.0)).unwrap_or_else(|| {
                    FxBuildHasher.hash_one((context.relay, context.boot_ns, self.token_count))
                });
                check_name(&name).map(|()| {
                    (
                        Operation::Close {
                            source,
                            name,
                            flow,
                            epoch,
                            close_id,
                            confirms_generation: false,
                        },
                        None,
                    )
                })
            }
            FlowOperation::List { after } => {
                Ok((Operation::List { source: Some(source), after }, None))
            }
        };
        if let Err(refusal) = operation.and_then(|(operation, local_refusal)| {
            self.submit(
                context,
                ingress,
                PendingOperation { client, request, operation, local_refusal },
            )
        }) {
            context.send_event(
                client.connection,
                RelayEvent::Reply { request, reply: OperationReply::Refused(refusal) },
            );
        }
    }

    /// Answers an open or find that matches a circuit.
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
        let circuit = ingress.find_circuit(context, source, name)?;
        if let FlowOperation::Open { spec, .. } = operation {
            check_spec(context, source, spec)
                .ok()
                .filter(|(spec, refusal)| refusal.is_none() && *spec == circuit.grant.spec)?;
        }
        if circuit.has_predecessor {
            // Nobody awaits the result.
            let operation = Operation::AdoptCircuit(circuit.grant.flow);
            context
                .outputs
                .push_back(EdgeOutput::Operation { token: self.create_token(), operation });
        }
        Some(build_granted_reply(context, &circuit.grant))
    }

    fn create_token(&mut self) -> OperationToken {
        self.token_count += 1;
        OperationToken(self.token_count - 1)
    }

    pub(crate) fn handle_result(
        &mut self,
        context: &mut Context,
        ingress: &Ingress,
        token: OperationToken,
        result: OperationResult,
    ) {
        let Some(PendingOperation { client, request, operation, local_refusal }) =
            self.pending.remove(&token)
        else {
            return;
        };
        self.pending_counts.entry(client.endpoint).and_modify(|count| *count -= 1);
        let is_table_current = !context.may_miss_closes(client.endpoint);
        let reply_with_grant = |grant: Option<&Grant>| {
            grant.map_or(OperationReply::Pending, |grant| build_granted_reply(context, grant))
        };
        let reply = match (result, operation) {
            (OperationResult::Granted(flow), _) => reply_with_grant(ingress.get_grant(flow)),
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
            (OperationResult::Closed { .. }, Operation::Open { .. }) => OperationReply::NotFound,
            (OperationResult::Closed { was_open }, _) => OperationReply::Closed { was_open },
            (OperationResult::Listed { grants, has_more }, _) => {
                let flows = grants.iter().map(|grant| describe_flow(context, grant)).collect();
                OperationReply::Listed { flows, has_more }
            }
            // A sender that restarts while no planner is reachable gets its installed flow back.
            (OperationResult::Pending, Operation::Open { name, spec, .. }) if is_table_current => {
                reply_with_grant(
                    ingress.find_open_grant(spec.source, &name).filter(|grant| grant.spec == spec),
                )
            }
            (OperationResult::Pending, _) => OperationReply::Pending,
        };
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
        let operation = pending.operation.clone();
        self.pending.insert(token, pending);
        if context.can_reach_planner() {
            context.outputs.push_back(EdgeOutput::Operation { token, operation });
        } else {
            // Nothing is submitted, so the client can safely try its other home at once.
            self.handle_result(context, ingress, token, OperationResult::Pending);
        }
        Ok(())
    }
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
