//! Bulk records: they fill the padding, in equal turns, and change nothing else.

use std::collections::BTreeMap;

use flatwire_model::envelope::{EXTENSION_FLAG, read_fragment_sequence, read_leg_and_index};
use flatwire_model::*;
use flatwire_proto::ForwarderCommand;

use crate::harness::*;

const FRAGMENT_COUNT: u8 = 6;
const BODY_BYTES: usize = 282;
const LINE: [usize; 5] = [0, 1, 2, 3, 4];

/// Sends the fragments of one packet of `flow` along `relays`.
fn send_packet(harness: &mut Harness, relays: &[usize], flow: u64, sequence: u64) {
    for index in 0..FRAGMENT_COUNT {
        let fields = (flow * 2 * EXTENSION_FLAG) | EXTENSION_FLAG;
        let header = [&fields.to_be_bytes()[1..], &sequence.to_be_bytes()[1..], &[index << 1]];
        let body =
            header.concat().into_iter().chain([index; BODY_BYTES]).take(BODY_BYTES).collect();
        let path = relays.windows(2).map(|pair| harness.get_port(pair[0], pair[1])).collect();
        harness
            .send_command(relays[0], ForwarderCommand::Send(OutboundRecord::Bulk { path, body }));
    }
}

/// Returns the number of complete packets of each flow at the end of the line, and of the other packets.
fn count_packets(harness: &Harness) -> (BTreeMap<u64, usize>, usize) {
    let mut fragment_counts = BTreeMap::<_, u8>::new();
    for body in &harness.nodes[4].bulk_records {
        let (flow, index_byte) = read_leg_and_index(body).unwrap();
        assert_eq!((body.len(), body.last().map(|index| index << 1)), (BODY_BYTES, index_byte));
        *fragment_counts.entry((flow, read_fragment_sequence(body))).or_default() += 1;
    }
    let (mut packet_counts, mut incomplete_count) = (BTreeMap::new(), 0);
    for ((flow, _), fragment_count) in fragment_counts {
        *packet_counts.entry(flow).or_default() += usize::from(fragment_count == FRAGMENT_COUNT);
        incomplete_count += usize::from(fragment_count != FRAGMENT_COUNT);
    }
    (packet_counts, incomplete_count)
}

#[test]
fn saturating_bulk_flows_change_no_delay_of_a_record_a_copy_or_control_traffic() {
    let run_load = |has_bulk: bool| {
        let mut harness = Harness::connect_line(LINE.len());
        [(0, 1), (2, 3)].into_iter().for_each(|(a, b)| harness.get_channel(a, b).loss_rate = 0.01);
        let mut control_counts = Vec::new();
        for tag in 0..1_500 {
            if has_bulk {
                send_packet(&mut harness, &LINE, tag % 3, tag);
                send_packet(&mut harness, &LINE[2..], 3, tag);
            }
            if tag % 5 == 0 {
                let (egress, priority) = (RelayId(4), CopyPriority::Trip);
                let header = CopyHeader { egress, priority, flood_egress: Some(egress) };
                harness.send_record(&LINE, 4 * MS, tag, 16 + tag as usize % 280);
                harness.send_copy(header, 40, harness.create_body(tag + 1, 200));
                harness.send_control(&LINE, ControlPriority::Telemetry, &[7; 300]);
            }
            harness.run_for(MS);
            control_counts.push(harness.nodes[4].control_records.len());
        }
        let node = &harness.nodes[4];
        assert_eq!(node.bulk_records.len() > 1_000, has_bulk);
        assert!(node.deliveries.len() > 550 && node.control_records.len() > 290);
        let ages = node.deliveries.iter().map(|delivery| (delivery.tag, delivery.true_age_ns));
        let ages = Vec::from_iter(ages);
        let capture = harness.get_channel(2, 3).capture.iter();
        let cells = Vec::from_iter(capture.map(|(sent_ns, cell)| (*sent_ns, cell.len())));
        (ages, control_counts, cells, harness.get_statistics(2, 3))
    };
    assert!(run_load(true) == run_load(false));
}

#[test]
fn flows_share_the_padding_equally_whatever_they_offer_and_lose_only_whole_packets() {
    let mut harness = Harness::connect_line(LINE.len());
    for time_ms in 0..4_000 {
        for (flow, first_relay, interval_ms) in [(1, 0, 1), (2, 2, 3), (3, 3, 8), (4, 1, 100)] {
            if time_ms % interval_ms == 0 {
                send_packet(&mut harness, &LINE[first_relay..], flow, time_ms);
            }
        }
        harness.run_for(MS);
    }
    let received_bytes = harness.nodes[4].bulk_records.len() * BODY_BYTES;
    let padding_bytes = 4_000 * Schedule::default().slot_payload_bytes() as usize;
    assert!(received_bytes * 100 / padding_bytes >= 97, "{received_bytes} of {padding_bytes}");
    let (counts, _) = count_packets(&harness);
    assert!([1, 2].iter().all(|flow| counts[flow].abs_diff(counts[&3]) < 10), "{counts:?}");
    harness.run_for(1_000 * MS);
    let (counts, incomplete_count) = count_packets(&harness);
    assert_eq!((counts[&4], incomplete_count), (40, 0));
}

#[test]
fn lost_cells_lose_no_bulk_record() {
    let mut harness = Harness::connect_line(LINE.len());
    (0..4).for_each(|relay| harness.get_channel(relay, relay + 1).loss_rate = 0.01);
    for sequence in 0..300 {
        send_packet(&mut harness, &LINE, 1, sequence);
        harness.run_for(5 * MS);
    }
    harness.run_for(200 * MS);
    assert!(harness.get_statistics(4, 3).lost_cells > 5);
    assert_eq!(count_packets(&harness), (BTreeMap::from([(1, 300)]), 0));
}
