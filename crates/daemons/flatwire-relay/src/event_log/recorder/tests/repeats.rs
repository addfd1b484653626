use super::*;

fn build_frame(control_block: u8, state: u8, repeat: u32, is_simulated: bool) -> Vec<u8> {
    let header = [0x88, 0xb8, 0, 3, 0, 0, 0, 0, 0, 0, 0x61, 15, 0x80, 1, control_block];
    let fields = [0x85, 1, state, 0x87, 1, is_simulated.into(), 0x86, 4];
    [&[1; 12][..], &header, &fields, &repeat.to_be_bytes()].concat()
}

#[test]
fn ten_control_blocks_have_few_rows_in_an_hour_and_each_frame_is_counted() {
    let mut recorder = create_recorder();
    for second in 0..3_600 {
        let now_ns = u64::from(second) * NS_PER_S;
        for block in 0..10 {
            let frame = build_frame(block, 1, second, false);
            carry_message(
                &mut recorder,
                now_ns,
                u64::from(10 * second + u32::from(block)),
                &frame,
                true,
            );
        }
        recorder.expire_trips(now_ns, &Arc::default());
    }
    recorder.record_stop();
    let rows = take_rows(&recorder, EventStream::Trips);
    // Each block has three events, for its first frame and for each 10 minutes.
    assert_eq!(rows.len(), 10 * 3 * 7);
    let counts = rows.iter().map(|row| row.repeat_count.unwrap_or(1));
    assert_eq!((counts.sum::<u32>(), recorder.trip_counters.delivered_count), (3 * 36_000, 36_000));
}

#[test]
fn new_state_its_first_delivery_and_a_simulated_frame_have_their_rows() {
    let mut recorder = create_recorder();
    let frames = [
        (1, 0, false, true),
        (1, 1, false, true),
        (1, 0, true, true),
        (1, 2, false, true),
        (2, 0, false, false),
        (2, 1, false, true),
        (2, 2, false, true),
    ];
    for (sequence, (state, repeat, is_simulated, is_delivered)) in (0..).zip(frames) {
        carry_message(
            &mut recorder,
            0,
            sequence,
            &build_frame(1, state, repeat, is_simulated),
            is_delivered,
        );
    }
    let rows = take_rows(&recorder, EventStream::Trips);
    let rows = rows.iter().filter(|row| row.event == EventKind::Delivered);
    assert_eq!(
        Vec::from_iter(rows.map(|row| (
            row.sequence.unwrap(),
            row.is_simulated.unwrap(),
            row.repeat_count
        ))),
        [(0, false, None), (2, true, None), (3, false, Some(2)), (5, false, Some(1))]
    );
}

#[test]
fn long_outage_has_few_rows_and_the_console_counts_its_state_once() {
    let mut recorder = create_recorder();
    for repeat in 0..100 {
        carry_message(&mut recorder, 0, repeat.into(), &build_frame(1, 1, repeat, false), false);
    }
    recorder.record_stop();
    assert_eq!(recorder.list_failed_flows(0)[0].failed_count, 1);
    // The relay is both the ingress and the egress.
    assert_eq!(recorder.trip_counters.not_delivered_count, 2);
    let rows = take_rows(&recorder, EventStream::Trips);
    let counts = rows
        .iter()
        .filter(|row| row.event == EventKind::NotDelivered)
        .map(|row| row.repeat_count.unwrap_or(1));
    // The relay is both the ingress and the egress, so the first 8 frames have two rows each.
    assert_eq!((counts.clone().count(), counts.sum::<u32>()), (17, 16 + 92));
}

#[test]
fn failed_repeats_of_a_delivered_state_are_no_failed_trips_also_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let (mut recorder, guard) = start_stored_recorder(directory.path());
    for repeat in 0..40 {
        let frame = build_frame(1, 1, repeat, false);
        carry_message(&mut recorder, 0, repeat.into(), &frame, repeat == 0);
    }
    let (payload, rejection) = (build_frame(1, 1, 40, false).into(), Rejection::NoRoute);
    let report = ClientRequest::ReportRejection { flow: FLOW, origin_ns: 0, payload, rejection };
    recorder.handle_request(0, SENDER, &report);
    assert_eq!(count_outcomes(&mut recorder), ([1, 0, 0, 0], 0));
    assert_eq!(recorder.list_failed_flows(0), []);
    recorder.record_stop();
    drop(guard);

    let (recorder, _guard) = start_stored_recorder(directory.path());
    assert_eq!((recorder.list_failed_flows(0), recorder.has_failure_gap(0)), (vec![], false));
}
