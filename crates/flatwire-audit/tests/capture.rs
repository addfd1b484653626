//! Plants one fault at a time in a correct capture.

use std::time::Duration;

use etherparse::PacketBuilder;
use flatwire_audit::capture::{CaptureReport, Schedule, Window, audit_capture, read_capture};
use pcap_file::pcap::{PcapPacket, PcapWriter};

const MS: u64 = 1_000_000;
const START_NS: u64 = 1_800_000_000_000 * MS;
const SCHEDULE: Schedule = Schedule { cell_bytes: 256, period_ns: 5 * MS, cells_per_slot: 2 };
const CELL_COUNT: u64 = 8_000;

/// The capture time and the Ethernet frame.
type Packet = (u64, Vec<u8>);

fn create_frame(port: u16, cell_index: u64, size_bytes: usize) -> Vec<u8> {
    let mut payload = cell_index.to_be_bytes().to_vec();
    payload.resize(size_bytes, 0);
    let mut frame = Vec::new();
    let builder = PacketBuilder::ethernet2([2; 6], [4; 6]).ipv4([10, 0, 0, 1], [10, 0, 0, 2], 64);
    builder.udp(port, port).write(&mut frame, &payload).unwrap();
    frame
}

/// Audits 20 s of cells, whose second half is the storm.
fn audit_packets(rate_error_ppm: u64, plant_fault: impl FnOnce(&mut Vec<Packet>)) -> CaptureReport {
    let mut packets = Vec::from_iter((0..CELL_COUNT).map(|index| {
        (START_NS + index / 2 * 5 * (MS + rate_error_ppm), create_frame(7000, index, 256))
    }));
    plant_fault(&mut packets);
    let mut writer = PcapWriter::new(Vec::new()).unwrap();
    for (time_ns, frame) in packets {
        let packet =
            PcapPacket::new(Duration::from_nanos(time_ns), frame.len() as u32, &frame[..60]);
        writer.write_packet(&packet.unwrap()).unwrap();
    }
    let windows = [(0, false), (10_000, true)].map(|(start_ms, is_storm)| {
        let start_ns = START_NS + start_ms * MS;
        Window { start_ns, end_ns: start_ns + 10_000 * MS, is_storm }
    });
    audit_capture(&read_capture(&writer.into_inner()[..]).unwrap(), &SCHEDULE, &windows)
}

#[test]
fn rate_error_is_fitted_up_to_200_ppm() {
    let report = audit_packets(190, |_| {});
    assert!(report.has_passed(), "{report}");
    assert!((report.rate_error_ppm - 190.0).abs() < 1.0);
    assert!(report.total.schedule_error.max_ns < 5_000);
    assert!(audit_packets(400, |_| {}).total.off_schedule_count > 0);
}

#[test]
fn late_cell_is_counted_in_its_window() {
    let report = audit_packets(0, |packets| packets[5_001].0 += 1_100_000);
    assert_eq!((report.calm.off_schedule_count, report.storm.off_schedule_count), (0, 1));
    assert!(report.has_only_cells() && !report.has_passed());
}

#[test]
fn other_packets_are_detected() {
    let wrong_size = audit_packets(0, |packets| packets[9].1 = create_frame(7000, 9, 255));
    let foreign = audit_packets(0, |packets| {
        packets.extend([(START_NS, create_frame(53, 0, 256)), (START_NS, vec![0; 60])]);
    });
    let repeated = audit_packets(0, |packets| packets.push(packets[9].clone()));
    assert_eq!(wrong_size.wrong_size_count, 1);
    assert_eq!(foreign.foreign_packet_count, 2);
    assert_eq!(repeated.repeated_cell_count, 1);
    let empty = audit_packets(0, Vec::clear);
    assert!([wrong_size, foreign, repeated, empty].iter().all(|report| !report.has_only_cells()));
}

#[test]
fn lower_rate_in_the_storm_is_detected() {
    let report = audit_packets(0, |packets| drop(packets.drain(5_000..5_060)));
    assert!(report.calm.has_scheduled_rate && !report.storm.has_scheduled_rate);
    assert_eq!((report.missing_cell_count, report.restart_count), (60, 0));
}

#[test]
fn restarted_sender_gets_a_new_fit() {
    let report = audit_packets(0, |packets| {
        packets.truncate(3_000);
        packets.extend_from_within(..);
        packets[3_000..].iter_mut().for_each(|packet| packet.0 += 12_002 * MS);
    });
    assert!(report.has_passed() && report.restart_count == 1, "{report}");
}

#[test]
fn text_file_is_an_error() {
    assert!(read_capture(&b"a,b,cell_bytes,period_us,cells_per_slot"[..]).is_err());
}
