//! Events as the relay queues them, and as they are stored.

use std::collections::BTreeSet;
use std::sync::Arc;

use flatwire_edge::describe_grant;
use flatwire_flow::api::FlowInfo;
use flatwire_management::{CircuitState, FailureKind};
pub use flatwire_management::{EventKind, EventRow, EventStream};
use flatwire_model::{EndpointId, Grant, LinkId, NS_PER_US, Network, Route};
use jiff::Timestamp;

use super::trip::{FailureCause, Trip};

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
    pub trip: Option<Arc<Trip>>,
    pub cause: Option<FailureCause>,
    pub counted_as: Option<FailureKind>,
    /// The links that were out of service when a trip's outcome timed out.
    pub down_links: Option<Arc<[LinkId]>>,
    pub detail: String,
    /// The repeats for which the row stands, if it is not just that of `trip`.
    pub repeat_count: Option<u32>,
    pub state: Option<CircuitState>,
}

impl Fields {
    /// Returns whether the message is an unchanged repeat of a GOOSE state.
    pub(super) fn is_repeat(&self) -> bool {
        self.trip.as_ref().is_some_and(|trip| trip.is_repeat)
    }

    /// Returns the source and name of the flow.
    pub(super) fn find_flow(&self) -> Option<(EndpointId, String)> {
        let flow = self.grant.as_ref().map(|grant| (grant.spec.source, grant.name.clone()));
        flow.or_else(|| self.request.clone())
    }
}

impl Entry {
    pub(crate) fn to_row(&self) -> EventRow {
        let Self { time, network, event, fields } = self;
        let (time, event) = (*time, *event);
        let get_name = |id: EndpointId| Some(network.endpoints.get(id.to_index())?.name.clone());
        let grant = fields.grant.as_deref();
        let (source, flow) = fields.find_flow().unzip();
        let destination = fields.destination.and_then(get_name);
        let frame = fields.trip.as_ref().and_then(|trip| trip.frame.as_ref());
        EventRow {
            time,
            event,
            source: source.and_then(get_name),
            flow,
            route: fields.cause.and(grant).map(|grant| {
                format_paths(&describe_grant(network, grant, |_| true), destination.as_deref())
            }),
            destination,
            control_block: frame.map(|frame| frame.control_block.clone()),
            st_num: frame.map(|frame| frame.state_number),
            sq_num: frame.map(|frame| frame.sequence_number),
            is_simulated: frame.map(|frame| frame.is_simulated),
            repeat_count: fields.repeat_count.or(fields.is_repeat().then_some(1)),
            state: fields.state,
            counted_as: fields.counted_as,
            sequence: fields.sequence,
            age_us: fields.age_ns.map(|age_ns| age_ns.div_ceil(NS_PER_US)),
            bound_us: grant.map(|grant| grant.bound_ns.div_ceil(NS_PER_US)),
            network_version: network.version,
            detail: match (grant, fields.cause) {
                (Some(grant), Some(cause)) => {
                    format!("{cause}{}", format_down_links(network, grant, fields))
                }
                (None, Some(cause)) => cause.to_string(),
                (Some(grant), _) if event == EventKind::Installed => format_grant(network, grant),
                _ => fields.detail.clone(),
            },
        }
    }
}

fn format_grant(network: &Network, grant: &Grant) -> String {
    let info = describe_grant(network, grant, |_| true);
    let spec = &info.spec;
    format!(
        "{} to {}, protection {}, paths {}",
        spec.class,
        spec.destinations.join(";"),
        spec.protection,
        format_paths(&info, None)
    )
}

/// Lists the paths to `destination`, or to every destination.
fn format_paths(info: &FlowInfo, destination: Option<&str>) -> String {
    let routes =
        info.routes.iter().filter(|route| destination.is_none_or(|name| route.destination == name));
    Vec::from_iter(routes.flat_map(|route| &route.paths).map(|path| path.join(">"))).join("|")
}

/// Lists the hops to `fields.destination` that are in `fields.down_links`, as a suffix of a cause.
fn format_down_links(network: &Network, grant: &Grant, fields: &Fields) -> String {
    let down_links = fields.down_links.as_deref().unwrap_or_default();
    let legs = grant.legs.iter().filter(|leg| Some(leg.destination) == fields.destination);
    let hops = legs.flat_map(|leg| &leg.routes).flat_map(Route::iter_hops);
    let links = hops.map(|hop| hop.direction.to_link()).filter(|link| down_links.contains(link));
    let names = BTreeSet::from_iter(links.filter_map(|link| {
        let relays = network.links.get(link.to_index())?.relays;
        Some(relays.map(|relay| network.get_relay(relay).name.as_str()).join(">"))
    }));
    if names.is_empty() {
        return String::new();
    }
    format!("; links out of service: {}", Vec::from_iter(names).join("|"))
}
