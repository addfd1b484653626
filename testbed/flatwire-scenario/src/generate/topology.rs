//! Sites, relays and links of a generated grid.
//!
//! Each site has a gateway relay in each plane, and access relays linked to its gateways. Each
//! plane is connected by itself and the planes share no conduit, so every pair of sites has fully
//! disjoint routes. A backbone crosses the territory; the other sites attach to nearby sites, and
//! cross links close the mesh.

use flatwire_model::{Link, NS_PER_US, Network, RelayId, Site, SiteId};
use pathfinding::prelude::dijkstra_reach;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{LONG_TRIP_HOP_COUNT, Random, scale_count};

const REFERENCE_SITE_COUNT: usize = 63;
/// Small grids keep this many sites, which suffices for the longest routes and for detours.
const MIN_SITE_COUNT: usize = 12;
const BACKBONE_SPACING_KM: f64 = 125.0;
/// Light in fiber takes 5 µs a kilometer, and fiber runs 1.4 times the direct distance.
const LATENCY_US_PER_KM: f64 = 7.0;
const CARRIER_LATENCY_US: f64 = 150.0;
const SITE_LINK_LATENCY_NS: u64 = 50 * NS_PER_US;
/// Most leased links between a site and its nearest control center, in one plane.
const MAX_SITE_DEPTH: usize = 4;
const MAX_SITE_RELAY_COUNT: usize = 14;
/// A gateway with this many links accepts no further leased link.
const MAX_GATEWAY_DEGREE: usize = 12;
/// The capacity of every link until it is sized to its load.
pub(super) const PORT_CAPACITY_BPS: u64 = 1_000_000_000;

/// A network with the relays of each site; the first `plane_count` of a site are its gateways.
#[derive(Default)]
pub(super) struct Grid {
    pub network: Network,
    pub site_relays: Vec<Vec<RelayId>>,
    /// The backbone consists of the sites with an index below this count, in order.
    pub backbone_site_count: usize,
    /// Three where the relay count allows, so that protection can be restored after a crash.
    pub plane_count: usize,
}

pub(super) fn count_sites(relay_count: usize) -> usize {
    scale_count(REFERENCE_SITE_COUNT, relay_count).max(MIN_SITE_COUNT).min(relay_count / 2)
}

pub(super) fn generate_grid(relay_count: usize, random: &mut Random) -> Grid {
    let site_count = count_sites(relay_count);
    let mut grid = Grid {
        backbone_site_count: site_count.min(LONG_TRIP_HOP_COUNT + 1),
        plane_count: (relay_count / site_count).min(3),
        ..Grid::default()
    };
    grid.add_sites(site_count, random);
    for plane in 0..grid.plane_count {
        grid.connect_plane(plane, random);
    }
    grid.add_cross_links(random);
    grid.complete_sites(relay_count, random);
    grid
}

/// Returns the least cost from any of `sources` to each relay.
pub(super) fn compute_distances(
    network: &Network,
    sources: &[RelayId],
    get_cost: impl Fn(&Link) -> u64,
) -> Vec<u64> {
    let mut distances = vec![u64::MAX; network.relays.len()];
    for source in sources {
        let get_successors = |relay: &RelayId| {
            let ports = network.get_relay(*relay).ports.iter();
            ports.map(|&direction| {
                (network.get_receiver(direction), get_cost(network.get_link(direction)))
            })
        };
        for item in dijkstra_reach(source, get_successors) {
            let distance = &mut distances[item.node.to_index()];
            *distance = item.total_cost.min(*distance);
        }
    }
    distances
}

