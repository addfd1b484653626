//! Conversion of what a relay sends.

use flatwire_flow::OffsetLimits;
use flatwire_flow::api::{
    IncomingFlow, IngressStatus, OperationReply, RelayEvent, RequestId, RouteHealth,
};
use flatwire_model::FlowId;

use super::flow::decode_health;
use super::proto::event::{
    Accepted, Attached, ClaimForwarded, Claimed, DeliverBulk, Outranked, Pong, Receipt, Rejected,
    Replaced,
};
use super::proto::{self, Empty, event, ingress_status, reply};
use super::{DecodeError, WireEnum, convert_field, decode_all, encode_all, require_field};

impl From<OffsetLimits> for event::OffsetLimits {
    fn from(OffsetLimits { client_ns, lower_ns, upper_ns }: OffsetLimits) -> Self {
        Self { client_ns, lower_ns, upper_ns }
    }
}

impl From<event::OffsetLimits> for OffsetLimits {
    fn from(event::OffsetLimits { client_ns, lower_ns, upper_ns }: event::OffsetLimits) -> Self {
        Self { client_ns, lower_ns, upper_ns }
    }
}

impl From<RelayEvent> for proto::Event {
    fn from(event: RelayEvent) -> Self {
        use event::Kind;
        let kind = match event {
            RelayEvent::Attached {
                relay,
                home_count,
                client_ns,
                relay_ns,
                total_pause_ns,
                wall_offset_ms,
            } => Kind::Attached(Attached {
                relay,
                home_count: home_count.into(),
                client_ns,
                relay_ns,
                total_pause_ns,
                wall_offset_ms,
            }),
            RelayEvent::Detached { reason } => Kind::Detached(reason),
            RelayEvent::EndpointKey(key) => Kind::EndpointKey(key.to_vec().into()),
            RelayEvent::ClockPaused { length_ns } => Kind::ClockPaused(length_ns),
            RelayEvent::Pong {
                client_ns,
                relay_ns,
                min_latency_ns,
                proxy_limits,
                has_receiver,
                has_other_client,
            } => {
                let proxy_limits = proxy_limits.map(Into::into);
                Kind::Pong(Pong {
                    client_ns,
                    relay_ns,
                    min_latency_ns,
                    proxy_limits,
                    has_receiver,
                    has_other_client,
                })
            }
            RelayEvent::Reply { request, reply } => {
                Kind::Reply(proto::Reply { request: request.0, kind: Some(reply.into()) })
            }
            RelayEvent::Claimed {
                flow,
                first_sequence,
                drained_ns,
                bucket_full_ns,
                predecessor_bound_ns,
            } => Kind::Claimed(Claimed {
                flow: flow.0,
                first_sequence,
                drained_ns,
                bucket_full_ns,
                predecessor_bound_ns,
            }),
            RelayEvent::Replaced { flow, successor } => Kind::Replaced(Box::new(Replaced {
                flow: flow.0,
                successor: Some((*successor).into()),
            })),
            RelayEvent::ClaimForwarded { flow, is_acknowledged } => {
                Kind::ClaimForwarded(ClaimForwarded { flow: flow.0, is_acknowledged })
            }
            RelayEvent::Status { flow, status } => {
                Kind::Status(proto::IngressStatus { flow: flow.0, kind: Some(status.into()) })
            }
            RelayEvent::SenderFenced { flow, rival } => {
                Kind::Outranked(Outranked { flow: Some(flow.0), rival: Some(rival.into()) })
            }
            RelayEvent::Accepted { flow, sequence } => {
                Kind::Accepted(Accepted { flow: flow.0, sequence })
            }
            RelayEvent::Rejected { flow, sequence, rejection } => {
                Kind::Rejected(Rejected { flow: flow.0, sequence, rejection: rejection.to_wire() })
            }
            RelayEvent::Receipt { flow, sequence, leg_index, verdict } => Kind::Receipt(Receipt {
                flow: flow.0,
                sequence,
                leg_index: leg_index.into(),
                verdict: verdict.to_wire(),
            }),
            RelayEvent::AgeError { length_ns } => Kind::AgeError(length_ns),
            RelayEvent::Subscribed { exclusive_ns } => Kind::Subscribed(exclusive_ns),
            RelayEvent::ReceiverFenced { rival } => {
                Kind::Outranked(Outranked { flow: None, rival: Some(rival.into()) })
            }
            RelayEvent::OtherHomeChecked { exclusive_ns } => Kind::OtherHomeChecked(exclusive_ns),
            RelayEvent::IncomingFlow(IncomingFlow { flow, name, source, class, bound_ns }) => {
                let (flow, flow_class) = (flow.0, class.to_wire());
                Kind::IncomingFlow(proto::IncomingFlow { flow, name, source, bound_ns, flow_class })
            }
            RelayEvent::IncomingFlowRemoved { flow } => Kind::IncomingFlowRemoved(flow.0),
            RelayEvent::DeliverBulk { source, payload } => {
                Kind::DeliverBulk(DeliverBulk { source, payload })
            }
            RelayEvent::Deliver(message) => Kind::Deliver(message.into()),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<proto::Event> for RelayEvent {
    type Error = DecodeError;

    fn try_from(event: proto::Event) -> Result<Self, DecodeError> {
        use event::Kind;
        Ok(match require_field(event.kind, "Event.kind")? {
            Kind::Attached(Attached {
                relay,
                home_count,
                client_ns,
                relay_ns,
                total_pause_ns,
                wall_offset_ms,
            }) => Self::Attached {
                relay,
                home_count: convert_field(home_count, "home_count")?,
                client_ns,
                relay_ns,
                total_pause_ns,
                wall_offset_ms,
            },
            Kind::Detached(reason) => Self::Detached { reason },
            Kind::EndpointKey(key) => Self::EndpointKey(convert_field(&key[..], "endpoint_key")?),
            Kind::ClockPaused(length_ns) => Self::ClockPaused { length_ns },
            Kind::Pong(Pong {
                client_ns,
                relay_ns,
                min_latency_ns,
                proxy_limits,
                has_receiver,
                has_other_client,
            }) => {
                let proxy_limits = proxy_limits.map(Into::into);
                Self::Pong {
                    client_ns,
                    relay_ns,
                    min_latency_ns,
                    proxy_limits,
                    has_receiver,
                    has_other_client,
                }
            }
            Kind::Reply(reply) => Self::Reply {
                request: RequestId(reply.request),
                reply: require_field(reply.kind, "Reply.kind")?.try_into()?,
            },
            Kind::Claimed(Claimed {
                flow,
                first_sequence,
                drained_ns,
                bucket_full_ns,
                predecessor_bound_ns,
            }) => Self::Claimed {
                flow: FlowId(flow),
                first_sequence,
                drained_ns,
                bucket_full_ns,
                predecessor_bound_ns,
            },
            Kind::Replaced(replaced) => Self::Replaced {
                flow: FlowId(replaced.flow),
                successor: Box::new(
                    require_field(replaced.successor, "Replaced.successor")?.try_into()?,
                ),
            },
            Kind::ClaimForwarded(ClaimForwarded { flow, is_acknowledged }) => {
                Self::ClaimForwarded { flow: FlowId(flow), is_acknowledged }
            }
            Kind::Status(status) => Self::Status {
                flow: FlowId(status.flow),
                status: require_field(status.kind, "IngressStatus.kind")?.try_into()?,
            },
            Kind::Accepted(Accepted { flow, sequence }) => {
                Self::Accepted { flow: FlowId(flow), sequence }
            }
            Kind::Rejected(Rejected { flow, sequence, rejection }) => Self::Rejected {
                flow: FlowId(flow),
                sequence,
                rejection: WireEnum::from_wire(rejection)?,
            },
            Kind::Receipt(Receipt { flow, sequence, leg_index, verdict }) => Self::Receipt {
                flow: FlowId(flow),
                sequence,
                leg_index: convert_field(leg_index, "leg_index")?,
                verdict: WireEnum::from_wire(verdict)?,
            },
            Kind::AgeError(length_ns) => Self::AgeError { length_ns },
            Kind::Subscribed(exclusive_ns) => Self::Subscribed { exclusive_ns },
            Kind::Outranked(Outranked { flow, rival }) => {
                let rival = require_field(rival, "Outranked.rival")?.into();
                match flow {
                    Some(flow) => Self::SenderFenced { flow: FlowId(flow), rival },
                    None => Self::ReceiverFenced { rival },
                }
            }
            Kind::OtherHomeChecked(exclusive_ns) => Self::OtherHomeChecked { exclusive_ns },
            Kind::IncomingFlow(proto::IncomingFlow {
                flow,
                name,
                source,
                bound_ns,
                flow_class,
            }) => {
                let (flow, class) = (FlowId(flow), WireEnum::from_wire(flow_class)?);
                Self::IncomingFlow(IncomingFlow { flow, name, source, class, bound_ns })
            }
            Kind::IncomingFlowRemoved(flow) => Self::IncomingFlowRemoved { flow: FlowId(flow) },
            Kind::DeliverBulk(DeliverBulk { source, payload }) => {
                Self::DeliverBulk { source, payload }
            }
            Kind::Deliver(message) => Self::Deliver(message.try_into()?),
        })
    }
}

impl From<OperationReply> for reply::Kind {
    fn from(reply: OperationReply) -> Self {
        match reply {
            OperationReply::Granted(info) => Self::Granted(Box::new((*info).into())),
            OperationReply::Refused(refusal) => Self::Refused(refusal.into()),
            OperationReply::StaleRevision(revision) => Self::StaleRevision(revision),
            OperationReply::NotFound => Self::NotFound(Empty {}),
            OperationReply::Closed { was_open } => Self::Closed(was_open),
            OperationReply::Listed { flows, has_more } => {
                Self::Listed(reply::Listed { flows: encode_all(flows), has_more })
            }
            OperationReply::Pending => Self::Pending(Empty {}),
        }
    }
}

impl TryFrom<reply::Kind> for OperationReply {
    type Error = DecodeError;

    fn try_from(kind: reply::Kind) -> Result<Self, DecodeError> {
        use reply::Kind;
        Ok(match kind {
            Kind::Granted(info) => Self::Granted(Box::new((*info).try_into()?)),
            Kind::Refused(refusal) => Self::Refused(refusal.try_into()?),
            Kind::StaleRevision(revision) => Self::StaleRevision(revision),
            Kind::NotFound(_) => Self::NotFound,
            Kind::Closed(was_open) => Self::Closed { was_open },
            Kind::Listed(page) => {
                Self::Listed { flows: decode_all(page.flows)?, has_more: page.has_more }
            }
            Kind::Pending(_) => Self::Pending,
        })
    }
}

impl From<IngressStatus> for ingress_status::Kind {
    fn from(status: IngressStatus) -> Self {
        match status {
            IngressStatus::Starting => Self::Starting(Empty {}),
            IngressStatus::Absent => Self::Absent(Empty {}),
            IngressStatus::Accepting(health) => Self::Accepting(ingress_status::RouteHealth {
                version: health.version,
                has_keys: health.has_keys,
                flow_health: Some(health.flow_health.into()),
                local_health: Some(health.local_health.into()),
                local_route_counts: encode_all(health.local_route_counts),
                remote_route_counts: encode_all(health.remote_route_counts),
                receivers: encode_all(health.receivers.into_vec()),
                default_receivers: encode_all(health.default_receivers.into_vec()),
            }),
        }
    }
}

impl TryFrom<ingress_status::Kind> for IngressStatus {
    type Error = DecodeError;

    fn try_from(kind: ingress_status::Kind) -> Result<Self, DecodeError> {
        use ingress_status::Kind;
        let decode_counts =
            |counts| decode_all(counts).map_err(|_| DecodeError::Field("route_counts"));
        Ok(match kind {
            Kind::Starting(_) => Self::Starting,
            Kind::Absent(_) => Self::Absent,
            Kind::Accepting(health) => Self::Accepting(RouteHealth {
                version: health.version,
                has_keys: health.has_keys,
                flow_health: decode_health(health.flow_health)?,
                local_health: decode_health(health.local_health)?,
                local_route_counts: decode_counts(health.local_route_counts)?,
                remote_route_counts: decode_counts(health.remote_route_counts)?,
                receivers: decode_all(health.receivers)?.into(),
                default_receivers: decode_all(health.default_receivers)?.into(),
            }),
        })
    }
}
