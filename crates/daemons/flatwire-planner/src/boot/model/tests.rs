//! The bounds within which the model is checked.

use stateright::{Checker, HasDiscoveries, Model};

use super::walk::find_unsafe_walk;
use super::{BootModel, Membership, SAFETY, Step, Variant};

/// Node 2 loses its vote for node 1 and polls the others. Node 1 then counts that vote, commits,
/// and loses its own disk before it reports.
const STALE_POLL_STEPS: &[(usize, Step)] = &[
    (1, Step::Campaign),
    (1, Step::RequestVote(2)),
    (2, Step::RollBack(1)),
    (2, Step::Poll(0)),
    (2, Step::Poll(3)),
    (2, Step::Poll(4)),
    (0, Step::Campaign),
    (0, Step::RequestVote(3)),
    (0, Step::RequestVote(4)),
    (0, Step::TakeLeadership),
    (1, Step::RequestVote(3)),
    (1, Step::TakeLeadership),
    (0, Step::Replicate(4)),
    (1, Step::Replicate(3)),
    (1, Step::Replicate(4)),
    (1, Step::Commit),
    (1, Step::RollBack(1)),
];

/// A sole planner is joined by two.
const GROWTH: &[Membership] = &[&[&[0]], &[&[0], &[0, 1, 2]], &[&[0, 1, 2]]];
/// Planner 2 replaces the dead planner 3.
const REPLACEMENT: &[Membership] = &[&[&[0, 1, 3]], &[&[0, 1, 3], &[0, 1, 2]], &[&[0, 1, 2]]];
/// The same, if planner 2 has not caught up when planner 3 is removed.
const LATE_REPLACEMENT: &[Membership] =
    &[&[&[0, 1, 3]], &[&[0, 1, 3], &[0, 1]], &[&[0, 1]], &[&[0, 1], &[0, 1, 2]], &[&[0, 1, 2]]];

fn create_model(node_count: usize, max_term: u8, max_boot_count: u8) -> BootModel {
    let candidate_count = if node_count > 3 { 2 } else { node_count };
    let variant = Variant::Complete;
    BootModel {
        variant,
        node_count,
        memberships: if node_count > 3 { &[&[&[0, 1, 2, 3, 4]]] } else { &[&[&[0, 1, 2]]] },
        candidate_count,
        max_term,
        max_boot_count,
        max_late_report_count: node_count,
        initial_steps: &[],
    }
}

fn check_model(model: BootModel) -> impl Checker<BootModel> {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join()
}

fn assert_safe(model: BootModel) {
    let BootModel { node_count, candidate_count, max_term, max_boot_count, .. } = model;
    let checker = check_model(model);
    println!(
        "{node_count} nodes, {candidate_count} candidates, {max_term} terms, {max_boot_count} boots: {} states",
        checker.unique_state_count()
    );
    checker.assert_properties();
}

#[test]
fn boot_rule_preserves_committed_entries() {
    assert_safe(create_model(3, 1, 2));
}

#[test]
#[ignore = "takes minutes"]
fn boot_rule_preserves_committed_entries_with_larger_bounds() {
    assert_safe(create_model(3, 1, 3));
    assert_safe(create_model(3, 2, 1));
    assert_safe(create_model(3, 2, 2));
    for memberships in [GROWTH, REPLACEMENT, LATE_REPLACEMENT] {
        assert_safe(BootModel { memberships, ..create_model(3, 2, 1) });
    }
}

#[test]
#[ignore = "takes hours"]
fn boot_rule_preserves_committed_entries_with_five_nodes() {
    assert_safe(create_model(5, 1, 1));
    let model = BootModel { max_late_report_count: 1, ..create_model(5, 1, 2) };
    assert!(has_counterexample(BootModel { variant: Variant::PollsOnce, ..model }));
    println!("a single poll has a counterexample");
    assert_safe(model);
}

#[test]
#[ignore = "takes an hour"]
fn random_walks_with_five_nodes_preserve_committed_entries() {
    const WALK_COUNT: u64 = 10_000_000;
    for (candidate_count, max_term, max_boot_count) in [(2, 1, 2), (5, 3, 4)] {
        let model = BootModel { candidate_count, ..create_model(5, max_term, max_boot_count) };
        for variant in [
            Variant::IgnoresFloor,
            Variant::IgnoresVote,
            Variant::PollsMajority,
            Variant::PollsOnce,
        ] {
            let seed = find_unsafe_walk(&BootModel { variant, ..model }, WALK_COUNT);
            println!("{variant:?}: the first unsafe walk has seed {seed:?}");
        }
        assert_eq!(find_unsafe_walk(&model, WALK_COUNT), None);
    }
}

fn has_counterexample(model: BootModel) -> bool {
    check_model(model).discovery(SAFETY).is_some()
}

#[test]
fn second_poll_finds_a_vote_that_both_parties_forgot() {
    let model = BootModel { initial_steps: STALE_POLL_STEPS, ..create_model(5, 1, 2) };
    assert!(has_counterexample(BootModel { variant: Variant::PollsOnce, ..model }));
    assert!(!has_counterexample(model));
}

#[test]
fn model_checker_finds_each_planted_defect() {
    for variant in [Variant::IgnoresFloor, Variant::IgnoresVote, Variant::PollsMajority] {
        for node_count in [3, 5] {
            let model = BootModel { variant, ..create_model(node_count, 1, 1) };
            assert!(has_counterexample(model), "{variant:?} is safe with {node_count} nodes");
        }
    }
}

#[test]
#[ignore = "takes a minute"]
fn watermark_needs_the_floor_and_the_vote() {
    for variant in [Variant::WatermarkOmitsFloor, Variant::WatermarkOmitsVote] {
        assert!(has_counterexample(BootModel { variant, ..create_model(3, 1, 2) }), "{variant:?}");
    }
}

#[test]
fn boot_rule_preserves_committed_entries_while_the_voters_change() {
    let model = BootModel { memberships: GROWTH, ..create_model(3, 2, 1) };
    assert!(has_counterexample(BootModel { variant: Variant::IgnoresLaterVoters, ..model }));
    for memberships in [GROWTH, REPLACEMENT, LATE_REPLACEMENT] {
        assert_safe(BootModel { memberships, ..create_model(3, 1, 1) });
    }
}
