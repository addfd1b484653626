//! Flows close and reopen on a full link, while all of them send as early as their contracts allow.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use flatwire_admission::{Ledger, Purpose, Traffic};
use flatwire_model::timing::POLICING_TOLERANCE_NS;
use flatwire_model::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const DURATION_NS: u64 = 3 * NS_PER_S;
const SEED_COUNT: u64 = 100;

/// A booked flow on the only link.
struct Sender {
    spec: FlowSpec,
    route: Route,
}

/// Sorts by arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Record {
    arrival_ns: u64,
    deadline_ns: u64,
    size_bytes: u64,
}

impl Sender {
    fn get_budget_ns(&self) -> u64 {
        self.route.paths[0].hops[0].budget.to_ns()
    }

    /// Lists the nominal starts. With `hold_ns`, the flow closes after its burst, and an equal flow
    /// with a full token bucket opens after that time.
    fn list_starts_ns(&self, hold_ns: Option<u64>) -> Vec<u64> {
        let Traffic { burst_messages, message_interval_ns, .. } = Traffic::new(&self.spec, 1);
        let compute_start_ns = |index: u64| match hold_ns {
            Some(hold_ns) => index / burst_messages * hold_ns,
            None => ((index + 1).saturating_sub(burst_messages) * message_interval_ns)
                .saturating_sub(POLICING_TOLERANCE_NS),
        };
        (0..).map(compute_start_ns).take_while(|&start_ns| start_ns < DURATION_NS).collect()
    }
}

fn fill_link(ledger: &mut Ledger, random: &mut ChaCha8Rng) -> Vec<Sender> {
    let max_interval_ms = random.random_range(30..300);
    let senders = (0..400).map(|_| {
        let budget_ns = random.random_range(1..=40) * NS_PER_MS;
        let spec = FlowSpec {
            deadline_ns: budget_ns + 6 * NS_PER_MS,
            max_message_bytes: random.random_range(1..=256),
            burst_messages: random.random_range(1..=3),
            message_interval_ns: random.random_range(20..max_interval_ms) * NS_PER_MS,
            ..create_spec(0, 1, Protection::None)
        };
        Sender { spec, route: create_chain_route(0, &[budget_ns], 0) }
    });
    senders
        .filter(|sender| ledger.book_routes(&sender.spec, [&sender.route], Purpose::Setup).is_ok())
        .collect()
}

/// Returns whether non-preemptive earliest-deadline-first sends each last byte in time.
fn meets_deadlines(mut records: Vec<Record>, schedule: Schedule) -> bool {
    records.sort();
    let mut records = records.into_iter().peekable();
    let (mut queue, mut current) = (BinaryHeap::new(), None);
    for slot_ns in (0..DURATION_NS + NS_PER_S).step_by(schedule.period_ns() as usize) {
        while let Some(record) = records.next_if(|record| record.arrival_ns <= slot_ns) {
            queue.push(Reverse((record.deadline_ns, record.size_bytes)));
        }
        let mut free_bytes = schedule.slot_guaranteed_bytes();
        while free_bytes > 0
            && let Some(Reverse((deadline_ns, size_bytes))) = current.or_else(|| queue.pop())
        {
            if deadline_ns < slot_ns {
                return false;
            }
            current =
                (size_bytes > free_bytes).then(|| Reverse((deadline_ns, size_bytes - free_bytes)));
            free_bytes = free_bytes.saturating_sub(size_bytes);
        }
    }
    true
}

/// Counts the seeds on which a record is late, if the flows with short budgets are replaced after
/// the time that `select_hold_ns` derives from the ledger's hold time and their bound.
fn count_late_seeds(select_hold_ns: fn(u64, u64) -> u64) -> usize {
    let is_late = |&seed: &u64| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut ledger = create_ledger(&create_network(&[(0, 1, 0)]));
        let mut records = Vec::new();
        for sender in fill_link(&mut ledger, &mut random) {
            let (spec, budget_ns) = (&sender.spec, sender.get_budget_ns());
            let hold_ns =
                select_hold_ns(ledger.compute_hold_ns(spec, [&sender.route]), spec.deadline_ns);
            let size_bytes = compute_record_bytes(Traffic::new(spec, 1).body_bytes, 1) as u64;
            // On odd seeds, records arrive up to a whole bound before their nominal starts.
            let lead_ns = seed % 2 * random.random_range(0..spec.deadline_ns);
            for offset_ns in sender.list_starts_ns((budget_ns <= 8 * NS_PER_MS).then_some(hold_ns))
            {
                // The first bursts just miss a slot.
                let start_ns = 50 * NS_PER_MS + 1 + offset_ns;
                let (arrival_ns, deadline_ns) = (start_ns - lead_ns, start_ns + budget_ns);
                records.push(Record { arrival_ns, deadline_ns, size_bytes });
            }
        }
        !meets_deadlines(records, ledger.network().get_schedule(DirectedLinkId(0)))
    };
    (0..SEED_COUNT).filter(is_late).count()
}

#[test]
fn reuse_after_exactly_the_hold_time_makes_no_record_late() {
    assert_eq!(count_late_seeds(|hold_ns, _| hold_ns), 0);
    // These senders stop at their last nominal start, so the busy period alone must suffice.
    assert_eq!(count_late_seeds(|hold_ns, bound_ns| hold_ns - 2 * bound_ns), 0);
}

#[test]
fn reuse_without_the_busy_period_makes_records_late() {
    assert!(count_late_seeds(|_, bound_ns| 2 * bound_ns) > SEED_COUNT as usize / 4);
}