impl Grid {
    fn add_sites(&mut self, site_count: usize, random: &mut Random) {
        let last_index = self.backbone_site_count - 1;
        let control_centers = [last_index / 8, last_index / 2, last_index - last_index / 8];
        for index in 0..=last_index {
            let x_km = index as f64 * BACKBONE_SPACING_KM
                + if index % last_index == 0 { 0.0 } else { random.random_range(-35.0..35.0) };
            self.add_site(control_centers.contains(&index), x_km, random.random_range(-20.0..20.0));
        }
        let half_height_km = (site_count as f64 * 8.0).min(240.0);
        let width_km = last_index as f64 * BACKBONE_SPACING_KM;
        let mut positions: Vec<(f64, f64)> = (self.backbone_site_count..site_count)
            .map(|_| {
                (
                    random.random_range(-0.04..1.04) * width_km,
                    random.random_range(-1.0..1.0) * half_height_km,
                )
            })
            .collect();
        positions.sort_by(|left, right| left.1.abs().total_cmp(&right.1.abs()));
        for (x_km, y_km) in positions {
            self.add_site(false, x_km, y_km);
        }
    }

    pub(crate) fn add_site(&mut self, is_control_center: bool, x_km: f64, y_km: f64) {
        let index = self.site_relays.len();
        let name = format!("{}{index:02}", if is_control_center { "cc" } else { "sub" });
        let site = Site { name, is_control_center, x_km: x_km.round(), y_km: y_km.round() };
        self.network.add_site(site).expect("site names are unique");
        self.site_relays.push(Vec::new());
        for _ in 0..self.plane_count {
            self.add_relay(index);
        }
    }

    /// Adds a relay with links to two of the site's gateways, or to all at a control center.
    fn add_relay(&mut self, site: usize) {
        let name = format!("{}-r{}", self.network.sites[site].name, self.site_relays[site].len());
        let relay = self
            .network
            .add_relay(&name, SiteId::from_index(site))
            .expect("relay names are unique");
        let index = self.site_relays[site].len();
        let gateways = &self.site_relays[site][..index.min(self.plane_count)];
        let link_count =
            if self.network.sites[site].is_control_center { self.plane_count } else { 2 };
        for &gateway in gateways.iter().cycle().skip(index).take(link_count.min(index)) {
            let link = Link::new([gateway, relay], SITE_LINK_LATENCY_NS, PORT_CAPACITY_BPS);
            self.network.add_link(link).expect("a gateway has a port for each relay of its site");
        }
        self.site_relays[site].push(relay);
    }

    fn compute_distance_km(&self, first: usize, second: usize) -> f64 {
        let [first, second] = [first, second].map(|index| &self.network.sites[index]);
        (first.x_km - second.x_km).hypot(first.y_km - second.y_km)
    }

    pub(crate) fn create_leased_link(
        &self,
        relays: [RelayId; 2],
        conduit: String,
        random: &mut Random,
    ) -> Link {
        let [first, second] = relays.map(|relay| self.network.get_relay(relay).site.to_index());
        let fiber_us = self.compute_distance_km(first, second)
            * LATENCY_US_PER_KM
            * random.random_range(1.0..1.06);
        let mut link = Link::new(
            relays,
            (CARRIER_LATENCY_US + fiber_us) as u64 * NS_PER_US,
            PORT_CAPACITY_BPS,
        );
        link.shared_risk_groups.push(conduit);
        link
    }

    /// Links the gateways of `plane` into a tree. Links that leave one gateway share its conduit.
    fn connect_plane(&mut self, plane: usize, random: &mut Random) {
        let compute_backbone_depth = |site: usize| {
            let centers = (0..self.backbone_site_count)
                .filter(|&index| self.network.sites[index].is_control_center);
            centers
                .map(|center| center.abs_diff(site))
                .min()
                .expect("the backbone has control centers")
        };
        let mut depths: Vec<usize> =
            (0..self.backbone_site_count).map(compute_backbone_depth).collect();
        for site in 1..self.site_relays.len() {
            let mut parent = site - 1;
            if site >= self.backbone_site_count {
                parent = self.choose_parent(site, plane, &depths, random);
                depths.push(depths[parent] + 1);
            }
            let relays = [parent, site].map(|index| self.site_relays[index][plane]);
            let conduit = format!("conduit-{}", self.network.get_relay(relays[0]).name);
            let link = self.create_leased_link(relays, conduit, random);
            self.network.add_link(link).expect("the parent gateway has a free port");
        }
    }

