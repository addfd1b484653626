//! Events as the relay queues them, and as they are stored.

use std::sync::Arc;

use flatwire_edge::describe_grant;
pub use flatwire_management::{EventKind, EventRow, EventStream};
use flatwire_model::{EndpointId, Grant, NS_PER_US, Network};
use jiff::Timestamp;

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
