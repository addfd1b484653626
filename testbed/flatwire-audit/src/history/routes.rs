//! Parses the `paths` column and checks the routes of a grant.

use std::collections::HashMap;

use super::input::{Flow, Protection, Scenario};
use super::violation::ViolationKind;

#[derive(Clone)]
pub(super) struct Path {
    pub relays: Vec<usize>,
    pub links: Vec<usize>,
    pub propagation_ns: u64,
}

/// The admitted paths to one destination.
#[derive(Default)]
pub(super) struct Leg {
    pub paths: Vec<Path>,
    /// Whether each path is a whole route. The file does not say how split paths form routes.
    pub is_unsplit: bool,
    /// Whether the paths have the granted protection.
    pub is_protected: bool,
    /// The home relays of either endpoint at which no path starts or ends.
    pub unused_homes: Vec<usize>,
}

/// Look-up tables for the relays and links of a scenario.
pub(super) struct Topology<'a> {
    pub scenario: &'a Scenario,
    relay_indices: HashMap<&'a str, usize>,
    link_indices: HashMap<[usize; 2], usize>,
}

impl<'a> Topology<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let directions = scenario.links.iter().enumerate().flat_map(|(index, link)| {
            let [a, b] = link.relays;
            [([a, b], index), ([b, a], index)]
        });
        Self {
            scenario,
            relay_indices: scenario.relays.iter().map(|relay| &*relay.name).zip(0..).collect(),
            link_indices: directions.collect(),
        }
    }

    pub(crate) fn find_relay(&self, name: &str) -> Option<usize> {
        self.relay_indices.get(name.trim()).copied()
    }

    /// Parses `a>b>c`.
    pub(crate) fn parse_path(&self, text: &str) -> Option<Path> {
        let relays: Vec<_> =
            text.split('>').map(|name| self.find_relay(name)).collect::<Option<_>>()?;
        let links = relays.windows(2).map(|pair| self.link_indices.get(pair).copied());
        let links: Vec<_> = links.collect::<Option<_>>()?;
        let propagation_ns = links.iter().map(|&link| self.scenario.links[link].latency_ns).sum();
        Some(Path { relays, links, propagation_ns })
    }

    /// Assigns the paths in `text` to the destinations of `flow`, and reports invalid ones.
    pub(crate) fn parse_legs(
        &self,
        flow: &Flow,
        protection: Protection,
        text: &str,
        report: &mut impl FnMut(ViolationKind),
    ) -> Vec<Leg> {
        let ingresses = &self.scenario.endpoints[flow.source].home_relays;
        let paths: Option<Vec<Path>> = text
            .split('|')
            .map(|text| self.parse_path(text).filter(|path| ingresses.contains(&path.relays[0])))
            .collect();
        let paths = paths.unwrap_or_default();
        let route_count = if protection == Protection::None { 1 } else { 2 };
        let ends_at = |path: &Path, destination: usize| {
            let egresses = &self.scenario.endpoints[destination].home_relays;
            path.relays.last().is_some_and(|relay| egresses.contains(relay))
        };
        let is_in_leg_order = paths.len() == route_count * flow.destinations.len()
            && (paths.iter().enumerate())
                .all(|(index, path)| ends_at(path, flow.destinations[index / route_count]));
        let legs = flow.destinations.iter().enumerate().map(|(index, &destination)| {
            let candidates =
                if is_in_leg_order { &paths[index * route_count..][..route_count] } else { &paths };
            let paths: Vec<Path> =
                candidates.iter().filter(|path| ends_at(path, destination)).cloned().collect();
            let [source_homes, destination_homes] = [(flow.source, true), (destination, false)]
                .map(|(endpoint, is_source)| {
                    let get_end =
                        |path: &Path| path.relays[if is_source { 0 } else { path.links.len() }];
                    let homes = self.scenario.endpoints[endpoint].home_relays.iter();
                    homes.partition::<Vec<usize>, _>(|&&home| {
                        paths.iter().any(|path| get_end(path) == home)
                    })
                });
            if paths.is_empty() {
                report(ViolationKind::InvalidPath);
            }
            let is_protected =
                self.has_protection(&paths, protection, [source_homes.0, destination_homes.0]);
            // No second route adds protection to one that fails only with an endpoint's only home.
            let is_local = paths.iter().any(|path| {
                [flow.source, destination].iter().any(|&index| {
                    self.scenario.endpoints[index].home_relays == path.relays
                        && path.links.is_empty()
                })
            });
            let unused_homes =
                if is_local { Vec::new() } else { [source_homes.1, destination_homes.1].concat() };
            Leg { is_unsplit: paths.len() <= route_count, is_protected, paths, unused_homes }
        });
        legs.collect()
    }

    /// Returns whether two of `paths` share nothing but the only home relay that an endpoint uses.
    /// A path that consists of such a relay is disjoint from itself.
    fn has_protection(
        &self,
        paths: &[Path],
        protection: Protection,
        used_homes: [Vec<usize>; 2],
    ) -> bool {
        let is_only_home = |relay: usize| used_homes.iter().any(|homes| *homes == [relay]);
        let can_fail_together = |first: usize, second: usize| {
            let [groups, other_groups] =
                [first, second].map(|link| &self.scenario.links[link].shared_risk_groups);
            first == second
                || protection == Protection::Full
                    && groups.iter().any(|group| other_groups.contains(group))
        };
        let is_disjoint = |first: &Path, second: &Path| {
            first.relays.iter().all(|&relay| is_only_home(relay) || !second.relays.contains(&relay))
                && (first.links.iter())
                    .all(|&link| second.links.iter().all(|&other| !can_fail_together(link, other)))
        };
        protection == Protection::None
            || paths.iter().any(|first| paths.iter().any(|second| is_disjoint(first, second)))
    }
}
