//! Compares the age that each delivery states with the true one.

use std::collections::HashMap;

use flatwire_audit::Quantiles;
use flatwire_replay::{Observation, ObservationKind};
use flatwire_report::Check;

/// Iterates over the true and the carried age of each delivery. `observations` are in time order.
pub(crate) fn iter_delivery_ages_ns(
    observations: &[Observation],
) -> impl Iterator<Item = [u64; 2]> {
    let mut offers_ns = HashMap::new();
    observations.iter().filter_map(move |&Observation { time_ns, ref kind }| match *kind {
        ObservationKind::Offered { sequence: Some(sequence), .. } => {
            offers_ns.insert(sequence, time_ns);
            None
        }
        ObservationKind::Delivered { sequence, age_ns, .. } => {
            Some([time_ns - offers_ns.get(&sequence)?, age_ns])
        }
        _ => None,
    })
}

/// An age is an upper bound only while every clock keeps its drift limit.
pub(crate) fn check_carried_ages(observations: &[Observation], has_excess_drift: bool) -> Check {
    let ages_ns = Vec::from_iter(iter_delivery_ages_ns(observations));
    let (has_passed, detail) = match ages_ns
        .iter()
        .find(|[true_ns, carried_ns]| carried_ns < true_ns)
    {
        _ if has_excess_drift => (true, "not checked: a clock exceeded its drift limit".to_owned()),
        Some([true_ns, carried_ns]) => {
            (false, format!("a delivery after {true_ns} ns stated an age of {carried_ns} ns"))
        }
        None => {
            let excesses_ns = ages_ns.iter().map(|[true_ns, carried_ns]| carried_ns - true_ns);
            (true, format!("overstated by {}", Quantiles::from_iter(excesses_ns)))
        }
    };
    Check { name: "carried ages".to_owned(), has_passed, detail }
}
