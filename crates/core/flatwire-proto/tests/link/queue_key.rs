//! Admissible traffic that is late under any queue key but the deadline from carried slack.

use flatwire_model::budget::BUDGET_GRID_NS;
use flatwire_model::timing::HopTiming;
use flatwire_model::{BudgetIndex, HopEntry, LinkId, OutboundRecord};
use flatwire_proto::ForwarderCommand;

use crate::harness::{Harness, MS};

/// A slot of the default schedule guarantees four records with this body size.
const BODY_BYTES: usize = 104;

/// Records that enter the line `0 - 1 - 2` together.
struct Burst {
    time_ms: u64,
    first_relay: usize,
    budgets_ms: &'static [u64],
    record_count: usize,
}

/// Sends `burst`. Each record's tag is its bound.
fn send_burst(harness: &mut Harness, burst: &Burst) {
    let (mut hops, mut bound_ns) = (Vec::new(), 0);
    for (link, budget_ms) in (burst.first_relay..).zip(burst.budgets_ms) {
        let direction = LinkId::from_index(link).to_directions()[0];
        let budget = BudgetIndex(BUDGET_GRID_NS.binary_search(&(budget_ms * MS)).unwrap() as u8);
        hops.push(HopEntry { port: harness.network.get_port(direction), budget });
        bound_ns += HopTiming::new(&harness.network, direction).total_ns() + budget.to_ns();
    }
    let mut body = [bound_ns, harness.now_ns].map(u64::to_be_bytes).concat();
    body.resize(BODY_BYTES, bound_ns as u8);
    let node = &mut harness.nodes[burst.first_relay];
    let now_ns = node.to_local_ns(harness.now_ns);
    for _ in 0..burst.record_count {
        let record = OutboundRecord::Guaranteed {
            path: hops[..].try_into().unwrap(),
            origin_ns: now_ns,
            included_pause_ns: 0,
            nominal_start_ns: now_ns + 1,
            body: body[..].try_into().unwrap(),
        };
        node.forwarder.handle_command(now_ns, ForwarderCommand::Send(record));
    }
}

fn assert_bounds_hold(bursts: &[Burst]) {
    let mut harness = Harness::connect_line(3);
    for time_ms in 0..300 {
        for burst in bursts.iter().filter(|burst| burst.time_ms == time_ms) {
            send_burst(&mut harness, burst);
        }
        harness.run_for(MS);
    }
    let deliveries = Vec::from_iter(harness.nodes.iter().flat_map(|node| &node.deliveries));
    assert_eq!(deliveries.len(), bursts.iter().map(|burst| burst.record_count).sum::<usize>());
    for delivery in deliveries {
        assert!(delivery.reported_age_ns <= delivery.tag, "{delivery:?}");
    }
}

/// X1: a half-rate flow leaves the first link at full rate after waiting behind a burst. Keyed by
/// arrival time plus budget, it would starve the burst on the second link.
#[test]
fn x1_bunched_records_keep_their_nominal_spacing() {
    let create_steady =
        |time_ms| Burst { time_ms, first_relay: 0, budgets_ms: &[40, 2], record_count: 2 };
    let mut bursts = Vec::from_iter((0..100).map(create_steady));
    bursts.push(Burst { time_ms: 0, first_relay: 0, budgets_ms: &[39], record_count: 152 });
    bursts.push(Burst { time_ms: 38, first_relay: 1, budgets_ms: &[30], record_count: 58 });
    assert_bounds_hold(&bursts);
}

/// X2: keyed by its end-to-end deadline, the two-hop burst would spend its second budget on the
/// first link, and then be due on the second link together with the last burst.
#[test]
fn x2_a_later_hop_lends_no_budget_to_an_earlier_one() {
    assert_bounds_hold(&[
        Burst { time_ms: 0, first_relay: 0, budgets_ms: &[10, 30], record_count: 36 },
        Burst { time_ms: 0, first_relay: 0, budgets_ms: &[39], record_count: 116 },
        Burst { time_ms: 31, first_relay: 1, budgets_ms: &[12], record_count: 44 },
    ]);
}
