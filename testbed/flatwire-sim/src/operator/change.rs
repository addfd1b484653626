//! The differences between consecutive network versions.

use flatwire_crypto::PrivateKey;
use flatwire_model::{AdminState, Circuit, LinkId, Network, PlannerId, RelayId};

/// An edit of the inventory.
#[derive(Clone, Debug, PartialEq)]
pub enum NetworkChange {
    /// Declares a new group for these links.
    ShareRisk(Vec<LinkId>),
    /// A removal is forced. The history records it as a cut of the link's first shared-risk group,
    /// which no other link may have.
    SetLinkState(LinkId, AdminState),
    /// Forces the removal of a relay, its links and the endpoints that have no other home.
    RemoveRelay(RelayId),
    /// Adds a cell to each slot of the links that have the capacity for it.
    RaiseSchedules,
    /// Replaces a planner by a new one behind the given relay.
    ReplacePlanner(PlannerId, RelayId),
    /// Replaces the standing circuits.
    SetCircuits(Vec<Circuit>),
}

/// Returns the key of a planner that a [`NetworkChange`] adds.
pub(crate) fn derive_planner_key(id: PlannerId) -> PrivateKey {
    PrivateKey::from_bytes([id.0; 32])
}

impl NetworkChange {
    pub(crate) fn is_forced(&self) -> bool {
        matches!(self, Self::RemoveRelay(_) | Self::SetLinkState(_, AdminState::Removed))
    }

    /// Returns the version that follows `current`.
    pub(crate) fn build_network(&self, current: &Network) -> Network {
        let mut network = current.clone();
        network.version += 1;
        match *self {
            Self::ShareRisk(ref links) => {
                let group = format!("duct{}", network.version);
                for link in links {
                    network.links[link.to_index()].shared_risk_groups.push(group.clone());
                }
            }
            Self::SetLinkState(link, state) => {
                let is_present = |&id| current.get_relay(id).state != AdminState::Removed;
                let link = &mut network.links[link.to_index()];
                if link.relays.iter().all(is_present) {
                    link.state = state;
                }
            }
            Self::SetCircuits(ref circuits) => network.circuits.set_circuits(circuits.clone()),
            Self::RemoveRelay(relay) => remove_relay(&mut network, relay),
            Self::RaiseSchedules => {
                for link in &mut network.links {
                    for schedule in &mut link.schedules {
                        schedule.cells_per_slot += 1;
                        let is_too_fast = schedule.wire_bps() * 2 > link.capacity_bps;
                        schedule.cells_per_slot -= u16::from(is_too_fast);
                    }
                }
            }
            Self::ReplacePlanner(old, relay) => {
                network.planners[old.to_index()].state = AdminState::Removed;
                let name = format!("planner{}", network.version);
                let id = network.add_planner(&name, relay).expect("versions are unique");
                network.planners[id.to_index()].public_key = derive_planner_key(id).to_public_key();
            }
        }
        network
    }
}

fn remove_relay(network: &mut Network, relay: RelayId) {
    network.relays[relay.to_index()].state = AdminState::Removed;
    for link in network.links.iter_mut().filter(|link| link.relays.contains(&relay)) {
        link.state = AdminState::Removed;
    }
    for endpoint in &mut network.endpoints {
        if endpoint.home_relays == [relay] {
            endpoint.state = AdminState::Removed;
        } else {
            endpoint.home_relays.retain(|home| *home != relay);
        }
    }
}
