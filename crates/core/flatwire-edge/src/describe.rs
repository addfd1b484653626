//! Conversion between the names that clients use and the identifiers inside the overlay.

use flatwire_flow::api::{FlowInfo, RouteInfo};
use flatwire_model::{
    EndpointId, FlowSpec, Grant, Network, Path, Refusal, RelayId, Route, assess_flow,
};

/// Describes `grant` with names. An element that `network` does not have yet appears as `#index`.
/// `is_up` applies the caller's link state to a route.
pub fn describe_grant(
    network: &Network,
    grant: &Grant,
    is_up: impl Fn(&Route) -> bool,
) -> FlowInfo {
    let describe_route = |destination, route: &Route| RouteInfo {
        destination: get_endpoint_name(network, destination),
        paths: route.paths.iter().map(|path| describe_path(network, route.ingress, path)).collect(),
    };
    let routes = grant
        .legs
        .iter()
        .flat_map(|leg| leg.routes.iter().map(|route| describe_route(leg.destination, route)));
    let spec = &grant.spec;
    let destinations = spec.destinations.iter().map(|&id| get_endpoint_name(network, id)).collect();
    FlowInfo {
        flow: grant.flow,
        name: grant.name.clone(),
        spec: replace_endpoints(spec, get_endpoint_name(network, spec.source), destinations),
        bound_ns: grant.bound_ns,
        routes: routes.collect(),
        health: assess_flow(network, grant, is_up),
    }
}

/// Replaces the endpoint names of `spec` with identifiers. An unknown name gets one that no network
/// defines, and the first such name also yields a refusal.
pub(crate) fn resolve_spec(
    network: &Network,
    spec: &FlowSpec<String>,
) -> (FlowSpec, Option<Refusal>) {
    let mut refusal = None;
    let mut resolve_name = |name: &String| {
        network.find_endpoint(name).unwrap_or_else(|| {
            refusal.get_or_insert(Refusal::InvalidRequest(format!("unknown endpoint {name:?}")));
            EndpointId(u32::MAX)
        })
    };
    let destinations = spec.destinations.iter().map(&mut resolve_name).collect();
    (replace_endpoints(spec, resolve_name(&spec.source), destinations), refusal)
}

pub(crate) fn get_endpoint_name(network: &Network, id: EndpointId) -> String {
    network
        .endpoints
        .get(id.to_index())
        .map_or_else(|| format!("#{id}"), |endpoint| endpoint.name.clone())
}

fn describe_path(network: &Network, ingress: RelayId, path: &Path) -> Vec<String> {
    let get_relay_name = |id: RelayId| {
        network
            .relays
            .get(id.to_index())
            .map_or_else(|| format!("#{id}"), |relay| relay.name.clone())
    };
    let receivers = path.hops.iter().map(|hop| match hop.direction.to_link() {
        link if link.to_index() < network.links.len() => {
            get_relay_name(network.get_receiver(hop.direction))
        }
        link => format!("#{link}"),
    });
    std::iter::once(get_relay_name(ingress)).chain(receivers).collect()
}

fn replace_endpoints<A, B>(spec: &FlowSpec<A>, source: B, destinations: Vec<B>) -> FlowSpec<B> {
    FlowSpec {
        source,
        destinations,
        class: spec.class,
        deadline_ns: spec.deadline_ns,
        max_message_bytes: spec.max_message_bytes,
        burst_messages: spec.burst_messages,
        message_interval_ns: spec.message_interval_ns,
        protection: spec.protection,
    }
}
