//! The links that have changed since earlier network versions. No relay compares a link between two
//! outdated ones, so a link to such a group is in service only if the group contains no changed link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use flatwire_model::{LinkId, Network, RelayId};

use super::wire::{Advertisement, LinkDigest, compute_link_digest};

/// A group that has missed more changes of links stays out of service until it has a later version.
const MAX_EARLIER_DIGEST_COUNT: usize = 16;

/// Covers the versions that this relay has run since its start.
pub(crate) struct LinkChanges {
    /// Of all links of the current version.
    pub network_digest: LinkDigest,
    /// Of each link of the current version.
    link_digests: Vec<LinkDigest>,
    /// Earlier values of `network_digest`, each with the links that have been changed or added since.
    earlier: VecDeque<(LinkDigest, BTreeSet<LinkId>)>,
}

fn list_link_digests(network: &Network) -> Vec<LinkDigest> {
    network.links.iter().map(|link| compute_link_digest(network, [link])).collect()
}

impl LinkChanges {
    pub(crate) fn new(network: &Network) -> Self {
        Self {
            network_digest: compute_link_digest(network, &network.links),
            link_digests: list_link_digests(network),
            earlier: VecDeque::new(),
        }
    }

    pub(crate) fn handle_network_change(&mut self, network: &Network) {
        let Self { network_digest, link_digests, mut earlier } =
            std::mem::replace(self, Self::new(network));
        if network_digest != self.network_digest {
            earlier.push_front((network_digest, BTreeSet::new()));
            earlier.truncate(MAX_EARLIER_DIGEST_COUNT);
        }
        let changed = (0..self.link_digests.len())
            .filter(|&index| link_digests.get(index) != Some(&self.link_digests[index]));
        for link in changed.map(LinkId::from_index) {
            earlier.iter_mut().for_each(|(_, links)| _ = links.insert(link));
        }
        self.earlier = earlier;
    }

    /// Returns whether the `link` from `relay` to `neighbor`, and every link between the outdated relays
    /// behind it, is the same in the version with `digest` as in `network`.
    pub(crate) fn is_group_unchanged(
        &self,
        network: &Network,
        database: &BTreeMap<RelayId, Advertisement>,
        [relay, neighbor]: [RelayId; 2],
        link: LinkId,
        digest: LinkDigest,
    ) -> bool {
        self.earlier.iter().find(|(earlier, _)| *earlier == digest).is_some_and(|(_, changed)| {
            let group = collect_group(network, database, [relay, neighbor]);
            let is_in_group = |link: &LinkId| {
                let ends = network.links.get(link.to_index()).map(|link| link.relays);
                ends.is_some_and(|ends| ends.iter().all(|end| group.contains(end)))
            };
            !changed.contains(&link) && !changed.iter().any(is_in_group)
        })
    }
}

/// Returns the relays that `neighbor` reaches over links in service, without passing `relay` or entering
/// another relay that advertises a later version than the one from which it is entered.
fn collect_group(
    network: &Network,
    database: &BTreeMap<RelayId, Advertisement>,
    [relay, neighbor]: [RelayId; 2],
) -> BTreeSet<RelayId> {
    let get_advertisement = |relay| database.get(&relay).copied().unwrap_or_default();
    let (mut group, mut stack) = (BTreeSet::from([neighbor]), vec![neighbor]);
    while let Some(member) = stack.pop() {
        for &direction in &network.get_relay(member).ports {
            let (next, port) =
                (network.get_receiver(direction), network.get_port(direction.to_reverse()));
            let advertisement = get_advertisement(next);
            if next != relay
                && !get_advertisement(member).is_port_down(network.get_port(direction))
                && !advertisement.is_port_down(port)
                && !advertisement.has_outdated_neighbor(network, next, port)
                && group.insert(next)
            {
                stack.push(next);
            }
        }
    }
    group
}
