//! Recordings with known clocks, delays and stalls.

use std::path::Path;

use flatwire_host_trace::{
    CLIENT_HOST, ForwardingRule, HostRecording, HostTraces, InboundCells, list_neighbors,
};
use flatwire_model::{Link, NS_PER_MS, NS_PER_US, Network, Site};

const SLOT_COUNT: i32 = 3_500;
const DELAY_US: i32 = 400;

/// Each host's clock is further ahead by 3 ms and by 4 ppm.
fn get_offset_us(host: usize, slot: i32) -> i32 {
    host as i32 * (3_000 + slot / 250)
}

/// Writes hosts with links of `DELAY_US`. `stalled_hosts` run nothing for 50 ms, from 1 s into the cycle.
fn write_recording(directory: &Path, stalled_hosts: &[usize]) {
    let get_lateness_us = |host: usize, slot: i32| {
        let remaining_us = 1_550_000 + get_offset_us(host, slot) - slot * 1_000;
        let is_stalled = stalled_hosts.contains(&host) && (0..=50_000).contains(&remaining_us);
        if is_stalled { remaining_us } else { 0 }
    };
    for host in 0..=CLIENT_HOST {
        let lateness_us = Vec::from_iter((0..SLOT_COUNT).map(|slot| get_lateness_us(host, slot)));
        let wakes_us =
            Vec::from_iter((0..).zip(&lateness_us).map(|(slot, late_us)| slot * 1_000 + late_us));
        let inbound = list_neighbors(host, true).into_iter().map(|sender| {
            let (read_slots, arrivals_us) = (0..SLOT_COUNT)
                .map(|slot| {
                    let offset_us = get_offset_us(host, slot) - get_offset_us(sender, slot);
                    let arrival_us = get_lateness_us(sender, slot) + DELAY_US + offset_us;
                    let index =
                        wakes_us.partition_point(|&wake_us| wake_us < slot * 1_000 + arrival_us);
                    (if index < wakes_us.len() { index as i32 } else { -1 }, arrival_us)
                })
                .unzip();
            InboundCells { sender, read_slots, arrivals_us }
        });
        HostRecording { inbound: inbound.collect(), lateness_us }.write(directory, host).unwrap();
    }
}

fn create_traces(stalled_hosts: &[usize]) -> HostTraces {
    let directory = tempfile::tempdir().unwrap();
    write_recording(directory.path(), stalled_hosts);
    HostTraces::read(directory.path()).unwrap()
}

#[test]
fn replay_has_the_stalls_on_one_clock_and_no_delay_from_drift() {
    let mut network = Network::default();
    let site = Site { name: "a".to_owned(), is_control_center: false, x_km: 0.0, y_km: 0.0 };
    let site = network.add_site(site).unwrap();
    let relays =
        Vec::from_iter((0..30).map(|index| network.add_relay(&format!("r{index}"), site).unwrap()));
    for pair in relays.windows(2) {
        network.add_link(Link::new([pair[0], pair[1]], NS_PER_MS, 1_000_000)).unwrap();
    }
    let start_ns = 77_700 * NS_PER_MS;
    let traces = create_traces(&[20]).assign_to_network(&network, start_ns);
    let stall = traces.relay_stalls[20].find_next_stall(start_ns).unwrap();
    assert!(stall.start.abs_diff(start_ns + 1_000 * NS_PER_MS) < NS_PER_MS, "{stall:?}");
    assert!(stall.end.abs_diff(start_ns + 1_050 * NS_PER_MS) < 50 * NS_PER_US, "{stall:?}");
    assert_eq!(traces.relay_stalls[19].find_next_stall(start_ns), None);
    for delays in &traces.link_delays {
        assert!(
            (0..2_000).all(|time_ms| delays.get_delay_ns(time_ms * NS_PER_MS) < 20 * NS_PER_US)
        );
    }
}

#[test]
fn floor_misses_only_where_every_path_of_its_rule_stalls() {
    use ForwardingRule::*;
    // Planes 0 and 1 of site 4 stall, and hold about 15 of the 2,000 messages of one pair of homes in three for too long.
    let floor = create_traces(&[12, 13]).compute_floor();
    let get_fraction = |rule| floor.get_row(rule, false).missed_fractions[0];
    assert!((0.002..0.003).contains(&get_fraction(TwoRoutes)), "{floor}");
    assert_eq!(get_fraction(ThreePlanesCrossCopied), 0.0, "{floor}");

    let floor = create_traces(&[CLIENT_HOST]).compute_floor();
    let [without, with] =
        [false, true].map(|has_clients| floor.get_row(ThreePlanesCrossCopied, has_clients));
    assert!(without.missed_fractions[0] == 0.0 && with.missed_fractions[0] > 0.0, "{floor}");
    assert!((7_900..9_100).contains(&(without.latency.p50_ns / NS_PER_US)), "{floor}");
}

#[test]
fn damaged_recording_is_refused_with_the_file_and_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    write_recording(directory.path(), &[]);
    let read_error = || HostTraces::read(directory.path()).unwrap_err();
    let file = directory.path().join("host4.xz");
    let write_host = |slot_count, read_slot| {
        let create_cells = |sender| InboundCells {
            sender,
            read_slots: vec![read_slot; slot_count],
            arrivals_us: vec![0; slot_count],
        };
        let inbound = list_neighbors(4, true).into_iter().map(create_cells).collect();
        HostRecording { lateness_us: vec![0; slot_count], inbound }
            .write(directory.path(), 4)
            .unwrap();
    };
    for (slot_count, read_slot, expected_cause) in [
        (10, 0, "has 10 slots"),
        (3_500, 3_500, "read slot"),
        (3_500, -1, "are missing"),
        (0, 0, "0 bytes"),
    ] {
        write_host(slot_count, read_slot);
        assert!(
            read_error().path == file && read_error().cause.contains(expected_cause),
            "{}",
            read_error()
        );
    }
    std::fs::write(&file, "text").unwrap();
    assert_eq!(read_error().path, file);
}
