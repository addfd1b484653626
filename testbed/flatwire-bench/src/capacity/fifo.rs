//! FIFO queues with one message per cell, as in NetCamo.
//!
//! Each link has a delay cap, so that an admission cannot break an earlier bound. A flow's burst
//! grows by the caps upstream, and a link admits bursts for as long as it clears them within its
//! cap. The caps are tuned with knowledge of the whole offered load.

use flatwire_model::{DirectedLinkId, Route};
use rayon::prelude::*;

use crate::capacity::instance::{Instance, Request};
use crate::capacity::links::{CellLinks, UNPACKED_CELL_BYTES};

/// Returns the most flows admitted over all cell sizes and cap assignments.
pub(crate) fn count_fifo_flows(instance: &Instance) -> usize {
    let count_for_size = |cell_bytes| {
        let links = CellLinks::new(instance, cell_bytes, false);
        let mut best_count = 0;
        for exponent in [0.5, 0.75, 1.0] {
            for scale_ms in [0.125, 0.25, 0.5, 0.75, 1.0, 1.5] {
                for max_ms in [3.0, 5.0, 7.0, 9.0, 12.0, 16.0, 20.0, 24.0] {
                    let caps_ns = fit_caps_ns(instance, &links, exponent, scale_ms, max_ms);
                    best_count = admit_flows(instance, &links, &caps_ns).len().max(best_count);
                }
            }
        }
        best_count
    };
    UNPACKED_CELL_BYTES.into_par_iter().map(count_for_size).max().unwrap_or_default()
}

/// Returns caps that grow with the time that each link needs for its whole offered load.
pub(crate) fn fit_caps_ns(
    instance: &Instance,
    links: &CellLinks,
    exponent: f64,
    scale_ms: f64,
    max_ms: f64,
) -> Vec<f64> {
    let compute_cap_ns = |(bytes, cell_rate): (&f64, &f64)| {
        let offered_ms = bytes / 100.0 / cell_rate / 1e6;
        1e6 * (scale_ms * offered_ms.powf(exponent)).clamp(0.25, max_ms)
    };
    instance.offered_bytes.iter().zip(&links.cell_rates).map(compute_cap_ns).collect()
}

/// Returns the most flows admitted with one cap for all leased links and one for all others.
pub(crate) fn count_uniform_fifo_flows(instance: &Instance) -> usize {
    let count_for_size = |cell_bytes| {
        let links = CellLinks::new(instance, cell_bytes, false);
        let mut best_count = 0;
        for site_ms in [0.25, 0.5, 1.0] {
            for leased_ms in (1..=24).map(f64::from) {
                let directions = (0..links.cell_rates.len()).map(DirectedLinkId::from_index);
                let caps_ns = directions
                    .map(|id| 1e6 * if instance.is_leased(id) { leased_ms } else { site_ms });
                best_count = admit_flows(instance, &links, &caps_ns.collect::<Vec<_>>())
                    .len()
                    .max(best_count);
            }
        }
        best_count
    };
    UNPACKED_CELL_BYTES.into_par_iter().map(count_for_size).max().unwrap_or_default()
}

/// Returns the admitted requests.
pub(crate) fn admit_flows<'a>(
    instance: &'a Instance,
    links: &CellLinks,
    caps_ns: &[f64],
) -> Vec<&'a Request> {
    // Each queue starts with the cell that is being sent.
    let mut queued_cells = vec![1.0; caps_ns.len()];
    let mut bookings = Vec::new();
    let mut admitted = Vec::new();
    for request in &instance.requests {
        bookings.clear();
        let mut fit_route = |route: &Route| {
            let mut delay_ns = 0.0;
            route.iter_hops().map(|hop| hop.direction.to_index()).all(|index| {
                let message_count = request.traffic.count_records(delay_ns as u64) as f64;
                let cell_count = message_count * links.count_message_cells(request);
                bookings.push((index, cell_count));
                delay_ns += caps_ns[index];
                let supply =
                    request.get_usable_fraction() * links.cell_rates[index] * caps_ns[index];
                queued_cells[index] + cell_count <= supply
            }) && delay_ns as u64 <= links.fixed_delays.compute_slack_ns(request, route)
        };
        if request.candidates[0].routes.iter().all(&mut fit_route) {
            bookings.iter().for_each(|&(index, cell_count)| queued_cells[index] += cell_count);
            admitted.push(request);
        }
    }
    admitted
}
