//! Endpoints and flows of the reference load.

use std::ops::Range;

use flatwire_model::{EndpointId, FlowClass, FlowSpec, NS_PER_MS, NS_PER_S, Protection, RelayId};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};

use super::topology::{Grid, compute_distances};
use super::{GenerateOptions, LONG_TRIP_HOP_COUNT, Random, STORM_FACTOR, Shape, scale_count};
use crate::Flow;

const REFERENCE_ENDPOINT_COUNT: usize = 12_000;
const REFERENCE_FLOW_COUNTS: [(FlowClass, usize); 4] = [
    (FlowClass::Trip, 1_000),
    (FlowClass::Alarm, 12_000),
    (FlowClass::Control, 2_000),
    (FlowClass::Telemetry, 3_000),
];
const SITE_ZIPF_EXPONENT: f64 = 0.7;
const BURST_PARETO_EXPONENT: f64 = 1.6;
const MAX_BURST_FACTOR: u32 = 32;
/// Each endpoint's connection takes processing time, so further ones go to the least used relay.
const MAX_RELAY_ENDPOINT_COUNT: usize = 120;

/// The endpoints of one site.
#[derive(Default)]
struct SiteEndpoints {
    /// Dual-homed protection devices; the first is homed on the two gateways.
    protection_devices: Vec<EndpointId>,
    /// Dual-homed servers, at control centers only.
    servers: Vec<EndpointId>,
    /// Single-homed field devices.
    field_devices: Vec<EndpointId>,
}

struct FlowGenerator<'a> {
    options: &'a GenerateOptions,
    random: &'a mut Random,
    sites: Vec<SiteEndpoints>,
    site_distribution: WeightedIndex<f64>,
    /// For each site, the control center with the fewest hops from both gateways.
    nearest_centers: Vec<usize>,
    /// Pairs of protection devices that are as far apart as a trip may be.
    long_trip_pairs: Vec<[EndpointId; 2]>,
    /// For each site, the other sites that are at most three leased links away.
    nearby_sites: Vec<Vec<usize>>,
}

/// Adds the endpoints to `grid`. Returns the permanent flows, then those of the setup storm.
pub(super) fn generate_flows(
    grid: &mut Grid,
    options: &GenerateOptions,
    storm_ns: Range<u64>,
    random: &mut Random,
) -> Vec<Flow> {
    let site_distribution = draw_zipf_distribution(grid.site_relays.len(), random);
    let sites = add_endpoints(grid, &site_distribution, random);
    let mut generator = FlowGenerator {
        options,
        random,
        site_distribution,
        nearest_centers: find_nearest_centers(grid),
        long_trip_pairs: match options.shape {
            Shape::Mesh => find_long_trip_pairs(grid, &sites),
            Shape::Rings | Shape::Radial => Vec::new(),
        },
        nearby_sites: find_nearby_sites(grid),
        sites,
    };
    let mut flows = Vec::new();
    for (class, reference_count) in REFERENCE_FLOW_COUNTS {
        let count = (scale_count(reference_count, options.relay_count) as f64 * options.flow_scale)
            .ceil() as usize;
        flows.extend((0..count).map(|index| generator.draw_permanent_flow(class, index)));
    }
    let setup_count =
        (storm_ns.end - storm_ns.start) / NS_PER_MS * u64::from(options.get_setup_rate()) / 1_000;
    let mut open_times_ns: Vec<u64> =
        (0..setup_count).map(|_| generator.random.random_range(storm_ns.clone())).collect();
    open_times_ns.sort_unstable();
    flows.extend(
        open_times_ns
            .into_iter()
            .enumerate()
            .map(|(index, time_ns)| generator.draw_transient_flow(index, time_ns)),
    );
    flows
}

/// Ranks the sites at random and weights them by a power of the rank.
fn draw_zipf_distribution(site_count: usize, random: &mut Random) -> WeightedIndex<f64> {
    let mut weights: Vec<f64> =
        (1..=site_count).map(|rank| (rank as f64).powf(-SITE_ZIPF_EXPONENT)).collect();
    weights.shuffle(random);
    WeightedIndex::new(weights).expect("weights are positive")
}

