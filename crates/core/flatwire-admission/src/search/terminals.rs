//! The ends of a leg, and the resources that its two routes must not share.

use flatwire_model::{DirectedLinkId, Protection, RelayId};

use crate::topology::{GraphEdge, Resource, Topology};

/// These resources follow those of the topology: two home relays for each of two endpoints.
pub(super) const ATTACHMENT_COUNT: usize = 4;

/// The relays at which the routes of a leg may start and end, and what they must not share.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Terminals {
    pub sources: Vec<RelayId>,
    pub targets: Vec<RelayId>,
    pub protection: Protection,
    pub is_trip: bool,
}

impl Terminals {
    /// Lists the resources of a route that the leg's other route must not use.
    pub(crate) fn list_resources(
        &self,
        topology: &Topology,
        [ingress, egress]: [RelayId; 2],
        directions: impl Iterator<Item = DirectedLinkId>,
    ) -> Vec<Resource> {
        let mut resources = Vec::with_capacity(32);
        resources.push(ingress.to_index());
        for direction in directions {
            resources
                .extend_from_slice(self.get_hop_resources(&topology.edges[direction.to_index()]));
        }
        for homes in [&self.sources, &self.targets] {
            if let [only_home] = homes[..] {
                resources.retain(|&resource| resource != only_home.to_index());
            }
        }
        resources.extend(self.get_attachment(topology, 0, ingress));
        resources.extend(self.get_attachment(topology, 1, egress));
        resources
    }

    /// Returns the attachment of a dual-homed source (`side` 0) or destination (1) to `relay`.
    pub(crate) fn get_attachment(
        &self,
        topology: &Topology,
        side: usize,
        relay: RelayId,
    ) -> Option<Resource> {
        let homes = [&self.sources, &self.targets][side];
        let index = homes.iter().position(|&home| home == relay && homes.len() > 1)?;
        Some(topology.resource_count + 2 * side + index)
    }

    /// Returns the resources of a hop that matter at this protection.
    #[inline]
    pub(crate) fn get_hop_resources<'a>(&self, edge: &'a GraphEdge) -> &'a [Resource] {
        if self.protection == Protection::Full { &edge.resources } else { &edge.resources[..2] }
    }
}