    fn has_free_port(&self, gateway: RelayId) -> bool {
        self.network.get_relay(gateway).ports.len() < MAX_GATEWAY_DEGREE
    }

    /// Chooses a nearby, already connected site, preferring those close to a control center.
    fn choose_parent(
        &self,
        site: usize,
        plane: usize,
        depths: &[usize],
        random: &mut Random,
    ) -> usize {
        (0..site)
            .filter(|&parent| {
                depths[parent] < MAX_SITE_DEPTH
                    && self.has_free_port(self.site_relays[parent][plane])
            })
            .min_by_key(|&parent| {
                let cost_km = self.compute_distance_km(site, parent) + 15.0 * depths[parent] as f64;
                (cost_km * random.random_range(1.0..2.0)) as u64
            })
            .expect("the trees have room for the largest grid")
    }

    /// Adds links between nearby sites, each in a conduit that one of its ends already uses. None
    /// shortens the route between the ends of the backbone.
    fn add_cross_links(&mut self, random: &mut Random) {
        let site_count = self.site_relays.len();
        let mut remaining_count = (site_count / 4).max(6);
        for _ in 0..site_count * 100 {
            let sites = [random.random_range(0..site_count), random.random_range(0..site_count)];
            let relays =
                sites.map(|site| self.site_relays[site][random.random_range(0..self.plane_count)]);
            let is_candidate = remaining_count > 0
                && sites[0] >= self.backbone_site_count
                && self.compute_distance_km(sites[0], sites[1]) < 2.0 * BACKBONE_SPACING_KM
                && relays.iter().all(|&relay| self.has_free_port(relay));
            if !is_candidate || self.is_backbone_shortcut(relays) {
                continue;
            }
            let ports = self.network.get_relay(relays[0]).ports.iter();
            let conduit = ports
                .flat_map(|&port| self.network.get_link(port).shared_risk_groups.clone())
                .next();
            let link = self.create_leased_link(
                relays,
                conduit.expect("each gateway has a leased link"),
                random,
            );
            remaining_count -= usize::from(self.network.add_link(link).is_ok());
        }
    }

    fn is_backbone_shortcut(&self, relays: [RelayId; 2]) -> bool {
        let hop_count = self.backbone_site_count - 1;
        let [west, east] = [0, hop_count]
            .map(|site| compute_distances(&self.network, &self.site_relays[site], |_| 1));
        let [a, b] = relays.map(RelayId::to_index);
        (west[a] + east[b]).min(west[b] + east[a]) + 1 < hop_count as u64
    }

    /// Adds access relays until there are `relay_count` relays, and the planners.
    pub(crate) fn complete_sites(&mut self, relay_count: usize, random: &mut Random) {
        let sites = self.network.sites.iter().enumerate();
        let weights: Vec<(usize, f64)> = sites
            .map(|(index, site)| {
                (index, if site.is_control_center { 3.0 } else { random.random_range(0.3..2.0) })
            })
            .collect();
        while self.network.relays.len() < relay_count {
            let &(site, _) = weights
                .choose_weighted(random, |(_, weight)| *weight)
                .expect("weights are positive");
            if self.site_relays[site].len() < MAX_SITE_RELAY_COUNT {
                self.add_relay(site);
            }
        }
        flatwire_inventory::add_planners(&mut self.network).expect("each site has relays");
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn no_detour_shortens_the_backbone() {
        for (relay_count, seed_count) in [(24, 300), (40, 300), (100, 100), (400, 30), (2_000, 2)] {
            for seed in 0..seed_count {
                let grid = generate_grid(relay_count, &mut Random::seed_from_u64(seed));
                let distances = compute_distances(&grid.network, &grid.site_relays[0][..2], |_| 1);
                for gateway in &grid.site_relays[LONG_TRIP_HOP_COUNT][..2] {
                    assert_eq!(
                        distances[gateway.to_index()],
                        8,
                        "{relay_count} relays, seed {seed}"
                    );
                }
            }
        }
    }
}
