//! Publishers in virtual time, against the client library's policer.

use flatwire_model::{Profile, Protocol};

use super::*;
use crate::config::FlowOverrides;
use crate::goose::frame::parse_frame;
use crate::goose::frame::tests::build_frame;

const FAST_REPEAT_OFFSETS_MS: [u64; 8] = [0, 1, 2, 4, 8, 16, 32, 64];
const USUAL_REPEAT_OFFSETS_MS: [u64; 4] = [0, 4, 8, 32];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Frame {
    time_us: u64,
    publisher: u8,
    reference: u8,
    state: u8,
    repeat: u8,
}

/// Returns the frames of publisher 1's control block, whose state changes at `change_times_ms`.
fn publish_states(reference: u8, change_times_ms: &[u64], offsets_ms: &[u64]) -> Vec<Frame> {
    let mut frames = Vec::new();
    for (index, start_ms) in change_times_ms.iter().enumerate() {
        let end_ms = change_times_ms.get(index + 1).copied().unwrap_or(u64::MAX);
        let times_ms = offsets_ms.iter().map(|offset_ms| start_ms + offset_ms);
        for (time_ms, repeat) in times_ms.take_while(|time_ms| *time_ms < end_ms).zip(0..) {
            let (time_us, state) = (time_ms * 1_000, index as u8);
            frames.push(Frame { time_us, publisher: 1, reference, state, repeat });
        }
    }
    frames
}

/// Returns the frames that are not sent on a flow with a burst of 8 and a rate of 100 for each of `device_count` devices.
fn find_dropped_frames(device_count: u32, frames: Vec<Frame>) -> Vec<Frame> {
    find_drops_on_flow(device_count, 8 * device_count, 100 * device_count, frames)
}

fn find_drops_with_profile(device_count: u32, frames: Vec<Frame>) -> Vec<Frame> {
    let flow =
        FlowOverrides::default().apply(Profile::Goose, Protocol::Goose, device_count, &[]).unwrap();
    find_drops_on_flow(
        device_count,
        flow.burst_messages,
        flow.peak_messages_per_second as u32,
        frames,
    )
}

fn find_drops_on_flow(
    device_count: u32,
    burst_messages: u32,
    messages_per_second: u32,
    mut frames: Vec<Frame>,
) -> Vec<Frame> {
    let interval_ns = NS_PER_S / u64::from(messages_per_second);
    let contract = Contract { burst_messages, interval_ns };
    let mut policer = TokenBucket::new(burst_messages, interval_ns, 0);
    let mut scheduler = Scheduler::new(device_count as usize);
    frames.sort();
    frames.retain(|&Frame { time_us, publisher, reference, state, repeat }| {
        let summary = parse_frame(&build_frame(publisher, reference, state, repeat)).unwrap();
        let mut is_sent = false;
        let _ = scheduler.submit_frame(Duration::from_micros(time_us), contract, summary, || {
            is_sent = policer.get_conforming_ns() <= time_us * 1_000;
            is_sent.then(|| policer.take_token(time_us * 1_000)).is_some()
        });
        !is_sent
    });
    frames
}

#[test]
fn publisher_within_the_profile_keeps_every_repeat() {
    for offsets_ms in [&FAST_REPEAT_OFFSETS_MS[..], &USUAL_REPEAT_OFFSETS_MS] {
        assert_eq!(find_dropped_frames(1, publish_states(0, &[0, 500, 1_000], offsets_ms)), []);
    }
}

#[test]
fn repeats_never_take_the_token_of_a_new_state() {
    for offsets_ms in [&FAST_REPEAT_OFFSETS_MS[..], &USUAL_REPEAT_OFFSETS_MS] {
        for (block_count, stagger_ms) in [(1, 0), (2, 0), (2, 9), (3, 0), (3, 3), (3, 9)] {
            let frames = (0..block_count).flat_map(|reference| {
                let start_ms = 1_000 + u64::from(reference) * stagger_ms;
                publish_states(reference, &[0, start_ms, start_ms + 20, start_ms + 40], offsets_ms)
            });
            let mut dropped = find_dropped_frames(1, frames.collect());
            dropped.retain(|frame| frame.repeat == 0);
            assert_eq!(dropped, [], "{block_count} control blocks, {stagger_ms} ms apart");
        }
    }
}

#[test]
fn storm_costs_another_publisher_no_frame_and_keeps_the_unused_rate() {
    // The storm repeats one state, or changes its state in each frame.
    for state_step in [0, 1] {
        for device_count in [1, 2, 8] {
            let storm = (0..10_000u64).map(|index| Frame {
                time_us: index * 500,
                publisher: 2,
                reference: 0,
                state: (index * state_step) as u8,
                repeat: 1,
            });
            let change_times_ms: Vec<u64> = (0..30).map(|index| 101 + index * 133).collect();
            let trips = publish_states(0, &change_times_ms, &USUAL_REPEAT_OFFSETS_MS);
            let dropped = find_dropped_frames(device_count, storm.chain(trips).collect());
            assert_eq!(dropped.iter().find(|frame| frame.publisher == 1), None);
            assert!(10_000 - dropped.len() > 300 * device_count as usize);
        }
    }
}

