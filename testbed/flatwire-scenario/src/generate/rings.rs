//! Grids of rings and of radial spurs, on lines whose rates are given and scarce.
//!
//! The hubs form a core ring with one line for each of their two gateways. Each access ring leaves
//! a hub at one gateway, passes through both gateways of its substations, and returns to the
//! other. A spur is a substation with a single line, so its flows have only one route.

use std::f64::consts::TAU;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Random;
use super::topology::{Grid, count_sites};

const SITES_PER_HUB: usize = 7;
const MIN_HUB_COUNT: usize = 3;
/// Each substation adds two hops to the longer route of a ring, so few fit into a trip's deadline.
const RING_SUBSTATION_COUNT: usize = 2;
const HUB_SPACING_KM: f64 = 90.0;
const CORE_RATES_BPS: [u64; 1] = [100_000_000];
const RING_RATES_BPS: [u64; 3] = [10_000_000, 20_000_000, 34_368_000];
const SPUR_RATES_BPS: [u64; 3] = [2_048_000, 4_096_000, 8_192_000];

/// The rates of the lines of a radial spur, from the hub outward.
const RADIAL_RATES_BPS: [&[u64]; 3] =
    [&[34_368_000, 100_000_000], &[8_192_000, 20_000_000], &[2_048_000]];

/// Creates the hubs of a grid of `site_count` sites, and their core ring.
fn generate_core(site_count: usize, random: &mut Random) -> Grid {
    let hub_count = (site_count / SITES_PER_HUB).max(MIN_HUB_COUNT);
    let mut grid = Grid { backbone_site_count: hub_count, plane_count: 2, ..Grid::default() };
    let radius_km = HUB_SPACING_KM * hub_count as f64 / TAU;
    for hub in 0..hub_count {
        let (sine, cosine) = (TAU * hub as f64 / hub_count as f64).sin_cos();
        let is_control_center = (0..3).any(|index| index * hub_count / 3 == hub);
        grid.add_site(is_control_center, radius_km * cosine, radius_km * sine);
    }
    for (hub, gateway) in (0..hub_count).flat_map(|hub| [(hub, 0), (hub, 1)]) {
        let ends = [(hub, gateway), ((hub + 1) % hub_count, gateway)];
        grid.add_line(ends, &CORE_RATES_BPS, random);
    }
    grid
}

pub(super) fn generate_rings(relay_count: usize, random: &mut Random) -> Grid {
    let site_count = count_sites(relay_count);
    let mut grid = generate_core(site_count, random);
    for hub in (0..grid.backbone_site_count).cycle() {
        let remaining_count = site_count - grid.site_relays.len();
        if remaining_count == 0 {
            break;
        }
        let mut previous = (hub, 1);
        for _ in 0..RING_SUBSTATION_COUNT.min(remaining_count) {
            let site = grid.add_substation_near(hub, random);
            grid.add_line([previous, (site, 0)], &RING_RATES_BPS, random);
            previous = (site, 1);
        }
        grid.add_line([previous, (hub, 0)], &RING_RATES_BPS, random);
        if remaining_count > RING_SUBSTATION_COUNT {
            let spur = grid.add_substation_near(previous.0, random);
            grid.add_line([previous, (spur, 0)], &SPUR_RATES_BPS, random);
        }
    }
    grid.complete_sites(relay_count, random);
    grid
}

/// Hangs chains of up to three substations on the hubs. Half of the chains have a line in each plane.
pub(super) fn generate_radial_spurs(relay_count: usize, random: &mut Random) -> Grid {
    let site_count = count_sites(relay_count);
    let mut grid = generate_core(site_count, random);
    while grid.site_relays.len() < site_count {
        let mut parent = random.random_range(0..grid.backbone_site_count);
        let [first_gateway, line_count] = [random.random_range(0..2), random.random_range(1..=2)];
        let length = random.random_range(1..=RADIAL_RATES_BPS.len());
        for rates_bps in &RADIAL_RATES_BPS[..length.min(site_count - grid.site_relays.len())] {
            let site = grid.add_substation_near(parent, random);
            for gateway in (0..line_count).map(|index| (first_gateway + index) % 2) {
                grid.add_line([(parent, gateway), (site, gateway)], rates_bps, random);
            }
            parent = site;
        }
    }
    grid.complete_sites(relay_count, random);
    grid
}

impl Grid {
    fn add_substation_near(&mut self, site: usize, random: &mut Random) -> usize {
        let center = &self.network.sites[site];
        let [x_km, y_km] =
            [center.x_km, center.y_km].map(|km| km + random.random_range(-35.0..35.0));
        self.add_site(false, x_km, y_km);
        self.site_relays.len() - 1
    }

    /// Joins two gateways, each given by its site and its index, in a conduit of their own.
    fn add_line(&mut self, ends: [(usize, usize); 2], rates_bps: &[u64], random: &mut Random) {
        let relays = ends.map(|(site, gateway)| self.site_relays[site][gateway]);
        let conduit = format!("conduit-{}", self.network.links.len());
        let mut link = self.create_leased_link(relays, conduit, random);
        link.capacity_bps = *rates_bps.choose(random).expect("rates_bps is not empty");
        self.network.add_link(link).expect("a gateway has few lines");
    }
}