fn add_endpoints(
    grid: &mut Grid,
    site_distribution: &WeightedIndex<f64>,
    random: &mut Random,
) -> Vec<SiteEndpoints> {
    let Grid { network, site_relays, .. } = grid;
    let endpoint_count = scale_count(REFERENCE_ENDPOINT_COUNT, network.relays.len());
    let site_descriptions = network.sites.clone();
    let relay_sites = Vec::from_iter(network.relays.iter().map(|relay| relay.site.to_index()));
    let mut add_endpoint =
        |site: usize, role: &str, peers: &mut Vec<EndpointId>, home_relays: &[RelayId]| {
            let name = format!("{}-{role}{}", site_descriptions[site].name, peers.len());
            peers
                .push(network.add_endpoint(&name, home_relays).expect("endpoint names are unique"));
        };
    let mut sites: Vec<SiteEndpoints> =
        site_relays.iter().map(|_| SiteEndpoints::default()).collect();
    for (site, relays) in site_relays.iter().enumerate() {
        for (index, &relay) in relays.iter().enumerate() {
            let home_relays = [relay, relays[(index + 1) % relays.len()]];
            add_endpoint(site, "ied", &mut sites[site].protection_devices, &home_relays);
            add_endpoint(site, "rtu", &mut sites[site].field_devices, &[relay]);
            if site_descriptions[site].is_control_center {
                add_endpoint(site, "scada", &mut sites[site].servers, &home_relays);
            }
        }
    }
    let added_count =
        sites.iter().map(|site| 2 * site.field_devices.len() + site.servers.len()).sum();
    let mut device_counts = vec![0; relay_sites.len()];
    for _ in added_count..endpoint_count {
        let site = random.sample(site_distribution);
        let mut index = choose_item(&site_relays[site], random).to_index();
        if device_counts[index] >= MAX_RELAY_ENDPOINT_COUNT {
            let indices = 0..device_counts.len();
            index = indices.min_by_key(|&index| device_counts[index]).expect("the grid has relays");
        }
        device_counts[index] += 1;
        let site = relay_sites[index];
        add_endpoint(site, "rtu", &mut sites[site].field_devices, &[RelayId::from_index(index)]);
    }
    sites
}

fn choose_item<T: Copy>(items: &[T], random: &mut Random) -> T {
    *items.choose(random).expect("items is not empty")
}

fn find_least_distance(distances: &[u64], relays: &[RelayId]) -> u64 {
    relays.iter().map(|relay| distances[relay.to_index()]).min().unwrap_or(u64::MAX)
}

/// Finds the pairs whose shortest route has as many hops as the backbone, with at least 1 ms of
/// propagation a hop, and whose four home-to-home distances exceed that by at most one hop.
fn find_long_trip_pairs(grid: &Grid, sites: &[SiteEndpoints]) -> Vec<[EndpointId; 2]> {
    let network = &grid.network;
    let hop_count = LONG_TRIP_HOP_COUNT.min(grid.backbone_site_count - 1) as u64;
    let devices: Vec<EndpointId> =
        sites.iter().flat_map(|site| site.protection_devices.iter().copied()).collect();
    let mut pairs = Vec::new();
    for &source in &devices {
        let source_homes = &network.get_endpoint(source).home_relays;
        let latencies_ns = compute_distances(network, source_homes, |link| link.latency_ns);
        let [first, second] =
            [0, 1].map(|index| compute_distances(network, &source_homes[index..=index], |_| 1));
        let is_long = |destination: &&EndpointId| {
            let homes = &network.get_endpoint(**destination).home_relays;
            let [a, b] = [homes[0].to_index(), homes[1].to_index()];
            let matchings = [[first[a], second[b]], [first[b], second[a]]];
            matchings.contains(&[hop_count; 2])
                && matchings.as_flattened().iter().all(|&distance| distance >= hop_count)
                && (hop_count..hop_count + 2)
                    .contains(&(find_least_distance(&latencies_ns, homes) / NS_PER_MS))
        };
        pairs.extend(devices.iter().filter(is_long).map(|&destination| [source, destination]));
    }
    pairs
}

fn find_nearby_sites(grid: &Grid) -> Vec<Vec<usize>> {
    let find_for_site = |relays: &Vec<RelayId>| {
        let distances = compute_distances(&grid.network, &relays[..2], |_| 1);
        let is_nearby = |site: &usize| {
            (1..=3).contains(&find_least_distance(&distances, &grid.site_relays[*site]))
        };
        (0..grid.site_relays.len()).filter(is_nearby).collect()
    };
    grid.site_relays.iter().map(find_for_site).collect()
}

