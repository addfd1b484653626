//! Tells the refusals that other schedules could avoid from those that the topology causes.

use std::sync::{Arc, LazyLock};

use flatwire_model::{FlowClass, Network};
use rayon::prelude::*;

use super::ForecastFlow;
use super::replay::Outcome;
use super::slots::{MAX_SLOT_BYTES, PERIODS_US, create_schedule};
use crate::ledger::Ledger;
use crate::search::search_placement;
use crate::topology::Outages;

/// Counts the refused trips, and all refused flows, that an idle network of fast links would admit.
pub(super) fn count_avoidable_refusals(
    network: &Network,
    forecast: &[ForecastFlow],
    outcomes: &[Outcome],
) -> (usize, usize) {
    let classes: Vec<_> = iter_avoidable_refusals(network, forecast, outcomes).collect();
    (classes.iter().filter(|&&class| class == FlowClass::Trip).count(), classes.len())
}

/// Returns whether [`count_avoidable_refusals`] would count any.
pub(super) fn has_avoidable_refusal(
    network: &Network,
    forecast: &[ForecastFlow],
    outcomes: &[Outcome],
) -> bool {
    iter_avoidable_refusals(network, forecast, outcomes).any(|_| true)
}

fn iter_avoidable_refusals(
    network: &Network,
    forecast: &[ForecastFlow],
    outcomes: &[Outcome],
) -> impl ParallelIterator<Item = FlowClass> {
    let fast_ledger = LazyLock::new(|| {
        let mut network = network.clone();
        for link in &mut network.links {
            link.schedules = [create_schedule(PERIODS_US[0], MAX_SLOT_BYTES); 2];
            link.capacity_bps = u64::MAX;
        }
        Ledger::new(Arc::new(network))
    });
    (forecast.par_iter().zip(outcomes))
        .filter(move |(flow, outcome)| {
            outcome.is_err()
                && search_placement(&fast_ledger, &Outages::default(), &flow.spec).is_some()
        })
        .map(|(flow, _)| flow.spec.class)
}
