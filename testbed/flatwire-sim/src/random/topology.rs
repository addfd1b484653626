//! Small random networks with random schedules.

use flatwire_model::{
    Link, MAX_CELL_BYTES, NS_PER_US, Network, RelayId, STANDARD_CELL_BYTES, Schedule, Site,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::choose_item;
use crate::{HostTiming, Random};

/// The least cover rate, which is that of the slowest leased line.
const MIN_COVER_BPS: u64 = 1_500_000;

/// Returns a ring of relays with chords. Each relay has a single-homed endpoint, and each site with
/// two relays also has a dual-homed one.
pub(super) fn generate_network(random: &mut Random) -> Network {
    let mut network = Network::default();
    network.policy = flatwire_model::policy::Policy::allow_all();
    let site_count = random.random_range(3..=7);
    let planner_count = if site_count >= 5 && random.random_bool(0.15) { 5 } else { 3 };
    let centers = rand::seq::index::sample(random, site_count, planner_count).into_vec();
    for index in 0..site_count {
        add_site(&mut network, &format!("s{index}"), centers.contains(&index), random);
    }
    let relays = Vec::from_iter((0..network.relays.len()).map(RelayId::from_index));
    for index in 0..relays.len() {
        add_link(&mut network, [relays[index], relays[(index + 1) % relays.len()]], random);
    }
    for _ in 0..random.random_range(0..=relays.len()) {
        let pair = relays.sample_array(random).expect("there are at least three relays");
        add_link(&mut network, pair, random);
    }
    network
}

fn add_site(network: &mut Network, name: &str, is_control_center: bool, random: &mut Random) {
    const UNIQUE: &str = "generated names are unique";
    let [x_km, y_km] = [(); 2].map(|()| f64::from(random.random_range(0..300)));
    let site = network
        .add_site(Site { name: name.to_owned(), is_control_center, x_km, y_km })
        .expect(UNIQUE);
    let mut relays = Vec::new();
    for index in 0..random.random_range(1..=2) {
        relays.push(network.add_relay(&format!("{name}r{index}"), site).expect(UNIQUE));
        // The simulator charges no processing time, and must be able to fill links.
        network.relays[relays[index].to_index()].speed_percent = flatwire_model::MAX_SPEED_PERCENT;
        // This is the clients' true latency at typical timing, so it leaves their ages no margin.
        network.relays[relays[index].to_index()].min_client_latency_ns =
            HostTiming::Typical.get_local_latency_ns();
        network.add_endpoint(&format!("{name}e{index}"), &relays[index..]).expect(UNIQUE);
    }
    if relays.len() == 2 {
        network.add_endpoint(&format!("{name}dual"), &relays).expect(UNIQUE);
    }
    if is_control_center {
        network.add_planner(name, relays[0]).expect(UNIQUE);
    }
}

fn generate_schedule(random: &mut Random) -> Schedule {
    let mut schedule = Schedule {
        cell_bytes: choose_item(&[192, 256, 512, 512, 512, 1_024, 1_472], random),
        period_us: choose_item(&[250, 500, 700, 1_000, 1_000, 1_000, 2_000, 2_500], random),
        cells_per_slot: choose_item(&[1, 1, 1, 2, 4], random),
    };
    while schedule.wire_bps() < MIN_COVER_BPS {
        schedule.cells_per_slot += 1;
    }
    schedule
}

/// Returns `schedule` with one cell for each slot, if that is a jumbo cell.
fn merge_cells(schedule: Schedule) -> Schedule {
    let cell_bytes = u16::try_from(schedule.slot_bytes()).unwrap_or(u16::MAX);
    let is_jumbo = (STANDARD_CELL_BYTES + 1..=MAX_CELL_BYTES).contains(&cell_bytes);
    if is_jumbo { Schedule { cell_bytes, cells_per_slot: 1, ..schedule } } else { schedule }
}

/// Links `relays` unless they already have a link.
fn add_link(network: &mut Network, relays: [RelayId; 2], random: &mut Random) {
    if network.find_direction(relays[0], relays[1]).is_some() {
        return;
    }
    let is_local = network.get_relay(relays[0]).site == network.get_relay(relays[1]).site;
    let latency_us = if is_local { 50 } else { random.random_range(200..2_500) };
    let mut schedules = [generate_schedule(random); 2];
    if random.random_bool(0.3) {
        schedules[1] = generate_schedule(random);
    }
    let cover_bps = schedules[0].wire_bps().max(schedules[1].wire_bps());
    let capacity_bps = cover_bps * choose_item(&[105, 125, 200, 1_000, 10_000], random) / 100;
    let mut link = Link { schedules, ..Link::new(relays, latency_us * NS_PER_US, capacity_bps) };
    // A function of the other draws, so that a seed's remaining choices do not depend on it.
    if latency_us % 3 == 0 {
        link.min_latency_ns = (latency_us / 4).max(150) * NS_PER_US;
        link.floor_latency_ns = Some(link.min_latency_ns.midpoint(link.latency_ns));
    }
    if latency_us % 4 == 1 {
        link.mtu = Some(9_000);
        link.schedules = link.schedules.map(merge_cells);
    }
    if !is_local {
        let link_count = network.links.len();
        let conduit =
            if random.random_bool(0.15) { random.random_range(0..=link_count) } else { link_count };
        link.shared_risk_groups.push(format!("conduit{conduit}"));
    }
    network.add_link(link).expect("the relays differ and have free ports");
}
