//! Events as the relay queues them, and as they are stored.

use std::sync::Arc;

use flatwire_edge::describe_grant;
use flatwire_model::{EndpointId, Grant, NS_PER_US, Network};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// A part of the record with its own size limit, so that a setup storm cannot evict a trip.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum EventStream {
    Trips,
    Admissions,
    Changes,
}

/// What happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The ingress put a trip on its routes.
    Accepted,
    Rejected,
    Confirmed,
    NotDelivered,
    /// This relay did not learn the outcome within 1 s after the bound.
    Unconfirmed,
    /// The receiving application told the egress that it took a trip within the bound.
    Delivered,
    /// The relay got a flow's grant, or new routes for it.
    Installed,
    Removed,
    Refused,
    /// A network version, with its schedules, took effect.
    NetworkApplied,
    OperatorCommand,
    /// A forced network version closed a flow that it does not permit.
    ForcedClose,
    /// Events were lost because the disk did not keep up.
    Gap,
}

/// One stored event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventRow {
    /// The relay's wall clock. No other field depends on it.
    pub time: Timestamp,
    pub event: EventKind,
    pub source: Option<String>,
    pub flow: Option<String>,
    pub destination: Option<String>,
    pub sequence: Option<u64>,
    /// For `Delivered`, an upper limit of the delay between the two applications.
    pub age_us: Option<u64>,
    pub bound_us: Option<u64>,
    pub network_version: u64,
    pub detail: String,
}

/// An event with identifiers. The writer thread looks up the names.
pub(super) struct Entry {
    pub time: Timestamp,
    pub network: Arc<Network>,
    pub event: EventKind,
    pub fields: Fields,
}

#[derive(Default)]
pub(super) struct Fields {
    pub grant: Option<Arc<Grant>>,
    /// The source and name of a flow that has no grant.
    pub request: Option<(EndpointId, String)>,
    pub destination: Option<EndpointId>,
    pub sequence: Option<u64>,
    pub age_ns: Option<u64>,
    pub detail: String,
}

impl Entry {
    pub fn to_row(&self) -> EventRow {
        let Self { time, network, event, fields } = self;
        let (time, event) = (*time, *event);
        let get_name = |id: EndpointId| Some(network.endpoints.get(id.to_index())?.name.clone());
        let grant = fields.grant.as_deref();
        let (source, flow) = grant
            .map(|grant| (grant.spec.source, grant.name.clone()))
            .or_else(|| fields.request.clone())
            .unzip();
        EventRow {
            time,
            event,
            source: source.and_then(get_name),
            flow,
            destination: fields.destination.and_then(get_name),
            sequence: fields.sequence,
            age_us: fields.age_ns.map(|age_ns| age_ns.div_ceil(NS_PER_US)),
            bound_us: grant.map(|grant| grant.bound_ns.div_ceil(NS_PER_US)),
            network_version: network.version,
            detail: match grant {
                Some(grant) if event == EventKind::Installed => format_grant(network, grant),
                _ => fields.detail.clone(),
            },
        }
    }
}

fn format_grant(network: &Network, grant: &Grant) -> String {
    let info = describe_grant(network, grant, |_| true);
    let paths: Vec<_> =
        info.routes.iter().flat_map(|route| &route.paths).map(|path| path.join(">")).collect();
    let spec = info.spec;
    format!(
        "{} to {}, protection {}, paths {}",
        spec.class,
        spec.destinations.join(";"),
        spec.protection,
        paths.join("|")
    )
}
