//! Selects the route of a bulk packet.

use flatwire_model::{ClusterVersion, EndpointId, MAX_HOP_COUNT};

use super::Ingress;
use crate::bulk::BulkRoute;
use crate::context::Context;

impl Ingress {
    /// Returns a route in service of the open flow `flow_name` from `source` to `destination`, if the
    /// cluster version and the policy permit bulk packets.
    pub(crate) fn find_bulk_route(
        &mut self,
        context: &Context,
        source: EndpointId,
        flow_name: &str,
        destination: &str,
    ) -> Option<BulkRoute> {
        let network = &*context.network;
        let id = self.find_open_grant(source, flow_name)?.flow;
        let flow = self.flows.get_mut(&id)?;
        let grant = &*flow.grant;
        let is_permitted = *flow.permits_bulk.get_or_insert_with(|| {
            network.cluster_version >= ClusterVersion::V3 && network.permits_bulk(&grant.spec)
        });
        flow.routes.iter().filter(|_| is_permitted).find_map(|local| {
            let (route, endpoint) =
                (local.get_route(grant), grant.legs[local.leg_index].destination);
            let hops = &route.paths.first()?.hops;
            let is_usable = network.endpoints.get(endpoint.to_index())?.name == destination
                && hops.len() <= MAX_HOP_COUNT
                && context.is_route_up(id, route);
            is_usable.then(|| BulkRoute {
                flow: (id, flow.summary.identity),
                leg_index: local.leg_index as u8,
                destination: endpoint,
                egress: route.egress,
                ports: hops.iter().map(|hop| network.get_port(hop.direction)).collect(),
            })
        })
    }
}
