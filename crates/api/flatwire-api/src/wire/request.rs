//! Conversion of what a client sends.

use flatwire_flow::Outcome;
use flatwire_flow::api::{
    Acknowledgement, ClientRequest, FlowOperation, OutcomeReport, RequestId, SessionKind,
    SessionRank,
};
use flatwire_flow::probe::CircuitReport;
use flatwire_model::{ExpectedRevision, FlowChange, FlowId, FlowPut};

use super::flow::decode_spec;
use super::proto::operation::{Close, List, Open};
use super::proto::request::{Acknowledge, Attach, Claim, ReportRejection, SendBulk, Subscribe};
use super::proto::{self, operation, request};
use super::{DecodeError, WireEnum, encode_all, require_field};

impl From<ClientRequest> for proto::Request {
    fn from(request: ClientRequest) -> Self {
        use request::Kind;
        let kind = match request {
            ClientRequest::Attach {
                protocol_version,
                endpoint,
                client_ns,
                confirms_pauses,
                is_gateway,
            } => Kind::Attach(Attach {
                protocol_version,
                endpoint,
                client_ns,
                confirms_pauses,
                is_gateway,
            }),
            ClientRequest::Ping { client_ns } => Kind::Ping(client_ns),
            ClientRequest::Operation { request, operation } => Kind::Operation(proto::Operation {
                request: request.0,
                kind: Some(operation.into()),
            }),
            ClientRequest::Claim {
                flow,
                rank,
                names,
                is_sole_home,
                names_receivers,
                awaits_forwarding,
            } => {
                let (flow, rank) = (flow.0, Some(rank.into()));
                Kind::Claim(Claim {
                    flow,
                    rank,
                    names,
                    is_sole_home,
                    names_receivers,
                    awaits_forwarding,
                })
            }
            ClientRequest::GetEndpointKey => Kind::GetEndpointKey(proto::Empty {}),
            ClientRequest::ConfirmPause { length_ns } => Kind::ConfirmPause(length_ns),
            ClientRequest::Release { flow } => Kind::Release(flow.0),
            ClientRequest::ReportRejection { flow, origin_ns, payload, rejection } => {
                let (flow, rejection) = (flow.0, rejection.to_wire());
                Kind::ReportRejection(ReportRejection { flow, origin_ns, payload, rejection })
            }
            ClientRequest::SendBulk { flow_name, destination, payload } => {
                Kind::SendBulk(SendBulk { flow_name, destination, payload })
            }
            ClientRequest::SubscribeBulk => Kind::SubscribeBulk(proto::Empty {}),
            ClientRequest::Send(message) => Kind::Send(message.into()),
            ClientRequest::Subscribe { rank } => {
                Kind::Subscribe(Subscribe { rank: Some(rank.into()) })
            }
            ClientRequest::Acknowledge(ranges) => {
                Kind::Acknowledge(Acknowledge { ranges: encode_all(ranges), ..Default::default() })
            }
            ClientRequest::ReportOutcome(report) => {
                let outcome_report = Some(report.into());
                Kind::Acknowledge(Acknowledge { outcome_report, ..Default::default() })
            }
            ClientRequest::ReportCircuit { sent_ns, report } => {
                let CircuitReport { name, flow, state, cause, age_ns } = *report;
                let (flow, state) = (flow.map(|flow| flow.0), state.to_wire());
                let report = request::CircuitReport { name, flow, state, cause, sent_ns, age_ns };
                let circuit_report = Some(Box::new(report));
                Kind::Acknowledge(Acknowledge { circuit_report, ..Default::default() })
            }
            ClientRequest::ConfirmSubscription { exclusive_ns } => {
                let other_home_exclusive_ns = Some(exclusive_ns);
                Kind::Acknowledge(Acknowledge { other_home_exclusive_ns, ..Default::default() })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<proto::Request> for ClientRequest {
    type Error = DecodeError;

    fn try_from(request: proto::Request) -> Result<Self, DecodeError> {
        use request::Kind;
        Ok(match require_field(request.kind, "Request.kind")? {
            Kind::Attach(Attach {
                protocol_version,
                endpoint,
                client_ns,
                confirms_pauses,
                is_gateway,
            }) => {
                Self::Attach { protocol_version, endpoint, client_ns, confirms_pauses, is_gateway }
            }
            Kind::Ping(client_ns) => Self::Ping { client_ns },
            Kind::Operation(operation) => Self::Operation {
                request: RequestId(operation.request),
                operation: require_field(operation.kind, "Operation.kind")?.try_into()?,
            },
            Kind::Claim(Claim {
                flow,
                rank,
                names,
                is_sole_home,
                names_receivers,
                awaits_forwarding,
            }) => {
                let (flow, rank) = (FlowId(flow), require_field(rank, "Claim.rank")?.into());
                Self::Claim { flow, rank, names, is_sole_home, names_receivers, awaits_forwarding }
            }
            Kind::GetEndpointKey(_) => Self::GetEndpointKey,
            Kind::ConfirmPause(length_ns) => Self::ConfirmPause { length_ns },
            Kind::Release(flow) => Self::Release { flow: FlowId(flow) },
            Kind::ReportRejection(ReportRejection { flow, origin_ns, payload, rejection }) => {
                let (flow, rejection) = (FlowId(flow), WireEnum::from_wire(rejection)?);
                Self::ReportRejection { flow, origin_ns, payload, rejection }
            }
            Kind::SendBulk(SendBulk { flow_name, destination, payload }) => {
                Self::SendBulk { flow_name, destination, payload }
            }
            Kind::SubscribeBulk(_) => Self::SubscribeBulk,
            Kind::Send(message) => Self::Send(message.try_into()?),
            Kind::Subscribe(Subscribe { rank }) => {
                Self::Subscribe { rank: require_field(rank, "Subscribe.rank")?.into() }
            }
            Kind::Acknowledge(Acknowledge { ranges, outcome_report: Some(report), .. })
                if ranges.is_empty() =>
            {
                Self::ReportOutcome(report.try_into()?)
            }
            Kind::Acknowledge(Acknowledge { ranges, circuit_report: Some(report), .. })
                if ranges.is_empty() =>
            {
                let request::CircuitReport { name, flow, state, cause, sent_ns, age_ns } = *report;
                let (flow, state) = (flow.map(FlowId), WireEnum::from_wire(state)?);
                let report = Box::new(CircuitReport { name, flow, state, cause, age_ns });
                Self::ReportCircuit { sent_ns, report }
            }
            Kind::Acknowledge(Acknowledge {
                ranges,
                other_home_exclusive_ns: Some(exclusive_ns),
                ..
            }) if ranges.is_empty() => Self::ConfirmSubscription { exclusive_ns },
            Kind::Acknowledge(Acknowledge { ranges, .. }) => {
                Self::Acknowledge(ranges.into_iter().map(Into::into).collect())
            }
        })
    }
}

impl From<OutcomeReport> for request::OutcomeReport {
    fn from(OutcomeReport { flow, name, sequence, leg_index, result }: OutcomeReport) -> Self {
        use request::outcome_report::Result::{IsDelivered, Rejection};
        let result = match result {
            Ok(Outcome::Unconfirmed) => None,
            Ok(outcome) => Some(IsDelivered(outcome == Outcome::Confirmed)),
            Err(rejection) => Some(Rejection(rejection.to_wire())),
        };
        Self { flow: flow.0, name, sequence, leg_index: leg_index.into(), result }
    }
}

impl TryFrom<request::OutcomeReport> for OutcomeReport {
    type Error = DecodeError;

    fn try_from(report: request::OutcomeReport) -> Result<Self, DecodeError> {
        use request::outcome_report::Result::{IsDelivered, Rejection};
        let request::OutcomeReport { flow, name, sequence, leg_index, result } = report;
        let result = match result {
            None => Ok(Outcome::Unconfirmed),
            Some(IsDelivered(true)) => Ok(Outcome::Confirmed),
            Some(IsDelivered(false)) => Ok(Outcome::NotDelivered),
            Some(Rejection(rejection)) => Err(WireEnum::from_wire(rejection)?),
        };
        // No flow has that many destinations, so the report then matches no trip.
        let leg_index = leg_index.try_into().unwrap_or(u8::MAX);
        Ok(Self { flow: FlowId(flow), name, sequence, leg_index, result })
    }
}

impl From<SessionRank> for proto::Rank {
    fn from(SessionRank { generation, session, started_ns, kind }: SessionRank) -> Self {
        let kind = match kind {
            SessionKind::Ordinary => proto::SessionKind::Ordinary,
            SessionKind::Protected => proto::SessionKind::Protected,
            SessionKind::Yielding => proto::SessionKind::Yielding,
        };
        Self { generation, session, started_ns, kind: kind.into() }
    }
}

impl From<proto::Rank> for SessionRank {
    fn from(rank @ proto::Rank { generation, session, started_ns, .. }: proto::Rank) -> Self {
        let kind = match rank.kind() {
            proto::SessionKind::Ordinary => SessionKind::Ordinary,
            proto::SessionKind::Protected => SessionKind::Protected,
            proto::SessionKind::Yielding => SessionKind::Yielding,
        };
        // 0 is the value of an absent field. A relay limits the start to the arrival of the request.
        let started_ns = if started_ns == 0 { i64::MAX } else { started_ns };
        Self { generation, session, started_ns, kind }
    }
}

impl From<FlowPut<String>> for operation::Kind {
    fn from(FlowPut { name, change, expected, request_id, is_sole_home }: FlowPut<String>) -> Self {
        let ExpectedRevision { revision, cancels_puts } = expected;
        let replaces_flow = matches!(change, FlowChange::Replace(_));
        match change {
            FlowChange::Open(spec) | FlowChange::Replace(spec) => {
                let (spec, open_id) = (Some(spec.into()), request_id);
                Self::Open(Open {
                    name,
                    spec,
                    revision,
                    cancels_puts,
                    open_id,
                    is_sole_home,
                    replaces_flow,
                })
            }
            FlowChange::Close(flow) => {
                let (flow, has_other_home) = (flow.map(|flow| flow.0), !is_sole_home);
                Self::Close(Close {
                    name,
                    flow,
                    revision,
                    cancels_puts,
                    close_id: request_id,
                    has_other_home,
                })
            }
        }
    }
}

impl From<FlowOperation> for operation::Kind {
    fn from(operation: FlowOperation) -> Self {
        match operation {
            FlowOperation::Put(put) => put.into(),
            FlowOperation::Find { name } => Self::Find(name),
            FlowOperation::List { after, has_other_home } => {
                Self::List(List { after: after.map(|flow| flow.0), has_other_home })
            }
        }
    }
}

impl TryFrom<operation::Kind> for FlowOperation {
    type Error = DecodeError;

    fn try_from(kind: operation::Kind) -> Result<Self, DecodeError> {
        use operation::Kind;
        Ok(match kind {
            Kind::Open(Open {
                name,
                spec,
                revision,
                cancels_puts,
                open_id,
                is_sole_home,
                replaces_flow,
            }) => {
                let create_change =
                    if replaces_flow { FlowChange::Replace } else { FlowChange::Open };
                let (change, expected) = (
                    create_change(decode_spec(spec)?),
                    ExpectedRevision { revision, cancels_puts },
                );
                Self::Put(FlowPut { name, change, expected, request_id: open_id, is_sole_home })
            }
            Kind::Close(Close { name, flow, revision, cancels_puts, close_id, has_other_home }) => {
                Self::Put(FlowPut {
                    name,
                    change: FlowChange::Close(flow.map(FlowId)),
                    expected: ExpectedRevision { revision, cancels_puts },
                    request_id: close_id,
                    is_sole_home: !has_other_home,
                })
            }
            Kind::Find(name) => Self::Find { name },
            Kind::List(List { after, has_other_home }) => {
                Self::List { after: after.map(FlowId), has_other_home }
            }
        })
    }
}

impl From<Acknowledgement> for proto::Acknowledgement {
    fn from(
        Acknowledgement { flow, first_sequence, count, is_delivered }: Acknowledgement,
    ) -> Self {
        Self { flow: flow.0, first_sequence, count, is_delivered }
    }
}

impl From<proto::Acknowledgement> for Acknowledgement {
    fn from(range: proto::Acknowledgement) -> Self {
        let proto::Acknowledgement { flow, first_sequence, count, is_delivered } = range;
        Self { flow: FlowId(flow), first_sequence, count, is_delivered }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rank_without_a_start_has_the_latest_one() {
        let rank = proto::Rank { generation: 1, session: 2, ..Default::default() };
        assert_eq!(SessionRank::from(rank).started_ns, i64::MAX);
        assert_eq!(SessionRank::from(proto::Rank { started_ns: -5, ..rank }).started_ns, -5);
    }
}
