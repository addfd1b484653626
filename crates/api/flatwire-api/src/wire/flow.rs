//! Conversion of messages, flow descriptions and refusals.

use flatwire_flow::api::{AdvertisedReceiver, FlowInfo, Message, RouteInfo};
use flatwire_model::envelope::SendTimestamp;
use flatwire_model::{
    FaultTolerance, FlowHealth, FlowId, FlowSpec, MAX_DESTINATION_COUNT, Refusal, RelayId,
};

use super::proto::{self, Empty, flow_info, refusal};
use super::{DecodeError, WireEnum, convert_field, decode_all, encode_all, require_field};

impl From<Message> for proto::Message {
    fn from(message: Message) -> Self {
        Self {
            flow: message.flow.0,
            sequence: message.sequence,
            predecessor_distance: message.predecessor_distance.into(),
            predecessor_gap_ns: message.predecessor_gap_ns,
            timestamp: message.timestamp.map(SendTimestamp::to_ticks),
            origin_ns: message.origin_ns,
            is_provisional: message.is_provisional,
            age_excess_ns: message.age_excess_ns,
            included_pause_ns: message.included_pause_ns,
            is_sole_home: message.is_sole_home,
            excluded_leg_mask: message.excluded_leg_mask,
            receivers: encode_all(message.receivers.into_vec()),
            payload: message.payload,
        }
    }
}

impl TryFrom<proto::Message> for Message {
    type Error = DecodeError;

    fn try_from(message: proto::Message) -> Result<Self, DecodeError> {
        if message.receivers.len() > MAX_DESTINATION_COUNT {
            return Err(DecodeError::Field("receivers"));
        }
        Ok(Self {
            flow: FlowId(message.flow),
            sequence: message.sequence,
            // A smaller distance than the true one is safe.
            predecessor_distance: message.predecessor_distance.try_into().unwrap_or(u8::MAX),
            predecessor_gap_ns: message.predecessor_gap_ns,
            timestamp: message.timestamp.map(SendTimestamp::from_ticks),
            origin_ns: message.origin_ns,
            is_provisional: message.is_provisional,
            age_excess_ns: message.age_excess_ns,
            included_pause_ns: message.included_pause_ns,
            is_sole_home: message.is_sole_home,
            excluded_leg_mask: message.excluded_leg_mask,
            receivers: decode_all(message.receivers)?.into(),
            // A slice would keep the stream's whole receive buffer allocated.
            payload: flatwire_flow::Bytes::copy_from_slice(&message.payload),
        })
    }
}

impl From<AdvertisedReceiver> for proto::AdvertisedReceiver {
    fn from(receiver: AdvertisedReceiver) -> Self {
        let AdvertisedReceiver { leg_index, is_live, has_route, generation, session, egress } =
            receiver;
        Self {
            leg_index: leg_index.into(),
            is_live,
            has_route,
            generation,
            session,
            egress: egress.0.into(),
        }
    }
}

impl TryFrom<proto::AdvertisedReceiver> for AdvertisedReceiver {
    type Error = DecodeError;

    fn try_from(receiver: proto::AdvertisedReceiver) -> Result<Self, DecodeError> {
        Ok(Self {
            leg_index: convert_field(receiver.leg_index, "leg_index")?,
            is_live: receiver.is_live,
            has_route: receiver.has_route,
            generation: receiver.generation,
            session: receiver.session,
            egress: RelayId(convert_field(receiver.egress, "egress")?),
        })
    }
}

impl From<FlowSpec<String>> for proto::FlowSpec {
    fn from(spec: FlowSpec<String>) -> Self {
        Self {
            source: spec.source,
            destinations: spec.destinations,
            flow_class: spec.class.to_wire(),
            deadline_ns: spec.deadline_ns,
            max_message_bytes: spec.max_message_bytes,
            burst_messages: spec.burst_messages,
            message_interval_ns: spec.message_interval_ns,
            protection: spec.protection.to_wire(),
        }
    }
}

pub(super) fn decode_spec(spec: Option<proto::FlowSpec>) -> Result<FlowSpec<String>, DecodeError> {
    let spec = require_field(spec, "spec")?;
    Ok(FlowSpec {
        source: spec.source,
        destinations: spec.destinations,
        class: WireEnum::from_wire(spec.flow_class)?,
        deadline_ns: spec.deadline_ns,
        max_message_bytes: spec.max_message_bytes,
        burst_messages: spec.burst_messages,
        message_interval_ns: spec.message_interval_ns,
        protection: WireEnum::from_wire(spec.protection)?,
    })
}

