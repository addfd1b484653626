//! Compares the ledger with an oracle that has no demand formula: it runs greedy senders through
//! a token bucket and a spacer, and checks the supply at every resulting deadline.

use std::collections::BTreeMap;

use flatwire_admission::{MAX_RATE_PERCENT, Purpose, Traffic};
use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::envelope::{compute_policed_interval_ns, iter_fragment_body_bytes};
use flatwire_model::timing::POLICING_TOLERANCE_NS;
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const HORIZON_NS: u64 = 4 * NS_PER_S;

struct Record {
    arrival_ns: u64,
    start_ns: u64,
    bytes: u64,
}

fn run_greedy_sender(spec: &FlowSpec, spacing_ns: u64) -> Vec<Record> {
    let interval_ns = compute_policed_interval_ns(spec.message_interval_ns);
    let mut credit_ns = u64::from(spec.burst_messages) * interval_ns + POLICING_TOLERANCE_NS;
    let (mut records, mut arrival_ns, mut next_start_ns) = (Vec::new(), 0, 0);
    while arrival_ns < HORIZON_NS {
        arrival_ns += interval_ns.saturating_sub(credit_ns);
        credit_ns = credit_ns.saturating_sub(interval_ns);
        for body_bytes in iter_fragment_body_bytes(spec) {
            let start_ns = arrival_ns.max(next_start_ns);
            next_start_ns = start_ns + spacing_ns;
            let bytes = compute_record_bytes(body_bytes, 1) as u64;
            records.push(Record { arrival_ns, start_ns, bytes });
        }
    }
    records
}

/// A record of the flow at `flow_index`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Job {
    deadline_ns: u64,
    bytes: u64,
    flow_index: usize,
}

/// Returns whether `schedule` meets the deadlines of the sorted `jobs` after `round_ns`, also if any
/// one flow instead sends an early record with a late deadline, of which one byte has left.
fn meets_deadlines(schedule: Schedule, jobs: &[Job], round_ns: impl Fn(u64) -> u64) -> bool {
    let record_bytes = BTreeMap::from_iter(jobs.iter().map(|job| (job.flow_index, job.bytes)));
    let blockers = record_bytes.into_iter().map(|(index, bytes)| (Some(index), bytes - 1));
    blockers.chain([(None, 0)]).all(|(blocker_index, mut due_bytes)| {
        jobs.iter().filter(|job| Some(job.flow_index) != blocker_index).all(|job| {
            due_bytes += job.bytes;
            let slot_count = round_ns(job.deadline_ns) / schedule.period_ns();
            due_bytes <= slot_count * schedule.slot_guaranteed_bytes()
        })
    })
}

fn round_down_to_grid_ns(time_ns: u64) -> u64 {
    let next_index = BUDGET_GRID_NS.partition_point(|&point_ns| point_ns <= time_ns);
    if next_index == BUDGET_GRID_NS.len() { time_ns } else { BUDGET_GRID_NS[next_index - 1] }
}

fn draw_flow(random: &mut ChaCha8Rng) -> (FlowSpec, u64) {
    let spec = FlowSpec {
        max_message_bytes: random.random_range(1..700),
        burst_messages: random.random_range(1..5),
        message_interval_ns: random.random_range(NS_PER_MS..2 * NS_PER_MS)
            << random.random_range(1..9),
        ..create_spec(0, 1, Protection::None)
    };
    let max_spacing_ns = Traffic::new(&spec, 1).compute_max_spacing_ns().min(5 * NS_PER_MS);
    (spec, random.random_range(0..=max_spacing_ns) * random.random_range(0..2))
}

#[test]
fn ledger_is_sound_and_loses_only_the_grid_rounding() {
    let (mut admitted_count, mut refused_count) = (0, 0);
    for seed in 0..150 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let schedule = Schedule {
            cell_bytes: random.random_range(400..1_400),
            period_us: random.random_range(200..2_000),
            cells_per_slot: 1,
        };
        let mut network = create_network(&[(0, 1, 0)]);
        network.set_schedule(DirectedLinkId(0), schedule);
        let mut ledger = create_ledger(&network);
        let mut booked_jobs = Vec::new();
        for flow_index in 0..40 {
            let (spec, spacing_ns) = draw_flow(&mut random);
            let budget_ns = BUDGET_GRID_NS[random.random_range(0..85)];
            let records = run_greedy_sender(&spec, spacing_ns);
            let mut jobs = booked_jobs.clone();
            jobs.extend(records.iter().map(|record| Job {
                deadline_ns: record.start_ns + budget_ns,
                bytes: record.bytes,
                flow_index,
            }));
            jobs.sort();
            let route = create_chain_route(0, &[budget_ns], spacing_ns);
            if ledger.book_routes(&spec, [&route], Purpose::Setup).is_ok() {
                assert!(meets_deadlines(schedule, &jobs, |time_ns| time_ns), "seed {seed}");
                booked_jobs = jobs;
                admitted_count += 1;
            } else {
                let meets_rate_cap =
                    meets_deadlines(schedule, &jobs, |_| HORIZON_NS * MAX_RATE_PERCENT / 100);
                let meets_grid = meets_deadlines(schedule, &jobs, round_down_to_grid_ns);
                assert!(!(meets_rate_cap && meets_grid), "seed {seed}");
                refused_count += 1;
            }
        }
    }
    assert!(admitted_count > 1_000 && refused_count > 1_000, "{admitted_count} {refused_count}");
}

#[test]
fn spacing_delay_equals_that_of_a_greedy_sender() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..2_000 {
        let (spec, spacing_ns) = draw_flow(&mut random);
        let records = run_greedy_sender(&spec, spacing_ns);
        let expected_ns = records.iter().map(|record| record.start_ns - record.arrival_ns).max();
        assert_eq!(Some(Traffic::new(&spec, 1).compute_spacing_delay_ns(spacing_ns)), expected_ns);
    }
}

/// Two records are due at 1 ms and just before 2 ms. The second slot arrives at
/// the grid point of 2 ms, so a test of the grid points alone would accept them.
#[test]
fn overload_between_grid_points_is_refused() {
    let spec = FlowSpec { burst_messages: 2, ..create_spec(0, 1, Protection::None) };
    let mut ledger = create_ledger(&create_counted_chain(1, &spec, 1));
    let mut book = |spacing_ns| {
        ledger.book_routes(
            &spec,
            [&create_chain_route(0, &[NS_PER_MS], spacing_ns)],
            Purpose::Setup,
        )
    };
    assert!(book(NS_PER_MS - 1).is_err());
    assert!(book(NS_PER_MS).is_ok());
}
