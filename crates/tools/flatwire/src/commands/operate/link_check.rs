//! Whether the links that a version changes work afterwards.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use flatwire_config::file::replace_file;
use flatwire_model::{AdminState, Link, LinkId, Network};
use flatwire_relay::ManagementClient;
use serde::{Deserialize, Serialize};

/// Exceeds the time that a relay takes to detect silence, loss or latency, and to report it.
const STABLE_DURATION: Duration = Duration::from_millis(1_500);

#[derive(Serialize, Deserialize)]
struct ChangedLink {
    relay_names: [String; 2],
    #[serde(skip)]
    is_down: bool,
}

/// Follows the changed links while a version takes effect.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LinkCheck {
    /// The network version that changed the links.
    version: u64,
    links: BTreeMap<LinkId, ChangedLink>,
    /// The relays that did not answer before the version, or that it adds.
    absent_relays: Vec<String>,
    /// Whether `links` has every link, since the changed ones are unknown.
    #[serde(default)]
    pub lacks_previous_version: bool,
    /// Since when the version has been complete with all those links in service.
    #[serde(skip)]
    stable_start: Option<Instant>,
}

fn get_record_file(network_file: &Path) -> PathBuf {
    network_file.with_extension("changed-links.json")
}

impl LinkCheck {
    /// Must be called before `next`, the content of `network_file`, is committed. If it already is,
    /// this continues the check that [`Self::store_result`] left beside that file. Without that record any link
    /// may have changed, so all are checked.
    pub(crate) async fn new(
        client: &ManagementClient,
        current: &Network,
        next: &Network,
        network_file: &Path,
    ) -> Self {
        if current == next {
            let bytes = std::fs::read(get_record_file(network_file)).unwrap_or_default();
            let stored = serde_json::from_slice::<Self>(&bytes).ok();
            return stored.filter(|check| check.version == next.version).unwrap_or_else(|| Self {
                lacks_previous_version: true,
                ..Self::from_change(&Network::default(), next)
            });
        }
        let check = Self::from_change(current, next);
        if check.links.is_empty() {
            return check;
        }
        let progress = client.get_update_progress().await;
        let mut absent_relays =
            progress.map(|progress| progress.unreachable_relays).unwrap_or_default();
        let added = next.relays.iter().enumerate().filter(|&(index, _)| {
            current.relays.get(index).is_none_or(|old| old.state == AdminState::Removed)
        });
        absent_relays.extend(added.map(|(_, relay)| relay.name.clone()));
        Self { absent_relays, ..check }
    }

    /// Checks the links that differ between `current` and `next`.
    pub(crate) fn from_change(current: &Network, next: &Network) -> Self {
        let links = iter_changed_links(current, next).map(|(id, link)| {
            let relay_names = link.relays.map(|relay| next.get_relay(relay).name.clone());
            (id, ChangedLink { relay_names, is_down: false })
        });
        Self { version: next.version, links: links.collect(), ..Self::default() }
    }

    /// Keeps the changed links beside `network_file`, and none once the version `is_in_effect`. A repeated
    /// `publish` cannot derive them, since the previous version is gone.
    pub(crate) fn store_result(
        &self,
        network_file: &Path,
        is_in_effect: bool,
    ) -> anyhow::Result<()> {
        let completed = Self { version: self.version, ..Self::default() };
        let record = serde_json::to_vec(if is_in_effect { &completed } else { self })?;
        Ok(replace_file(&get_record_file(network_file), &record)?)
    }

    /// Notes the `down_links`, except those of a relay that was absent before and is among the
    /// `unreachable_relays`.
    pub(crate) fn record_down_links(
        &mut self,
        down_links: &[LinkId],
        unreachable_relays: &[String],
    ) {
        let is_absent =
            |name: &String| self.absent_relays.contains(name) && unreachable_relays.contains(name);
        for (id, link) in &mut self.links {
            link.is_down = down_links.contains(id) && !link.relay_names.iter().any(is_absent);
        }
    }

    /// Returns whether the version `is_complete`, and has been so for long enough with its links in service.
    pub(crate) fn poll_completion(&mut self, is_complete: bool) -> bool {
        let is_healthy = is_complete && self.list_down_links().is_empty();
        self.stable_start = is_healthy.then(|| self.stable_start.unwrap_or_else(Instant::now));
        self.stable_start
            .is_some_and(|start| self.links.is_empty() || start.elapsed() >= STABLE_DURATION)
    }

    /// Returns whether the last [`Self::poll_completion`] found the version complete and its links in
    /// service, however briefly.
    pub(crate) fn is_healthy(&self) -> bool {
        self.stable_start.is_some()
    }

    /// Names the changed links that are out of service.
    pub(crate) fn list_down_links(&self) -> Vec<String> {
        self.links
            .values()
            .filter(|link| link.is_down)
            .map(|link| link.relay_names.join(">"))
            .collect()
    }
}

/// Iterates over the active links of `next` that are new, or whose line differs in `current`.
fn iter_changed_links<'a>(
    current: &Network,
    next: &'a Network,
) -> impl Iterator<Item = (LinkId, &'a Link)> {
    // Only the fields that are reset here cannot stop a link.
    let describe_line = |link: &Link| Link {
        state: if link.state == AdminState::Removed { link.state } else { AdminState::Active },
        shared_risk_groups: Vec::new(),
        ..link.clone()
    };
    let is_changed = move |&(index, link): &(usize, &Link)| {
        link.state == AdminState::Active
            && link.relays.iter().all(|&relay| next.get_relay(relay).state != AdminState::Removed)
            && current.links.get(index).map(describe_line) != Some(describe_line(link))
    };
    next.links
        .iter()
        .enumerate()
        .filter(is_changed)
        .map(|(index, link)| (LinkId::from_index(index), link))
}

#[cfg(test)]
mod tests {
    use flatwire_model::{PreSharedKeyId, RelayId, SiteId};

    use super::*;

    fn count_changed_links(apply_change: impl FnOnce(&mut Link)) -> usize {
        let mut current = Network::default();
        for name in ["a", "b"] {
            current.add_relay(name, SiteId(0)).unwrap();
        }
        current.add_link(Link::new([RelayId(0), RelayId(1)], 0, 64_000)).unwrap();
        let mut next = current.clone();
        apply_change(&mut next.links[0]);
        iter_changed_links(&current, &next).count()
    }

    #[test]
    fn any_change_of_a_link_but_its_groups_is_checked() {
        assert_eq!(count_changed_links(|link| link.dscp = 46), 1);
        assert_eq!(count_changed_links(|link| link.capacity_bps *= 2), 1);
        assert_eq!(
            count_changed_links(|link| link.pre_shared_key = Some(PreSharedKeyId([1; 8]))),
            1
        );
        assert_eq!(count_changed_links(|link| link.shared_risk_groups.push("river".into())), 0);
    }
}
