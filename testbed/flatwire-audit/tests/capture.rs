//! Plants one fault at a time in a correct capture.

use std::ops::Range;
use std::time::Duration;

use etherparse::PacketBuilder;
use flatwire_audit::capture::{
    CaptureReport, Schedule, Window, audit_capture_with_outages, read_capture,
};
use pcap_file::DataLink;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapWriter};
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketBlock;
use pcap_file::pcapng::blocks::interface_description::InterfaceDescriptionBlock;

const MS: u64 = 1_000_000;
const START_NS: u64 = 1_800_000_000_000 * MS;
const SCHEDULE: Schedule = Schedule {
    cell_bytes: 256,
    period_ns: 5 * MS,
    cells_per_slot: 2,
    serialization_ns: 0,
    sender_address: None,
    inventory_address: None,
};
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

/// Creates 20 s of cells.
fn create_packets(rate_error_ppm: u64) -> Vec<Packet> {
    Vec::from_iter((0..CELL_COUNT).map(|index| {
        (START_NS + index / 2 * 5 * (MS + rate_error_ppm), create_frame(7000, index, 256))
    }))
}

fn write_pcap(datalink: DataLink, snapshot_bytes: usize, packets: &[Packet]) -> Vec<u8> {
    let header = PcapHeader { datalink, ..PcapHeader::default() };
    let mut writer = PcapWriter::with_header(Vec::new(), header).unwrap();
    for (time_ns, frame) in packets {
        let stored = &frame[..frame.len().min(snapshot_bytes)];
        let packet = PcapPacket::new(Duration::from_nanos(*time_ns), frame.len() as u32, stored);
        writer.write_packet(&packet.unwrap()).unwrap();
    }
    writer.into_inner()
}

/// Audits a file of 20 s, whose second half is the storm.
fn audit_file(file: &[u8], outages_ns: Option<&[Range<u64>]>) -> CaptureReport {
    let windows = [(0, false), (10_000, true)].map(|(start_ms, is_storm)| {
        let start_ns = START_NS + start_ms * MS;
        Window { start_ns, end_ns: start_ns + 10_000 * MS, is_storm }
    });
    audit_capture_with_outages(&read_capture(file).unwrap().0, &SCHEDULE, &windows, outages_ns).0
}

fn audit_packets(rate_error_ppm: u64, plant_fault: impl FnOnce(&mut Vec<Packet>)) -> CaptureReport {
    let mut packets = create_packets(rate_error_ppm);
    plant_fault(&mut packets);
    audit_file(&write_pcap(DataLink::ETHERNET, 60, &packets), None)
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
fn each_cell_of_a_long_slot_is_due_at_its_time_on_the_line() {
    let schedule =
        Schedule { period_ns: 20 * MS, cells_per_slot: 8, serialization_ns: 16 * MS, ..SCHEDULE };
    let count_off_schedule_cells = |spacing_us: u64, delay_us: u64| {
        let mut packets = Vec::from_iter((0..800).map(|index| {
            let time_ns = START_NS + index / 8 * 20 * MS + index % 8 * spacing_us * 1_000;
            (time_ns, create_frame(7000, index, 256))
        }));
        packets[407].0 += delay_us * 1_000;
        let capture = read_capture(&write_pcap(DataLink::ETHERNET, 60, &packets)[..]).unwrap().0;
        audit_capture_with_outages(&capture, &schedule, &[], None).0.total.off_schedule_count
    };
    // Behind the declared line, on a faster one, and ahead of it.
    for spacing_us in [2_000, 500, 0] {
        let counts = [0, 990, 1_010].map(|delay_us| count_off_schedule_cells(spacing_us, delay_us));
        assert_eq!(counts, [0, 0, 1], "spacing_us = {spacing_us}");
    }
    assert!(count_off_schedule_cells(2_400, 0) >= 100, "a slower line must fail");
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
        packets[3_000..].iter_mut().for_each(|packet| packet.0 += 12_502 * MS);
    });
    assert!(report.has_passed() && report.restart_count == 1, "{report}");
}

#[test]
fn text_file_is_an_error() {
    assert!(read_capture(&b"a,b,cell_bytes,period_us,cells_per_slot"[..]).is_err());
}

#[test]
fn silence_fails_unless_an_outage_of_the_sender_covers_it() {
    // (the silent interval, the outage, whether the capture passes), in milliseconds.
    for (silence_ms, outage_ms, expected) in [
        (10_000..20_000, None, false),
        (0..10_000, None, false),
        (0..20_000, None, false),
        (12_000..12_050, None, false),
        (19_950..20_000, None, false),
        (12_000..12_010, None, true),
        (10_000..20_000, Some(9_999..99_000), true),
        (0..20_000, Some(0..99_000), true),
        (12_000..13_500, Some(11_990..13_000), true),
        (12_000..13_000, Some(12_050..13_000), false),
        (12_000..12_050, Some(3_000..4_000), false),
        (10_000..20_000, Some(9_999..11_000), false),
    ] {
        let convert_to_ns =
            |range_ms: &Range<u64>| START_NS + range_ms.start * MS..START_NS + range_ms.end * MS;
        let mut packets = create_packets(0);
        packets.retain(|(time_ns, _)| !convert_to_ns(&silence_ms).contains(time_ns));
        let outages_ns = Vec::from_iter(outage_ms.iter().map(convert_to_ns));
        let report = audit_file(&write_pcap(DataLink::ETHERNET, 60, &packets), Some(&outages_ns));
        assert_eq!(report.has_passed(), expected, "{silence_ms:?}, {outage_ms:?}: {report}");
        assert_eq!(report.silence_count, u64::from(!expected), "{silence_ms:?}: {report}");
    }
}

