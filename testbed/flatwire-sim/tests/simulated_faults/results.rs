//! Queries on the result of a test scenario. Times count from the start of the replay.

use std::ops::Range;

use flatwire_model::FlowState;
use flatwire_replay::ObservationKind;
use flatwire_sim::SimulationResult;

use crate::grid::MS;

#[track_caller]
pub(crate) fn assert_no_missed_trip(result: &SimulationResult) {
    let trips = result.history.get_class("trip");
    assert!(trips.conforming_count > 0);
    assert_eq!(trips.missed_count, 0, "{:?}", result.history.missed_trips);
}

/// Asserts that the flow had unconfirmed messages, and that all were scheduled in `interval_ms`.
#[track_caller]
pub(crate) fn assert_outage_within(
    result: &SimulationResult,
    flow_index: u32,
    interval_ms: Range<u64>,
) {
    let times_ms = list_unconfirmed_times_ms(result, flow_index);
    let outage_ms = times_ms.first().zip(times_ms.last());
    println!("outage of flow {flow_index}: {outage_ms:?} ms");
    assert!(
        outage_ms.is_some() && times_ms.iter().all(|time_ms| interval_ms.contains(time_ms)),
        "{outage_ms:?}"
    );
}

/// Lists the scheduled times of the flow's messages that were not confirmed.
pub(crate) fn list_unconfirmed_times_ms(result: &SimulationResult, flow_index: u32) -> Vec<u64> {
    let mut is_confirmed = vec![false; result.scenario.messages.len()];
    for observation in &result.observations {
        if let ObservationKind::Confirmed { message_index, .. } = observation.kind {
            is_confirmed[message_index as usize] = true;
        }
    }
    (result.scenario.messages.iter().zip(is_confirmed))
        .filter(|(message, is_confirmed)| message.flow_index == flow_index && !is_confirmed)
        .map(|(message, _)| message.time_ns / MS)
        .collect()
}

/// Returns the last state that the flow's sender saw before each of `times_ms`.
pub(crate) fn get_states<const N: usize>(
    result: &SimulationResult,
    flow: u32,
    times_ms: [u64; N],
) -> [FlowState; N] {
    let changes =
        Vec::from_iter(result.observations.iter().filter_map(
            |observation| match observation.kind {
                ObservationKind::FlowState { flow_index, state } if flow_index == flow => Some((
                    observation.time_ns.saturating_sub(result.history.replay_start_ns) / MS,
                    state,
                )),
                _ => None,
            },
        ));
    println!("states of flow {flow}: {changes:?}");
    times_ms.map(|time_ms| {
        changes
            .iter()
            .rfind(|change| change.0 < time_ms)
            .map_or(FlowState::Protected, |change| change.1)
    })
}

/// Returns the time from `since_ms` to the first grant of a flow that was requested after it.
pub(crate) fn measure_admission_gap_ms(result: &SimulationResult, since_ms: u64) -> u64 {
    let since_ns = result.history.replay_start_ns + since_ms * MS;
    let grants = result
        .admissions
        .iter()
        .filter(|row| row.bound_us.is_some() && row.requested_ns > since_ns);
    let gap_ms =
        grants.map(|row| (row.decided_ns - since_ns) / MS).min().expect("no flow was granted");
    println!("admission resumed after {gap_ms} ms");
    gap_ms
}
