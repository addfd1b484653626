//! The bodies of [`PlannerRequest::Operator`](crate::messages::PlannerRequest::Operator) and its
//! reply.
//!
//! A network update has two phases, so that the ledger never uses capacity that a relay does not
//! supply yet. `StageNetwork` commits the new version and switches the ledger to its
//! [transitional form](build_transitional_network). Once the relays have the version,
//! `CompleteNetwork` switches the ledger to the version itself. While some relays lack it,
//! `OpenLinks` does that for the links between the others.

use std::collections::BTreeSet;

use flatwire_model::{AdminState, LinkId, Network, PublicKey, RelayId, Release};
use serde::{Deserialize, Serialize};

use crate::messages::{PlannerReply, encode};
use crate::monitor::{MonitorReply, MonitorRequest};

/// A command for a planner.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperatorRequest {
    /// For the leader. Refused if the signature is not an authority's or an admitted flow would
    /// lose its bound or a route. Repeating it for the committed version succeeds.
    StageNetwork {
        signed_network: Vec<u8>,
        /// The authenticated account that gave the command, for the record.
        operator: String,
        /// Permits the removal of relays, links and endpoints that flows still use.
        is_forced: bool,
    },
    /// For the leader. Gives the answer that `StageNetwork` would, and changes nothing.
    CheckNetwork { signed_network: Vec<u8>, is_forced: bool },
    /// For the leader. Ends the transition to `version` for all but `waiting_relays` and their links.
    OpenLinks { version: u64, waiting_relays: Vec<RelayId> },
    /// For any planner. Refused unless its key directory holds the private half of this key.
    CheckKey(PublicKey),
    /// For the leader. Ends the transition to `version`; has no effect on any other.
    CompleteNetwork { version: u64 },
    /// For any planner. Answered with the [`OperatorReply::Network`] of its replica, which may lag.
    GetNetwork,
    /// For the leader. Answered with [`OperatorReply::Network`].
    GetCurrentNetwork,
    /// For the leader. Answered with [`OperatorReply::Flows`]: the first 100 that use a draining
    /// link or pass through a draining relay, retired routes included.
    ListFlowsToDrain,
    /// For the leader. Answered with [`OperatorReply::Flows`]: all that the latest version closed.
    ListClosedFlows,
    /// For the leader. Answered with [`OperatorReply::Monitor`].
    Monitor(MonitorRequest),
    /// For any planner. Answered with [`OperatorReply::Release`], and dropped by release 0.10.0.
    GetRelease,
}

/// A planner's answer to an [`OperatorRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the comment of a variant covers its fields")]
pub enum OperatorReply {
    /// The command succeeded.
    Done,
    /// The command changed nothing, for this reason.
    Refused(String),
    /// The latest committed network, and the rank of its commit proofs.
    Network { version: u64, rank: u64, is_transitional: bool },
    /// A count of flows, and the names of some or all.
    Flows {
        flow_count: u64,
        /// Each is `source/name`.
        names: Vec<String>,
    },
    /// Answers [`OperatorRequest::Monitor`].
    Monitor(MonitorReply),
    /// Answers [`OperatorRequest::GetRelease`].
    Release(Release),
}

/// Returns `next` with each relay and link marked as draining whose capacity depends on which of
/// the two versions a relay runs. Existing routes on those stay where they are.
pub fn build_transitional_network(current: &Network, next: &Network) -> Network {
    let mut network = next.clone();
    let is_changed = |index: usize, link: &flatwire_model::Link| {
        current.links.get(index).is_none_or(|old| {
            (old.schedules, old.latency_ns, old.state)
                != (link.schedules, link.latency_ns, link.state)
        })
    };
    let links =
        network.links.iter_mut().enumerate().filter(|(index, link)| is_changed(*index, link));
    let new_relays = network.relays.iter_mut().skip(current.relays.len());
    for state in
        links.map(|(_, link)| &mut link.state).chain(new_relays.map(|relay| &mut relay.state))
    {
        if *state == AdminState::Active {
            *state = AdminState::Draining;
        }
    }
    network
}

/// Returns `target`, in which `waiting_relays` and their links keep the state that they have in
/// `transitional`.
pub fn build_partial_network(
    transitional: &Network,
    target: &Network,
    waiting_relays: &[RelayId],
) -> Network {
    let mut network = target.clone();
    for &relay in waiting_relays.iter().filter(|relay| relay.to_index() < target.relays.len()) {
        network.relays[relay.to_index()].state = transitional.get_relay(relay).state;
        for &port in &target.get_relay(relay).ports {
            network.links[port.to_link().to_index()].state = transitional.get_link(port).state;
        }
    }
    network
}