#[test]
fn restart_does_not_excuse_a_silent_storm() {
    let report = audit_packets(0, |packets| {
        packets.truncate(4_000);
        packets.extend_from_within(..);
        packets[4_000..].iter_mut().for_each(|packet| packet.0 += 20_000 * MS);
    });
    assert!(!report.has_passed() && report.restart_count == 1, "{report}");
}

fn write_pcapng(packets: &[Packet]) -> Vec<u8> {
    let mut writer = PcapNgWriter::new(Vec::new()).unwrap();
    let interface =
        InterfaceDescriptionBlock { linktype: DataLink::ETHERNET, snaplen: 0, options: Vec::new() };
    writer.write_pcapng_block(interface).unwrap();
    for (time_ns, frame) in packets {
        let block = EnhancedPacketBlock {
            interface_id: 0,
            timestamp: Duration::from_nanos(*time_ns),
            original_len: frame.len() as u32,
            data: frame.into(),
            options: Vec::new(),
        };
        writer.write_pcapng_block(block).unwrap();
    }
    writer.into_inner()
}

#[test]
fn every_file_format_gives_the_same_cells() {
    const ETHERNET_HEADER_BYTES: usize = 14;
    let packets = create_packets(0);
    let convert_frames = |link_type: u32, header: &[u8], trailer: &[u8]| {
        let packets = packets.iter().map(|(time_ns, frame)| {
            (*time_ns, [header, &frame[ETHERNET_HEADER_BYTES..], trailer].concat())
        });
        write_pcap(link_type.into(), usize::MAX, &Vec::from_iter(packets))
    };
    let ethernet_header = &packets[0].1[..ETHERNET_HEADER_BYTES];
    let expected = read_capture(&convert_frames(1, ethernet_header, &[])[..]).unwrap().0;
    assert_eq!(expected.cells.len() as u64, CELL_COUNT);
    for (name, file) in [
        ("pcapng", write_pcapng(&packets)),
        ("SLL", convert_frames(113, &[&[0; 14][..], &[8, 0]].concat(), &[])),
        ("SLL2", convert_frames(276, &[&[8, 0][..], &[0; 18]].concat(), &[])),
        ("raw IP", convert_frames(101, &[], &[])),
        ("declared FCS", convert_frames(0x2400_0001, ethernet_header, &[0xFF; 4])),
        ("undeclared FCS", convert_frames(1, ethernet_header, &[0xFF; 4])),
    ] {
        let (capture, reverse) = read_capture(&file[..]).unwrap();
        assert!(capture.cells == expected.cells && reverse.is_none(), "{name}");
        let truncated = audit_file(&file[..file.len() - 7], None);
        assert!(truncated.has_passed() && truncated.is_truncated, "{name}: {truncated}");
        assert_eq!(truncated.total.cell_count, CELL_COUNT - 1, "{name}");
    }
}

#[test]
fn opposite_direction_is_separated_and_a_stray_reply_is_foreign() {
    for (reply_count, expected) in [(CELL_COUNT as usize, (true, 0)), (3, (false, 3))] {
        let mut packets = create_packets(0);
        packets.extend_from_within(..reply_count);
        // Swaps the IPv4 addresses.
        packets[CELL_COUNT as usize..]
            .iter_mut()
            .for_each(|packet| packet.1[26..34].rotate_left(4));
        let (capture, reverse) =
            read_capture(&write_pcap(DataLink::ETHERNET, 60, &packets)[..]).unwrap();
        assert_eq!((reverse.is_some(), capture.foreign_packet_count), expected);
    }
}

#[test]
fn restart_does_not_excuse_a_silence_that_the_recorded_outages_lack() {
    let mut packets = create_packets(0);
    packets.truncate(3_900);
    packets.extend_from_within(..);
    packets[3_900..].iter_mut().for_each(|packet| packet.0 += 10_250 * MS);
    let file = write_pcap(DataLink::ETHERNET, 60, &packets);
    assert!(audit_file(&file, None).has_passed());
    assert_eq!(audit_file(&file, Some(&[])).max_silence_ns, 500 * MS);
}

#[test]
fn opposite_direction_shows_that_the_capture_outlasted_a_sender() {
    let mut packets = create_packets(0);
    packets.extend_from_within(..2_000);
    packets[CELL_COUNT as usize..].iter_mut().for_each(|packet| packet.1[26..34].rotate_left(4));
    let (running, crashed) =
        read_capture(&write_pcap(DataLink::ETHERNET, 60, &packets)[..]).unwrap();
    let crashed = crashed.unwrap();
    let outages_ns = Vec::from_iter(std::iter::once(START_NS + 4_996 * MS..u64::MAX));
    let has_passed = |capture, outages_ns| {
        audit_capture_with_outages(capture, &SCHEDULE, &[], Some(outages_ns)).0.has_passed()
    };
    assert!(has_passed(&running, &[]) && has_passed(&crashed, &outages_ns));
    assert!(!has_passed(&crashed, &[]));
    let [running_mismatch, crashed_mismatch] =
        [&running, &crashed].map(|capture| capture.compute_mismatch(&SCHEDULE, &outages_ns));
    assert!(crashed_mismatch < 0.01 && running_mismatch > 1.0);
}