impl From<FlowHealth> for proto::FlowHealth {
    fn from(FlowHealth { state, tolerance }: FlowHealth) -> Self {
        Self {
            state: state.to_wire(),
            protection: tolerance.protection.to_wire(),
            survives_source_home: tolerance.survives_source_home,
            survives_destination_home: tolerance.survives_destination_home,
        }
    }
}

pub(super) fn decode_health(health: Option<proto::FlowHealth>) -> Result<FlowHealth, DecodeError> {
    let health = require_field(health, "FlowHealth")?;
    let tolerance = FaultTolerance {
        protection: WireEnum::from_wire(health.protection)?,
        survives_source_home: health.survives_source_home,
        survives_destination_home: health.survives_destination_home,
    };
    Ok(FlowHealth { state: WireEnum::from_wire(health.state)?, tolerance })
}

impl From<FlowInfo> for proto::FlowInfo {
    fn from(info: FlowInfo) -> Self {
        let routes = info.routes.into_iter().map(|route| flow_info::Route {
            destination: route.destination,
            paths: route.paths.into_iter().map(|relays| flow_info::Path { relays }).collect(),
        });
        Self {
            flow: info.flow.0,
            name: info.name,
            spec: Some(info.spec.into()),
            bound_ns: info.bound_ns,
            routes: routes.collect(),
            health: Some(info.health.into()),
        }
    }
}

impl TryFrom<proto::FlowInfo> for FlowInfo {
    type Error = DecodeError;

    fn try_from(info: proto::FlowInfo) -> Result<Self, DecodeError> {
        let routes = info.routes.into_iter().map(|route| RouteInfo {
            destination: route.destination,
            paths: route.paths.into_iter().map(|path| path.relays).collect(),
        });
        Ok(Self {
            flow: FlowId(info.flow),
            name: info.name,
            spec: decode_spec(info.spec)?,
            bound_ns: info.bound_ns,
            routes: routes.collect(),
            health: decode_health(info.health)?,
        })
    }
}

impl From<Refusal> for proto::Refusal {
    fn from(refusal: Refusal) -> Self {
        use refusal::Kind;
        let mut unavailable_home = String::new();
        let is_relay_capacity = matches!(refusal, Refusal::RelayCapacity { .. });
        let kind = match refusal {
            Refusal::InvalidRequest(cause) => Kind::InvalidRequest(cause),
            Refusal::Policy(cause) => Kind::Policy(cause),
            Refusal::Conflict => Kind::Conflict(Empty {}),
            Refusal::NoRoute { protection } => Kind::NoRoute(protection.to_wire()),
            Refusal::Deadline { least_feasible_ns } => {
                Kind::LeastFeasibleDeadlineNs(least_feasible_ns)
            }
            Refusal::Capacity { link: name } | Refusal::RelayCapacity { relay: name } => {
                Kind::Capacity(name)
            }
            Refusal::Installation { relay } => Kind::Installation(relay),
            Refusal::Overloaded => Kind::Overloaded(Empty {}),
            Refusal::HomeUnavailable { relay, protection } => {
                unavailable_home = relay;
                Kind::NoRoute(protection.to_wire())
            }
        };
        Self { kind: Some(kind), unavailable_home, is_relay_capacity }
    }
}

impl TryFrom<proto::Refusal> for Refusal {
    type Error = DecodeError;

    fn try_from(refusal: proto::Refusal) -> Result<Self, DecodeError> {
        use refusal::Kind;
        Ok(match require_field(refusal.kind, "Refusal.kind")? {
            Kind::InvalidRequest(cause) => Self::InvalidRequest(cause),
            Kind::Policy(cause) => Self::Policy(cause),
            Kind::Conflict(_) => Self::Conflict,
            Kind::NoRoute(protection) if !refusal.unavailable_home.is_empty() => {
                Self::HomeUnavailable {
                    relay: refusal.unavailable_home,
                    protection: WireEnum::from_wire(protection)?,
                }
            }
            Kind::NoRoute(protection) => {
                Self::NoRoute { protection: WireEnum::from_wire(protection)? }
            }
            Kind::LeastFeasibleDeadlineNs(least_feasible_ns) => {
                Self::Deadline { least_feasible_ns }
            }
            Kind::Capacity(relay) if refusal.is_relay_capacity => Self::RelayCapacity { relay },
            Kind::Capacity(link) => Self::Capacity { link },
            Kind::Installation(relay) => Self::Installation { relay },
            Kind::Overloaded(_) => Self::Overloaded,
        })
    }
}