/// Finds the relays that stay connected to `observer` while relays switch from `current` to `next`,
/// and afterwards, if `down_links` stay out of service.
///
/// A link that is added or gets other addresses works only once both of its ends have switched. Every
/// relay passes a version to its neighbors, but only a transit relay forwards control traffic.
pub fn compute_lasting_connectivity(
    current: &Network,
    next: &Network,
    observer: RelayId,
    down_links: &[LinkId],
) -> BTreeSet<RelayId> {
    let find_addresses = |network: &Network, id: LinkId| {
        let link = network.links.get(id.to_index())?;
        let [a, b] = link.relays.map(|relay| network.get_relay(relay).state);
        (![link.state, a, b].contains(&AdminState::Removed)).then_some(link.addresses)
    };
    let find_relays = |has_switched: bool| {
        let is_usable = |id| match find_addresses(next, id) {
            None => false,
            addresses if addresses != find_addresses(current, id) => has_switched,
            _ => !down_links.contains(&id),
        };
        let (mut reached, mut stack) = (BTreeSet::new(), vec![observer]);
        while let Some(id) = stack.pop() {
            let relay = next.get_relay(id);
            if reached.insert(id) && (!has_switched || relay.transit || id == observer) {
                let ports = relay.ports.iter().filter(|port| is_usable(port.to_link()));
                stack.extend(ports.map(|&port| next.get_receiver(port)));
            }
        }
        reached
    };
    &find_relays(false) & &find_relays(true)
}

/// Lists the relays that `next` would disconnect from a planner of the largest group of planners that
/// stay connected. Any of those may lead, whereas a planner outside that group cannot.
pub fn list_isolated_relays(
    current: &Network,
    next: &Network,
    down_links: &[LinkId],
) -> BTreeSet<RelayId> {
    let planners = current.planners.iter().zip(&next.planners).filter(|(old, new)| {
        ![old.state, new.state].contains(&AdminState::Removed)
            && old.relay.to_index() < next.relays.len()
    });
    let hosts = Vec::from_iter(planners.map(|(old, _)| old.relay));
    let lasting = Vec::from_iter(
        hosts.iter().map(|&host| compute_lasting_connectivity(current, next, host, down_links)),
    );
    let count_hosts =
        |relays: &&BTreeSet<RelayId>| hosts.iter().filter(|host| relays.contains(host)).count();
    // If no planner stays, the leader gives the better reason.
    let Some(group) = lasting.iter().max_by_key(count_hosts) else { return BTreeSet::new() };
    let mut isolated = BTreeSet::new();
    for (&host, lasting) in hosts.iter().zip(&lasting).filter(|(host, _)| group.contains(host)) {
        isolated
            .extend(&compute_lasting_connectivity(current, current, host, down_links) - lasting);
    }
    isolated.retain(|id| {
        next.relays.get(id.to_index()).is_some_and(|relay| relay.state != AdminState::Removed)
    });
    isolated
}

impl From<OperatorReply> for PlannerReply {
    fn from(reply: OperatorReply) -> Self {
        Self::Operator(encode(&reply))
    }
}

/// Compresses the encoding of a signed network into the form that the `signed_network` fields carry.
pub fn compress_network(bytes: &[u8]) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec(bytes, 6)
}

/// Reverses [`compress_network`], for at most 64 MiB of output.
pub fn decompress_network(archive: &[u8]) -> Result<Vec<u8>, String> {
    miniz_oxide::inflate::decompress_to_vec_with_limit(archive, 64 << 20)
        .map_err(|error| format!("invalid network archive: {error}"))
}

#[cfg(test)]
mod tests {
    use flatwire_model::{Link, SiteId};

    use super::*;

    /// Creates a ring of the relays 0 to 3, of which 0 to 2 host planners, and the chain 3-4-5.
    fn create_network() -> Network {
        let mut network = Network::default();
        for index in 0..6 {
            let relay = network.add_relay(&format!("r{index}"), SiteId(0)).unwrap();
            if index < 3 {
                network.add_planner(&format!("p{index}"), relay).unwrap();
            }
        }
        for relays in [[0, 1], [1, 2], [2, 3], [3, 0], [3, 4], [4, 5]] {
            network.add_link(Link::new(relays.map(RelayId), 0, 0)).unwrap();
        }
        network
    }

    fn list_isolated(down_links: &[LinkId], apply_change: impl FnOnce(&mut Network)) -> Vec<u16> {
        let (current, mut next) = (create_network(), create_network());
        apply_change(&mut next);
        list_isolated_relays(&current, &next, down_links).iter().map(|relay| relay.0).collect()
    }

    #[test]
    fn link_that_is_out_of_service_is_no_path_for_a_version() {
        let remove_link = |next: &mut Network| next.links[2].state = AdminState::Removed;
        assert!(list_isolated(&[], remove_link).is_empty());
        assert_eq!(list_isolated(&[LinkId::from_index(3)], remove_link), [3, 4, 5]);
    }

    #[test]
    fn relay_without_transit_isolates_the_relays_behind_it() {
        assert_eq!(list_isolated(&[], |next| next.relays[4].transit = false), [5]);
        assert!(list_isolated(&[], |next| next.relays[5].transit = false).is_empty());
    }

    #[test]
    fn planner_does_not_excuse_the_isolation_of_its_own_relay() {
        let remove_links = |next: &mut Network| {
            next.links[..2].iter_mut().for_each(|link| link.state = AdminState::Removed)
        };
        assert_eq!(list_isolated(&[], remove_links), [1]);
    }
}