fn find_nearest_centers(grid: &Grid) -> Vec<usize> {
    let centers =
        (0..grid.site_relays.len()).filter(|&site| grid.network.sites[site].is_control_center);
    let centers: Vec<(usize, Vec<u64>)> = centers
        .map(|site| (site, compute_distances(&grid.network, &grid.site_relays[site][..2], |_| 1)))
        .collect();
    let find_for_site = |relays: &Vec<RelayId>| {
        let nearest = centers.iter().min_by_key(|(_, distances)| {
            distances[relays[0].to_index()] + distances[relays[1].to_index()]
        });
        nearest.expect("the grid has control centers").0
    };
    grid.site_relays.iter().map(find_for_site).collect()
}

impl FlowGenerator<'_> {
    fn draw_trip_pair(&mut self, index: usize) -> [EndpointId; 2] {
        if index.is_multiple_of(10) && !self.long_trip_pairs.is_empty() {
            return choose_item(&self.long_trip_pairs, self.random);
        }
        let source_site = self.random.sample(&self.site_distribution);
        let destination_site = choose_item(&self.nearby_sites[source_site], self.random);
        [source_site, destination_site]
            .map(|site| choose_item(&self.sites[site].protection_devices, self.random))
    }

    /// Draws a field device and a server of its control center.
    fn draw_device_and_server(&mut self) -> [EndpointId; 2] {
        let site = self.random.sample(&self.site_distribution);
        let center = self.nearest_centers[site];
        [
            choose_item(&self.sites[site].field_devices, self.random),
            choose_item(&self.sites[center].servers, self.random),
        ]
    }

    fn draw_burst_factor(&mut self) -> u32 {
        if !self.options.skewed_bursts {
            return 1;
        }
        (self.random.random::<f64>().powf(-1.0 / BURST_PARETO_EXPONENT) as u32)
            .min(MAX_BURST_FACTOR)
    }

    fn draw_spec(&mut self, class: FlowClass, index: usize) -> FlowSpec {
        let mut endpoints = if class == FlowClass::Trip {
            self.draw_trip_pair(index)
        } else {
            self.draw_device_and_server()
        };
        if class == FlowClass::Control {
            endpoints.reverse();
        }
        let (deadline_ms, size_range, max_burst) = match class {
            FlowClass::Trip => (40, 48.0..250.0_f64, 3),
            FlowClass::Alarm => (40, 32.0..250.0, 1),
            FlowClass::Control => (100, 32.0..600.0, 2),
            FlowClass::Telemetry | FlowClass::Other => (1_000, 64.0..1_500.0, 2),
        };
        let storm_rate = self.options.get_calm_message_rate(class) * STORM_FACTOR;
        let peak_rate = ((storm_rate * 3.0) as u64).max(8).next_power_of_two().min(512);
        FlowSpec {
            source: endpoints[0],
            destinations: vec![endpoints[1]],
            class,
            deadline_ns: deadline_ms * NS_PER_MS,
            max_message_bytes: self
                .random
                .random_range(size_range.start.ln()..size_range.end.ln())
                .exp()
                .round() as u32,
            burst_messages: self.random.random_range(1..=max_burst) * self.draw_burst_factor(),
            message_interval_ns: NS_PER_S / peak_rate,
            protection: Protection::Full,
        }
    }

    fn draw_permanent_flow(&mut self, class: FlowClass, index: usize) -> Flow {
        Flow {
            name: format!("{class}-{index}"),
            spec: self.draw_spec(class, index),
            has_explicit_protection: self.options.shape == Shape::Mesh,
            open_time_ns: 0,
            is_standing: true,
            close_time_ns: None,
        }
    }

    fn draw_transient_flow(&mut self, index: usize, open_time_ns: u64) -> Flow {
        Flow {
            name: format!("transient-{index}"),
            open_time_ns,
            is_standing: false,
            close_time_ns: Some(open_time_ns + self.random.random_range(600..1_400) * NS_PER_MS),
            ..self.draw_permanent_flow(FlowClass::Control, index)
        }
    }
}
