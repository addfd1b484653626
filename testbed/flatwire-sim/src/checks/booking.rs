//! Checks that what the ingresses send fits on every link, without the admission code.
//!
//! Each record is a job on each link of its path, released at its nominal start and due one budget
//! later. A link is double-booked exactly if an ideal preemptive EDF server at its guaranteed rate
//! misses a deadline. Real records arrive early, which would hide most overbooking.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flatwire_model::timing::{FILTER_ERROR_NS, HopTiming};
use flatwire_model::{
    BudgetIndex, DirectedLinkId, HopEntry, Network, RelayId, compute_record_bytes,
};

/// One record on one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Job {
    direction: DirectedLinkId,
    release_ns: u64,
    budget_ns: u32,
    size_bytes: u16,
}

/// Returns the time from a record's nominal start on `direction` to the one on the next link.
pub(crate) fn compute_hop_ns(
    network: &Network,
    direction: DirectedLinkId,
    budget: BudgetIndex,
) -> u64 {
    let timing = HopTiming::new(network, direction);
    budget.to_ns() + timing.total_ns() - timing.mapping_ns + FILTER_ERROR_NS
}

/// Appends the jobs of a record that starts at `ingress` at virtual time `start_ns`.
pub(crate) fn add_jobs(
    jobs: &mut Vec<Job>,
    network: &Network,
    ingress: RelayId,
    path: &[HopEntry],
    start_ns: u64,
    body_bytes: usize,
) {
    let (mut relay, mut release_ns) = (ingress, start_ns);
    for (hop_index, hop) in path.iter().enumerate() {
        let direction = network.get_relay(relay).ports[hop.port.to_index()];
        let size_bytes = compute_record_bytes(body_bytes, path.len() - hop_index) as u16;
        let budget_ns = hop.budget.to_ns();
        jobs.push(Job { direction, release_ns, budget_ns: budget_ns as u32, size_bytes });
        release_ns += compute_hop_ns(network, direction, hop.budget);
        relay = network.get_receiver(direction);
    }
}

/// Returns the largest ratio of response time to budget. `jobs` are sorted by release time.
fn compute_peak_load(jobs: &[Job], ns_per_byte: f64) -> f64 {
    // Entries are (deadline, job index, remaining service time).
    let mut queue = BinaryHeap::new();
    let mut peak_load = 0.0_f64;
    for (index, job) in jobs.iter().enumerate() {
        let service_ns = (f64::from(job.size_bytes) * ns_per_byte) as u64;
        queue.push(Reverse((job.release_ns + u64::from(job.budget_ns), index, service_ns)));
        let next_release_ns = jobs.get(index + 1).map_or(u64::MAX, |next| next.release_ns);
        let mut now_ns = job.release_ns;
        while let Some(Reverse((deadline_ns, index, remaining_ns))) = queue.pop() {
            now_ns += remaining_ns;
            if now_ns > next_release_ns {
                queue.push(Reverse((deadline_ns, index, now_ns - next_release_ns)));
                break;
            }
            let Job { release_ns, budget_ns, .. } = jobs[index];
            peak_load = peak_load.max((now_ns - release_ns) as f64 / f64::from(budget_ns));
        }
    }
    peak_load
}

/// Returns the direction with the highest peak load, and that load. Above 1 it is double-booked.
pub(crate) fn find_peak_load(
    network: &Network,
    mut jobs: Vec<Job>,
) -> Option<(DirectedLinkId, f64)> {
    jobs.sort_unstable();
    let loads = jobs.chunk_by(|first, second| first.direction == second.direction).map(|jobs| {
        let schedule = network.get_schedule(jobs[0].direction);
        let ns_per_byte = schedule.period_ns() as f64 / schedule.slot_guaranteed_bytes() as f64;
        (jobs[0].direction, compute_peak_load(jobs, ns_per_byte))
    });
    loads.max_by(|first, second| first.1.total_cmp(&second.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_byte_too_many_exceeds_the_limit() {
        let compute_load = |last_bytes| {
            let jobs = [(0, 300, 200), (0, 100, 50), (100, 100, last_bytes)].map(
                |(release_ns, budget_ns, size_bytes)| Job {
                    direction: DirectedLinkId(0),
                    release_ns,
                    budget_ns,
                    size_bytes,
                },
            );
            compute_peak_load(&jobs, 1.0)
        };
        assert_eq!(compute_load(50), 1.0);
        assert!(compute_load(51) > 1.0);
    }
}