#[test]
fn new_state_of_a_storming_control_block_is_sent() {
    let storm = (0..2_000u64).map(|index| Frame {
        time_us: index * 500,
        publisher: 1,
        reference: 0,
        state: (index / 77) as u8,
        repeat: (index % 77) as u8,
    });
    let dropped = find_dropped_frames(1, storm.collect());
    assert_eq!(dropped.iter().find(|frame| frame.repeat == 0), None);
}

/// Returns `state_count` new states of each of publisher 1's control blocks, all at one time.
fn publish_simultaneous_states(block_count: u8, state_count: u8) -> impl Iterator<Item = Frame> {
    (0..block_count).flat_map(move |reference| {
        let frame = Frame { time_us: 1_000_100, publisher: 1, reference, state: 0, repeat: 0 };
        (0..state_count).map(move |state| Frame { state, ..frame })
    })
}

#[test]
fn storm_leaves_every_other_control_block_its_whole_share() {
    for device_count in [2, 4, 5, 8, 32] {
        let frame = Frame { time_us: 0, publisher: 2, reference: 0, state: 0, repeat: 1 };
        let storm = (0..4_000).map(|index| Frame { time_us: index * 500, ..frame });
        let frames = storm.chain(publish_simultaneous_states(device_count - 1, 8));
        let dropped = find_dropped_frames(device_count.into(), frames.collect());
        assert_eq!(dropped.iter().find(|frame| frame.publisher == 1), None, "{device_count}");
    }
}

#[test]
fn default_profile_keeps_every_repeat_with_a_min_time_of_2_ms() {
    let offsets_ms = [0, 2, 4, 8, 16, 32, 64, 128, 256];
    for (device_count, change_times_ms) in [
        (1, &[1_000, 1_010, 1_020, 1_030][..]),
        (1, &Vec::from_iter((1_000..3_000).step_by(20))),
        (2, &[1_000, 1_020, 1_040]),
        (32, &[1_000, 1_020, 1_040]),
    ] {
        let frames = (0..device_count)
            .flat_map(|reference| publish_states(reference, change_times_ms, &offsets_ms));
        let dropped = find_drops_with_profile(device_count.into(), frames.collect());
        assert_eq!(dropped, [], "{device_count} devices, {change_times_ms:?}");
    }
    for device_count in [8, 32] {
        let frames = publish_states(0, &[1_000, 1_020, 1_040], &offsets_ms);
        assert_eq!(find_drops_with_profile(device_count, frames), []);
    }
}

#[test]
fn each_control_block_has_a_burst_of_four_or_its_heartbeats_raise_an_alarm() {
    let contract = Contract { burst_messages: 8, interval_ns: NS_PER_S / 100 };
    let mut scheduler = Scheduler::new(1);
    for block_count in 1..=8 {
        let summary = parse_frame(&build_frame(1, block_count, 0, 0)).unwrap();
        for _ in 0..2 {
            let time = Duration::from_secs(block_count.into());
            assert_eq!(scheduler.submit_frame(time, contract, summary, || true), Ok(()));
        }
        let count_drops = |device_count| {
            let frames = publish_simultaneous_states(block_count, 4).collect();
            find_drops_with_profile(device_count, frames).len()
        };
        assert_eq!(scheduler.poll_excess_block_count(contract).is_some(), block_count > 2);
        assert_eq!(scheduler.poll_excess_block_count(contract), None);
        assert_eq!((count_drops(1) > 0, count_drops(block_count.into())), (block_count > 2, 0));
    }
}

/// The flow is admitted before the gateway has heard a control block, and an address can carry any number.
#[test]
#[should_panic = "known issue C10"]
fn control_blocks_that_the_file_does_not_count_keep_their_simultaneous_states() {
    let frames = publish_simultaneous_states(3, 4).collect();
    assert!(find_drops_with_profile(1, frames).is_empty(), "known issue C10");
}

#[test]
fn service_of_a_shared_flow_takes_no_token_beyond_its_contract() {
    let contract = Contract { burst_messages: 4, interval_ns: NS_PER_S / 100 };
    let (mut scheduler, mut sent_count) = (Scheduler::new(1), 0);
    scheduler.is_shared = true;
    for (reference, state) in (0..8).flat_map(|reference| [(reference, 0), (reference, 1)]) {
        let summary = parse_frame(&build_frame(1, reference, state, 0)).unwrap();
        let _ = scheduler.submit_frame(Duration::from_secs(1), contract, summary, || {
            sent_count += 1;
            true
        });
    }
    assert_eq!(sent_count, contract.burst_messages);
}

#[test]
fn contract_from_a_min_time_keeps_every_repeat_of_states_20_ms_apart() {
    for min_time_ms in [1, 2, 3, 4, 5, 10, 20, 100] {
        let offsets_ms =
            Vec::from_iter([0].into_iter().chain((0..8).map(|index| min_time_ms << index)));
        let frames = publish_states(0, &Vec::from_iter((0..200).step_by(20)), &offsets_ms);
        let (burst, rate) = flatwire_model::compute_goose_traffic(min_time_ms as f64);
        assert_eq!(find_drops_on_flow(1, burst, rate, frames), [], "{min_time_ms} ms");
    }
}
